package wal

import (
	"encoding/binary"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// A frame is a header, records, zeros and parity. It fills whole blocks, so a write
// never touches a block that is already durable. A record is its length and its bytes.
const (
	// The header is a checksum of the rest of the frame, the frame's length
	// up to the zeros, its position, and the end of the previous frame.
	lengthOffset      = 4
	positionOffset    = 8
	previousEndOffset = 16
	frameHeaderBytes  = 24
	recordHeaderBytes = 4
	blockBytes        = buffer.Alignment
	// initialFrameBytes holds most frames.
	initialFrameBytes = 256 << 10
)

// Position is a segment number in the upper 32 bits and an offset in that segment's file.
type Position uint64

// GetSegmentStart returns the first position of the segment segmentNumber.
func GetSegmentStart(segmentNumber uint64) Position {
	return Position(segmentNumber << 32)
}

// GetSegmentNumber returns the segment that contains p.
func (p Position) GetSegmentNumber() uint64 {
	return uint64(p >> 32)
}

func (p Position) getOffset() int64 {
	return int64(uint32(p))
}

func alignToBlock(length int) int {
	return (length + blockBytes - 1) &^ (blockBytes - 1)
}

type frame struct {
	position    Position
	previousEnd Position
	// content begins with the header.
	content []byte
	// memory holds content, except in a decoded frame.
	memory *buffer.Buffer
}

// reserve lets content grow by byteCount, and then to its stored size, within aligned memory.
func (f *frame) reserve(byteCount int) {
	if length := getStoredBytes(len(f.content) + byteCount); length > cap(f.content) {
		previous := f.memory
		f.memory = buffer.Allocate(max(length, initialFrameBytes))
		f.content = append(f.memory.Bytes()[:0], f.content...)
		previous.Release()
	}
}

func (f *frame) getEnd() Position {
	return f.position + Position(len(f.content))
}

// encode completes the header, and returns the blocks to write.
func (f *frame) encode(salt uint32) []byte {
	binary.LittleEndian.PutUint32(f.content[lengthOffset:], uint32(len(f.content)))
	binary.LittleEndian.PutUint64(f.content[positionOffset:], uint64(f.position))
	binary.LittleEndian.PutUint64(f.content[previousEndOffset:], uint64(f.previousEnd))
	binary.LittleEndian.PutUint32(f.content, wire.UpdateChecksum(salt, f.content[lengthOffset:]))
	blocks := f.content[:getStoredBytes(len(f.content))]
	clear(blocks[len(f.content):])
	xorUnits(blocks[len(blocks)-len(blocks)/unitCount:], f.content)
	return blocks
}

// decodeFrame returns the frame at the start of content, or nil unless it is valid for position and salt.
func decodeFrame(content []byte, position Position, salt uint32) *frame {
	if len(content) < frameHeaderBytes || Position(binary.LittleEndian.Uint64(content[positionOffset:])) != position {
		return nil
	}
	length := int(binary.LittleEndian.Uint32(content[lengthOffset:]))
	if length < frameHeaderBytes || length > len(content) ||
		binary.LittleEndian.Uint32(content) != wire.UpdateChecksum(salt, content[lengthOffset:length]) {
		return nil
	}
	return &frame{position: position, previousEnd: Position(binary.LittleEndian.Uint64(content[previousEndOffset:])), content: content[:length]}
}

// visitRecords calls visit for each record of a decoded frame.
func (f *frame) visitRecords(visit func(Position, []byte) error) error {
	for offset := frameHeaderBytes; offset < len(f.content); {
		start := offset + recordHeaderBytes
		if start <= len(f.content) {
			offset = start + int(binary.LittleEndian.Uint32(f.content[offset:]))
		}
		if start > len(f.content) || offset > len(f.content) {
			return newCorruptionError(f.position, "has a record that exceeds it")
		}
		if err := visit(f.position+Position(start), f.content[start:offset]); err != nil {
			return err
		}
	}
	return nil
}
