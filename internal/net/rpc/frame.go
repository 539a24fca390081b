package rpc

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

type frameKind uint8

const (
	// From the client to the server.
	kindRequest frameKind = iota + 1
	kindOneWay
	kindCancel
	kindPing

	// From the server to the client.
	kindResponse
	kindError      // the message is the error text
	kindOverloaded // no handler ran
	kindPong
	kindAbort // the message is the reason why the server closes the connection

	// kindClientName is the first frame of a named client. The message is its name.
	kindClientName
	// kindTunnel is the only frame of a client that asks for a tunnel. The message
	// is the destination's address, and methodID the limit on the number of relays.
	kindTunnel
	// kindLargePing is a ping whose message is padding, and which a server answers with an equal frame.
	kindLargePing
	// kindProgress tells the client that the request of a call is still arriving, or that a queue has advanced in which its handler waits.
	// Its methodID is a progressKind.
	kindProgress
)

type progressKind = uint8

const (
	progressAdvance progressKind = iota
	// progressKeepalive reports no advance. See clock.WithKeepaliveTimeout.
	progressKeepalive
)

// headerBytes is the length of an encoded frameHeader: its fields in order, little-endian.
const headerBytes = 1 + 1 + 8 + 4 + 4

// frameHeader precedes the message and the attachment of every frame.
type frameHeader struct {
	kind     frameKind
	methodID uint8
	// callID is zero in a frame that belongs to no call or timed ping.
	callID          uint64
	messageBytes    uint32
	attachmentBytes uint32
}

func (h frameHeader) encode(destination []byte) {
	destination[0], destination[1] = byte(h.kind), h.methodID
	binary.LittleEndian.PutUint64(destination[2:], h.callID)
	binary.LittleEndian.PutUint32(destination[10:], h.messageBytes)
	binary.LittleEndian.PutUint32(destination[14:], h.attachmentBytes)
}

func decodeHeader(source *[headerBytes]byte) (frameHeader, error) {
	header := frameHeader{
		kind:            frameKind(source[0]),
		methodID:        source[1],
		callID:          binary.LittleEndian.Uint64(source[2:]),
		messageBytes:    binary.LittleEndian.Uint32(source[10:]),
		attachmentBytes: binary.LittleEndian.Uint32(source[14:]),
	}
	var messageLimit, attachmentLimit uint32
	switch header.kind {
	case kindRequest, kindResponse:
		messageLimit, attachmentLimit = MaxMessageBytes, MaxAttachmentBytes
	case kindOneWay, kindError, kindAbort:
		messageLimit = MaxMessageBytes
	case kindClientName:
		messageLimit = maxClientNameBytes
	case kindTunnel:
		messageLimit = maxAddressBytes
	case kindLargePing:
		messageLimit = largePingBytes
	case kindCancel, kindPing, kindOverloaded, kindPong, kindProgress:
	default:
		return header, fmt.Errorf("%w: unknown kind %d", errMalformedFrame, header.kind)
	}
	if header.messageBytes > messageLimit || header.attachmentBytes > attachmentLimit {
		return header, fmt.Errorf("%w: kind %d has a message of %d bytes (limit %d) and an attachment of %d bytes (limit %d)",
			errMalformedFrame, header.kind, header.messageBytes, messageLimit, header.attachmentBytes, attachmentLimit)
	}
	return header, nil
}

// outgoingFrame owns one reference to each of its buffers.
type outgoingFrame struct {
	// callID is non-zero only in a request or its response, which can be withdrawn from the queue.
	callID uint64
	// encoded is the header and the message.
	encoded    *buffer.Buffer
	attachment *buffer.Buffer
	// onRelease, if not nil, runs when the frame is written or discarded.
	onRelease func()
}

