package tlsrecord

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
)

// These are the labels of the NSS key log format, in which crypto/tls reports the secrets of a connection.
const (
	clientSecretLabel = "CLIENT_TRAFFIC_SECRET_0"
	serverSecretLabel = "SERVER_TRAFFIC_SECRET_0"
)

// PerformClientHandshake returns the client's end of a connection. Its errors are those of tls.Conn.Handshake.
func PerformClientHandshake(transport Transport, config *tls.Config) (*Stream, error) {
	stream, _, err := performHandshake(transport, config, tls.Client, clientSecretLabel, serverSecretLabel)
	return stream, err
}

// PerformServerHandshake is PerformClientHandshake for the server's end.
func PerformServerHandshake(transport Transport, config *tls.Config) (*Stream, tls.ConnectionState, error) {
	return performHandshake(transport, config, tls.Server, serverSecretLabel, clientSecretLabel)
}

func performHandshake(
	transport Transport, config *tls.Config, newConnection func(net.Conn, *tls.Config) *tls.Conn, sendLabel, receiveLabel string,
) (*Stream, tls.ConnectionState, error) {
	secrets := secretLog{}
	config = config.Clone()
	// Without session tickets, crypto/tls protects no record with the traffic keys, so a Stream repeats none of its nonces.
	config.MinVersion, config.SessionTicketsDisabled, config.KeyLogWriter = tls.VersionTLS13, true, secrets
	connection := newConnection(&handshakeConnection{Transport: transport}, config)
	if err := connection.Handshake(); err != nil {
		return nil, tls.ConnectionState{}, err
	}
	state := connection.ConnectionState()
	sendKey, sendErr := deriveTrafficKey(state.CipherSuite, secrets[sendLabel])
	receiveKey, receiveErr := deriveTrafficKey(state.CipherSuite, secrets[receiveLabel])
	if err := errors.Join(sendErr, receiveErr); err != nil {
		return nil, state, err
	}
	return &Stream{transport: transport, sendKey: sendKey, receiveKey: receiveKey}, state, nil
}

// secretLog maps the label of each secret of one connection to that secret.
type secretLog map[string][]byte

// Write takes one line of the key log.
func (l secretLog) Write(line []byte) (int, error) {
	var label string
	var clientRandom, secret []byte
	if _, err := fmt.Sscanf(string(line), "%s %x %x", &label, &clientRandom, &secret); err != nil {
		return 0, fmt.Errorf("parse the secret %s: %w", label, err)
	}
	l[label] = secret
	return len(line), nil
}

// handshakeConnection ends each read at the end of a record. The records that follow the handshake therefore stay in the Transport.
type handshakeConnection struct {
	Transport
	// remainingLength counts the unread bytes of the current record.
	remainingLength int
}

func (c *handshakeConnection) Read(destination []byte) (int, error) {
	if c.remainingLength == 0 {
		header, err := c.PeekInput(headerLength)
		if err != nil {
			return 0, err
		}
		c.remainingLength = headerLength + getBodyLength(header)
	}
	input, err := c.PeekInput(1)
	length := copy(destination, input[:min(len(input), c.remainingLength)])
	c.DiscardInput(length)
	c.remainingLength -= length
	return length, err
}
