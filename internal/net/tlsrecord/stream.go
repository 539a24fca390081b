package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
)

const (
	// MaxDataLength is the most application data in one record.
	MaxDataLength = 16 << 10
	// Overhead is what a Stream adds to the data of each record: the header, the content type and the tag.
	Overhead = headerLength + 1 + tagLength

	headerLength  = 5
	tagLength     = 16
	maxBodyLength = MaxDataLength + 1 + tagLength

	contentTypeAlert           = 21
	contentTypeApplicationData = 23
)

// Transport is a connection that lends its buffers. Its Read is unused, and its Write carries only the handshake.
type Transport interface {
	net.Conn
	// PeekInput waits for at least minLength unread bytes, and returns all of them. The caller may
	// overwrite those that it discards. They stay valid until the next PeekInput.
	PeekInput(minLength int) ([]byte, error)
	// DiscardInput marks the first length bytes of the input as read.
	DiscardInput(length int)
	// ExtendOutput adds length bytes to the output. The caller fills them, and then calls CommitOutput.
	ExtendOutput(length int) ([]byte, error)
	CommitOutput() error
}

// Stream is the plaintext of a connection. One goroutine may read while another writes.
type Stream struct {
	transport Transport
	sendKey   *trafficKey

	receiveKey *trafficKey
	// unreadData is the rest of a record that was decrypted within the input of transport.
	unreadData []byte
	// readErr is permanent.
	readErr error
}

// Write adds one record to the output of the Transport for each MaxDataLength bytes of data.
func (s *Stream) Write(data []byte) (writtenLength int, _ error) {
	for content := range slices.Chunk(data, MaxDataLength) {
		record, err := s.transport.ExtendOutput(len(content) + Overhead)
		if err != nil {
			return writtenLength, err
		}
		s.sendKey.sealRecord(record, content, contentTypeApplicationData)
		if err := s.transport.CommitOutput(); err != nil {
			return writtenLength, err
		}
		writtenLength += len(content)
	}
	return writtenLength, nil
}

// sealRecord fills record, which is Overhead longer than content.
func (k *trafficKey) sealRecord(record, content []byte, contentType byte) {
	header, body := record[:headerLength], record[headerLength:]
	header[0] = contentTypeApplicationData
	binary.BigEndian.PutUint16(header[1:], tls.VersionTLS12)
	binary.BigEndian.PutUint16(header[3:], uint16(len(body)))
	body[copy(body, content)] = contentType
	k.cipher.Seal(body[:0], k.takeNonce(), body[:len(content)+1], header)
}

// Read returns data of one record. It may overwrite all of destination.
func (s *Stream) Read(destination []byte) (int, error) {
	for len(s.unreadData) == 0 && len(destination) > 0 {
		if s.readErr != nil {
			return 0, s.readErr
		}
		var length int
		if length, s.readErr = s.readRecord(destination); length > 0 {
			return length, nil
		}
	}
	length := copy(destination, s.unreadData)
	s.unreadData = s.unreadData[length:]
	return length, nil
}

// readRecord decrypts the next record into destination and returns the length of its data. If the record does not fit, it sets unreadData instead.
func (s *Stream) readRecord(destination []byte) (int, error) {
	s.unreadData = nil // An idle connection must not refer to a buffer that its Transport has released.
	header, body, err := s.receiveRecord()
	if err != nil {
		return 0, err
	}
	fitsDestination := len(body)-tagLength <= len(destination)
	if !fitsDestination {
		destination = body
	}
	plaintext, err := s.receiveKey.cipher.Open(destination[:0], s.receiveKey.takeNonce(), body, header)
	if err != nil {
		return 0, fmt.Errorf("tls: bad record MAC: %w", err)
	}
	data, err := extractData(plaintext)
	if fitsDestination {
		return len(data), err
	}
	s.unreadData = data
	return 0, err
}

// receiveRecord checks only the length. The tag covers the rest of the header.
func (s *Stream) receiveRecord() (header, body []byte, _ error) {
	input, err := s.transport.PeekInput(headerLength)
	if err != nil {
		return nil, nil, err
	}
	bodyLength := getBodyLength(input)
	if bodyLength > maxBodyLength {
		return nil, nil, fmt.Errorf("tls: record has %d bytes, and the limit is %d", bodyLength, maxBodyLength)
	}
	if input, err = s.transport.PeekInput(headerLength + bodyLength); err != nil {
		return nil, nil, err
	}
	s.transport.DiscardInput(headerLength + bodyLength)
	return input[:headerLength], input[headerLength:][:bodyLength], nil
}

func getBodyLength(header []byte) int { return int(binary.BigEndian.Uint16(header[3:])) }

// extractData removes the padding and the content type from the plaintext of a record.
func extractData(plaintext []byte) ([]byte, error) {
	if plaintext = bytes.TrimRight(plaintext, "\x00"); len(plaintext) == 0 {
		return nil, errors.New("tls: record has no content type")
	}
	switch content, contentType := plaintext[:len(plaintext)-1], plaintext[len(plaintext)-1]; {
	case contentType == contentTypeApplicationData:
		return content, nil
	case contentType == contentTypeAlert && len(content) == 2:
		return nil, fmt.Errorf("remote error: %w", tls.AlertError(content[1]))
	default:
		return nil, fmt.Errorf("tls: record has the content type %d, expected application data", contentType)
	}
}