// encodeFrame fills in the lengths of header, and retains attachment. message and attachment may be nil.
func encodeFrame(header frameHeader, message Message, attachment *buffer.Buffer) (outgoingFrame, error) {
	messageBytes, attachmentBytes := 0, len(attachment.Bytes())
	if message != nil {
		messageBytes = message.SizeVT()
	}
	if messageBytes > MaxMessageBytes || attachmentBytes > MaxAttachmentBytes {
		return outgoingFrame{}, fmt.Errorf("%w: message of %d bytes (limit %d), attachment of %d bytes (limit %d)",
			ErrTooLarge, messageBytes, MaxMessageBytes, attachmentBytes, MaxAttachmentBytes)
	}
	header.messageBytes, header.attachmentBytes = uint32(messageBytes), uint32(attachmentBytes)
	frame := allocateFrame(header)
	if message != nil {
		if _, err := message.MarshalToSizedBufferVT(frame.encoded.Bytes()[headerBytes:]); err != nil {
			frame.release()
			return outgoingFrame{}, fmt.Errorf("encode message: %w", err)
		}
	}
	frame.attachment = attachment.Retain()
	return frame, nil
}

// encodeErrorFrame returns a frame whose message is the text of cause.
func encodeErrorFrame(kind frameKind, callID uint64, cause error) outgoingFrame {
	return encodeTextFrame(kind, callID, cause.Error())
}

func encodeTextFrame(kind frameKind, callID uint64, text string) outgoingFrame {
	const maxTextBytes = 16 << 10
	frame := allocateFrame(frameHeader{kind: kind, callID: callID, messageBytes: uint32(min(len(text), maxTextBytes))})
	copy(frame.encoded.Bytes()[headerBytes:], text)
	return frame
}

// allocateFrame encodes header and leaves room for its message.
func allocateFrame(header frameHeader) outgoingFrame {
	frame := outgoingFrame{encoded: buffer.Allocate(headerBytes + int(header.messageBytes))}
	header.encode(frame.encoded.Bytes())
	if header.kind == kindRequest {
		frame.callID = header.callID
	}
	return frame
}

func allocateLargePing() outgoingFrame {
	frame := allocateFrame(frameHeader{kind: kindLargePing, messageBytes: largePingBytes})
	clear(frame.encoded.Bytes()[headerBytes:])
	return frame
}

func (f outgoingFrame) getMemoryBytes() int {
	return cap(f.encoded.Bytes()) + cap(f.attachment.Bytes())
}

func (f outgoingFrame) release() {
	f.encoded.Release()
	f.attachment.Release()
	if f.onRelease != nil {
		f.onRelease()
	}
}

// frameBody owns one reference to each of its buffers. An empty part is nil.
type frameBody struct {
	message    *buffer.Buffer
	attachment *buffer.Buffer
}

func (b frameBody) release() {
	b.message.Release()
	b.attachment.Release()
}

// frameReader decodes a stream. Each readHeader must be followed by readBody or
// discardBody, unless the frame's kind has no body.
type frameReader struct {
	stream io.Reader
	// socket lies below stream.
	socket        *socket
	encodedHeader [headerBytes]byte
}

func (r *frameReader) readHeader() (frameHeader, error) {
	if _, err := io.ReadFull(r.stream, r.encodedHeader[:]); err != nil {
		return frameHeader{}, err
	}
	return decodeHeader(&r.encodedHeader)
}

func (r *frameReader) readBody(header frameHeader) (frameBody, error) {
	r.socket.readsAhead = header.messageBytes+header.attachmentBytes >= readAheadThresholdBytes
	defer func() { r.socket.readsAhead = false }()
	message, err := r.readBuffer(header.messageBytes)
	if err != nil {
		return frameBody{}, err
	}
	attachment, err := r.readBuffer(header.attachmentBytes)
	if err != nil {
		message.Release()
		return frameBody{}, err
	}
	return frameBody{message: message, attachment: attachment}, nil
}

func (r *frameReader) readBuffer(length uint32) (*buffer.Buffer, error) {
	if length == 0 {
		return nil, nil
	}
	result := buffer.Allocate(int(length))
	if _, err := io.ReadFull(r.stream, result.Bytes()); err != nil {
		result.Release()
		return nil, err
	}
	return result, nil
}

func (r *frameReader) discardBody(header frameHeader) error {
	_, err := io.CopyN(io.Discard, r.stream, int64(header.messageBytes+header.attachmentBytes))
	return err
}
