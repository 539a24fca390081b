package rpc

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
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
	wireVersion     = 5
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

// prepareTLSConfig returns a copy of config that uses full-size records from the first byte.
func prepareTLSConfig(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.DynamicRecordSizingDisabled = true
	return config
}

// performHandshake returns the plaintext stream and the measured round-trip time.
//
// It waits for the server's preface before any request is written. In TLS 1.3 a
// client learns only from its first read that its certificate was rejected, so
// this is what makes ErrNotSent certain after a rejection.
func (c *Client) performHandshake(socket *socket) (stream io.ReadWriter, roundTripTime time.Duration, err error) {
	stream = socket
	if c.tlsConfig != nil {
		socket.expectsQueueNotices = true
		secure := tls.Client(socket, prepareTLSConfig(c.tlsConfig))
		if err := secure.Handshake(); err != nil {
			return nil, 0, classifyHandshakeError(err)
		}
		stream = secure
	}
	preface := encodePreface(wireVersion)
	err = c.greet(func(greeting *wire.Greeting) (*wire.Greeting, error) {
		start := time.Now()
		answer, err := exchangeGreetings(stream, preface, greeting)
		preface, roundTripTime = nil, time.Since(start)
		socket.peerGreeting.CompareAndSwap(nil, answer)
		return answer, err
	})
	if err != nil {
		return nil, 0, classifyHandshakeError(err)
	}
	socket.buffersWrites = true
	return stream, roundTripTime, nil
}

// exchangeGreetings is an Exchange that also exchanges the prefaces, unless preface is nil.
func exchangeGreetings(stream io.ReadWriter, preface []byte, greeting *wire.Greeting) (*wire.Greeting, error) {
	_, err := stream.Write(appendGreeting(preface, greeting))
	if preface != nil {
		// If the server has closed the connection, the read returns its TLS alert, which names the cause.
		err = cmp.Or(readPreface(stream), err)
	}
	if err != nil {
		return nil, err
	}
	answer, err := readGreeting(stream)
	switch {
	case answer.GetIsSuperseded():
		return answer, fmt.Errorf("%w (%s)", ErrStateLost, answer.Refusal)
	case answer.GetRefusal() != "":
		return answer, errors.New(answer.Refusal)
	}
	return answer, err
}

// performHandshake returns the plaintext stream, unless the server refuses the client.
func (c *serverConnection) performHandshake() (io.ReadWriter, error) {
	var stream io.ReadWriter = &c.socket
	var refusal error
	if c.server.tlsConfig != nil {
		secure, err := c.performTLSHandshake()
		if err != nil {
			return nil, classifyHandshakeError(err)
		}
		stream, refusal = secure, c.admitClient(secure.ConnectionState())
	}
	var greeting *wire.Greeting
	err := readPreface(stream)
	if err == nil {
		greeting, err = readGreeting(stream)
	}
	switch {
	case refusal != nil:
		_, _ = stream.Write(encodeRefusal(refusal))
	case err != nil:
		// A client of another version also gets the preface, so that its error can name both versions.
		_, _ = stream.Write(encodePreface(wireVersion))
	default:
		err = c.answerGreetings(stream, greeting)
	}
	if err := cmp.Or(refusal, err); err != nil {
		return nil, classifyHandshakeError(err)
	}
	c.socket.buffersWrites = true
	return stream, nil
}

func (c *serverConnection) performTLSHandshake() (*tls.Conn, error) {
	release, err := c.admitHandshake()
	if err != nil {
		return nil, err
	}
	secure := tls.Server(&c.socket, prepareTLSConfig(c.server.tlsConfig))
	err = secure.Handshake()
	release()
	c.socket.beforeTransfer = nil
	return secure, err
}

// answerGreetings sends the preface, and answers greeting and the greetings that follow it.
func (c *serverConnection) answerGreetings(stream io.ReadWriter, greeting *wire.Greeting) error {
	for preface := encodePreface(wireVersion); ; preface = nil {
		answer := c.answerGreeting(greeting)
		_, err := stream.Write(appendGreeting(preface, answer))
		if answer.Refusal != "" {
			return errors.New(answer.Refusal)
		}
		if err != nil || !answer.ExpectsGreeting {
			return err
		}
		if greeting, err = readGreeting(stream); err != nil {
			return err
		}
	}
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
