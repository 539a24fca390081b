package rpc

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/nereidfs/nereid/internal/certificate"
)

// After the TLS handshake each side sends a preface, the client first: the magic
// string, then its wire version as a little-endian uint16. The preface has this
// format in every version.
const (
	prefaceMagic = "NEREID"
	wireVersion  = 1
)

func encodePreface(version uint16) []byte {
	return binary.LittleEndian.AppendUint16([]byte(prefaceMagic), version)
}

func readPreface(stream io.Reader) error {
	var preface [len(prefaceMagic) + 2]byte
	if _, err := io.ReadFull(stream, preface[:]); err != nil {
		return err
	}
	if magic := string(preface[:len(prefaceMagic)]); magic != prefaceMagic {
		return fmt.Errorf("peer sent the preface %q: expected %q", magic, prefaceMagic)
	}
	if version := binary.LittleEndian.Uint16(preface[len(prefaceMagic):]); version != wireVersion {
		return fmt.Errorf("peer uses wire version %d, but this process supports only version %d: upgrade the older one", version, wireVersion)
	}
	return nil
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

// performServerHandshake returns the plaintext stream and the client's role, which is empty without TLS.
func performServerHandshake(socket *socket, config *tls.Config) (stream io.ReadWriter, role certificate.Role, err error) {
	stream = socket
	if config != nil {
		secure := tls.Server(socket, config)
		if err := secure.Handshake(); err != nil {
			return nil, "", classifyHandshakeError(err)
		}
		certificates := secure.ConnectionState().PeerCertificates
		if len(certificates) == 0 {
			return nil, "", fmt.Errorf("%w: client sent no certificate", ErrHandshake)
		}
		if role, err = certificate.GetRole(certificates[0]); err != nil {
			return nil, "", classifyHandshakeError(err)
		}
		stream = secure
	}
	readErr := readPreface(stream)
	// A client of another version also gets the preface, so that its error can name both versions.
	_, writeErr := stream.Write(encodePreface(wireVersion))
	if err := cmp.Or(readErr, writeErr); err != nil {
		return nil, "", classifyHandshakeError(err)
	}
	socket.buffersWrites = true
	return stream, role, nil
}

func classifyHandshakeError(err error) error {
	if errors.Is(err, errTransport) {
		return fmt.Errorf("handshake: %w", err)
	}
	return fmt.Errorf("%w: %w", ErrHandshake, err)
}
