package diskcache

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

const (
	// WindowBytes is the size and the alignment of the part of a stream that one file holds.
	WindowBytes = 8 << 20
	blockBytes  = 4096
	// An entry has the start and the end of the present bytes within their block, in two bytes each, and their checksum.
	entryBytes     = 8
	tableBytes     = WindowBytes / blockBytes * entryBytes
	fileNameFormat = "%016x-%016x-%x.chunk"
)

var (
	errAbsent     = errors.New("the bytes are not cached")
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// Key names a stream.
type Key [2]uint64

// window is the part of the stream key that begins at index*WindowBytes.
type window struct {
	key   Key
	index int64
}

func (w window) getFileName() string { return fmt.Sprintf(fileNameFormat, w.key[0], w.key[1], w.index) }

func parseFileName(name string) (parsed window, isValid bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &parsed.key[0], &parsed.key[1], &parsed.index)
	return parsed, err == nil && parsed.getFileName() == name
}

// windowFile is the open file of a window. The offsets of its methods are relative to the window.
type windowFile struct {
	*os.File
	// checksumSeed depends on the window and on Config.Namespace.
	checksumSeed uint32
}

func openWindowFile(root *os.Root, namespace uint64, opened window, flags int) (windowFile, error) {
	name := opened.getFileName()
	file, err := root.OpenFile(name, flags, probationaryMode)
	return windowFile{file, crc32.Checksum(binary.LittleEndian.AppendUint64([]byte(name), namespace), checksumTable)}, err
}

// tableEntry describes the present bytes [offset, endOffset) of one block.
type tableEntry struct {
	offset, endOffset int
	checksum          uint32
}

func (f windowFile) computeChecksum(offset int, data []byte) uint32 {
	return crc32.Update(f.checksumSeed+uint32(offset), checksumTable, data)
}

// readEntries returns the entries of the blocks that overlap [offset, endOffset), or errAbsent unless they cover it.
func (f windowFile) readEntries(offset, endOffset int) ([]tableEntry, error) {
	firstIndex := offset / blockBytes
	entries := make([]tableEntry, (endOffset-1)/blockBytes+1-firstIndex)
	table := make([]byte, len(entries)*entryBytes)
	if _, err := f.ReadAt(table, int64(firstIndex*entryBytes)); errors.Is(err, io.EOF) {
		return nil, errAbsent
	} else if err != nil {
		return nil, err
	}
	for index := range entries {
		order, encoded, blockOffset := binary.LittleEndian, table[index*entryBytes:], (firstIndex+index)*blockBytes
		entry := tableEntry{blockOffset + int(order.Uint16(encoded)), blockOffset + min(int(order.Uint16(encoded[2:])), blockBytes), order.Uint32(encoded[4:])}
		if entry.offset > max(offset, blockOffset) || entry.endOffset < min(endOffset, blockOffset+blockBytes) {
			return nil, errAbsent
		}
		entries[index] = entry
	}
	return entries, nil
}

// readBlocks returns the present bytes of the blocks that overlap [offset, endOffset), and their offset. The caller must release them.
func (f windowFile) readBlocks(offset, endOffset int) (data *buffer.Buffer, dataOffset int, _ error) {
	entries, err := f.readEntries(offset, endOffset)
	if err != nil {
		return nil, 0, err
	}
	dataOffset = entries[0].offset
	data = buffer.Allocate(entries[len(entries)-1].endOffset - dataOffset)
	_, err = f.ReadAt(data.Bytes(), int64(tableBytes+dataOffset))
	for _, entry := range entries {
		if err == nil && f.computeChecksum(entry.offset, data.Bytes()[entry.offset-dataOffset:entry.endOffset-dataOffset]) != entry.checksum {
			err = fmt.Errorf("wrong checksum at offset %d", entry.offset)
		}
	}
	if err != nil {
		data.Release()
		return nil, 0, fmt.Errorf("read %s: %w", f.Name(), err)
	}
	return data, dataOffset, nil
}

// writeBytes stores data at offset, and joins it to the adjacent bytes that are present in its first and last block.
func (f windowFile) writeBytes(offset int, data []byte) error {
	var table []byte
	firstIndex, endOffset := offset/blockBytes, offset+len(data)
	for blockOffset := firstIndex * blockBytes; blockOffset < endOffset; blockOffset += blockBytes {
		partOffset := max(offset, blockOffset)
		partOffset, part := f.joinAdjacentBytes(partOffset, data[partOffset-offset:min(endOffset, blockOffset+blockBytes)-offset])
		table = binary.LittleEndian.AppendUint16(table, uint16(partOffset-blockOffset))
		table = binary.LittleEndian.AppendUint16(table, uint16(partOffset-blockOffset+len(part)))
		table = binary.LittleEndian.AppendUint32(table, f.computeChecksum(partOffset, part))
	}
	if _, err := f.WriteAt(data, int64(tableBytes+offset)); err != nil {
		return err
	}
	_, err := f.WriteAt(table, int64(firstIndex*entryBytes))
	return err
}

// joinAdjacentBytes extends part, which is at offset and within one block, by the present bytes of that block that touch it.
func (f windowFile) joinAdjacentBytes(offset int, part []byte) (joinedOffset int, joined []byte) {
	if endOffset := offset + len(part); endOffset%blockBytes != 0 {
		if present, presentOffset, err := f.readBlocks(endOffset, endOffset+1); err == nil {
			part = slices.Concat(part, present.Bytes()[endOffset-presentOffset:])
			present.Release()
		}
	}
	if offset%blockBytes != 0 {
		if present, presentOffset, err := f.readBlocks(offset-1, offset); err == nil {
			defer present.Release()
			return presentOffset, slices.Concat(present.Bytes()[:offset-presentOffset], part)
		}
	}
	return offset, part
}
