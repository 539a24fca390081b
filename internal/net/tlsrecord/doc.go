// Package tlsrecord is the record layer of a TLS 1.3 connection (RFC 8446, section 5).
//
// Package crypto/tls performs the handshake. Its own record layer would then copy each byte twice in
// each direction, and accepts no other implementation of a cipher. A Stream instead encrypts within
// the output buffer of its Transport, and decrypts from the input buffer into the memory of its reader.
// The records are standard, so the peer may use any implementation of TLS.
//
// A Stream accepts only application data. An alert, a session ticket or a key update ends it with an error.
// It sends no alert itself, so the protocol above it must recognize a truncated message.
package tlsrecord
