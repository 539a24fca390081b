package rpc

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"
)

// After the TLS handshake each side sends a preface, the client first: the magic
// string, then its wire version as a little-endian uint16. The preface has this
// format in every version. A server that refuses the client sends another magic
// string instead, then the length of a text as a little-endian uint16, then that text.
const (
	prefaceMagic    = "NEREID"
	refusalMagic    = "REFUSE"
	revocationMagic = "REVOKE"
	maxRefusalBytes = 1024
	wireVersion     = 4
)

func encodePreface(version uint16) []byte {
	return binary.LittleEndian.AppendUint16([]byte(prefaceMagic), version)
}

func readPreface(stream io.Reader) error {
	var preface [len(prefaceMagic) + 2]byte
	if _, err := io.ReadFull(stream, preface[:]); err != nil {
		return err
	}
	switch magic, number := string(preface[:len(prefaceMagic)]), binary.LittleEndian.Uint16(preface[len(prefaceMagic):]); {
	case magic == refusalMagic || magic == revocationMagic:
		text := make([]byte, min(number, maxRefusalBytes))
		if _, err := io.ReadFull(stream, text); err != nil {
			return err
		}
		return &refusalError{text: string(text), isRevocation: magic == revocationMagic}
	case magic != prefaceMagic:
		return fmt.Errorf("peer sent the preface %q: expected %q", magic, prefaceMagic)
	case number != wireVersion:
		return fmt.Errorf("peer uses wire version %d, but this process supports only version %d: upgrade the older one", number, wireVersion)
	}
	return nil
}

// refusalError is the cause for which a server refused this client.
type refusalError struct {
	text         string
	isRevocation bool
}

func (e *refusalError) Error() string { return e.text }

func (e *refusalError) Is(target error) bool { return e.isRevocation && target == ErrRevoked }

func encodeRefusal(cause error) []byte {
	magic, text := refusalMagic, cause.Error()
	if errors.Is(cause, ErrRevoked) {
		magic = revocationMagic
	}
	text = text[:min(len(text), maxRefusalBytes)]
	return append(binary.LittleEndian.AppendUint16([]byte(magic), uint16(len(text))), text...)
}

// prepareTLSConfig returns a copy of config that uses full-size records from the first byte. It accepts nil.
func prepareTLSConfig(config *tls.Config) *tls.Config {
	if config != nil {
		config = config.Clone()
		config.DynamicRecordSizingDisabled = true
	}
	return config
}

// performClientHandshake returns the plaintext stream and the measured round-trip time.
//
// It waits for the server's preface before any request is written. In TLS 1.3 a
// client learns only from its first read that its certificate was rejected, so
// this is what makes ErrNotSent certain after a rejection.
func performClientHandshake(socket *socket, config *tls.Config) (io.ReadWriter, time.Duration, error) {
	var stream io.ReadWriter = socket
	if config != nil {
		secure := tls.Client(socket, config)
		if err := secure.Handshake(); err != nil {
			return nil, 0, classifyHandshakeError(err)
		}
		stream = secure
	}
	start := time.Now()
	_, writeErr := stream.Write(encodePreface(wireVersion))
	// If the server has closed the connection, the read returns its TLS alert, which names the cause.
	if err := cmp.Or(readPreface(stream), writeErr); err != nil {
		return nil, 0, classifyHandshakeError(err)
	}
	socket.buffersWrites = true
	return stream, time.Since(start), nil
}

// performServerHandshake returns the plaintext stream, unless admitClient refuses the client.
func performServerHandshake(socket *socket, config *tls.Config, admitClient func(tls.ConnectionState) error) (io.ReadWriter, error) {
	var stream io.ReadWriter = socket
	var refusal error
	if config != nil {
		secure := tls.Server(socket, config)
		if err := secure.Handshake(); err != nil {
			return nil, classifyHandshakeError(err)
		}
		stream, refusal = secure, admitClient(secure.ConnectionState())
	}
	readErr := readPreface(stream)
	// A client of another version also gets the preface, so that its error can name both versions.
	answer := encodePreface(wireVersion)
	if refusal != nil {
		answer = encodeRefusal(refusal)
	}
	_, writeErr := stream.Write(answer)
	if err := cmp.Or(refusal, readErr, writeErr); err != nil {
		return nil, classifyHandshakeError(err)
	}
	socket.buffersWrites = true
	return stream, nil
}

func classifyHandshakeError(err error) error {
	if errors.Is(err, errTransport) {
		return fmt.Errorf("handshake: %w", err)
	}
	if errors.As(err, new(tls.RecordHeaderError)) {
		return fmt.Errorf("%w: wrong address: the peer does not use the Nereid protocol, so check the host and the port: %w", ErrHandshake, err)
	}
	return fmt.Errorf("%w: %w", ErrHandshake, err)
}
