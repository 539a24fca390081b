package node

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/directio"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

// A slot holds a checksum of the rest of its record, the record's length, the end of
// a frame, that frame's salt, and optionally its encrypted content. End and salt are the nonce.
const (
	markerFileName = "last-write"

	slotLengthOffset = 4
	slotEndOffset    = 8
	slotSaltOffset   = 16
	slotHeaderBytes  = 20
	// slotBytes bounds what a sync writes to the system disk. See journal/design/parallel-marker.md.
	slotBytes = 32 << 10
	slotCount = 2

	markerKeyBytes = 32
)

// markerFile makes the position of a marker durable by overwriting a block, which is faster than the sync of
// a directory. Its two slots alternate, so an interrupted write leaves the previous record.
//
// A position alone must follow the sync of the log: otherwise a power loss between the
// two would look like a rollback. A record that includes the frame may be written in
// parallel, because a start that finds only that frame missing puts it back into the log.
// The frame is encrypted with a key in the store, so the system disk reveals no user data.
type markerFile struct {
	file   vfs.File
	cipher cipher.AEAD
	// blocks is the next record. It has the aligned capacity of a slot.
	blocks        []byte
	nextSlotIndex int64
}

// readMarkerCipher returns the cipher of the key file at path.
func readMarkerCipher(fileSystem vfs.FS, path string) (cipher.AEAD, error) {
	key, err := engine.ReadFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return cipher.NewGCM(block)
}

// createMarkerFile durably empties the file at path. It creates the key at keyPath unless that is readable.
func createMarkerFile(fileSystem vfs.FS, path, keyPath string) (_ *markerFile, err error) {
	f := &markerFile{blocks: buffer.AllocateOnHeap(slotCount * slotBytes).Bytes()}
	if f.cipher, err = readMarkerCipher(fileSystem, keyPath); err != nil {
		key := make([]byte, markerKeyBytes)
		rand.Read(key)
		if err = engine.ReplaceFile(fileSystem, keyPath, key); err == nil {
			f.cipher, err = readMarkerCipher(fileSystem, keyPath)
		}
	}
	if err == nil {
		f.file, err = fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	clear(f.blocks)
	if err := errors.Join(directio.Enable(f.file), f.writeRecord(), engine.SyncDirectory(fileSystem, fileSystem.PathDir(path))); err != nil {
		return nil, errors.Join(err, f.file.Close())
	}
	return f, nil
}

// canHold reports whether a record can include the content of frame.
func (f *markerFile) canHold(frame wal.PendingFrame) bool {
	return frame.Content != nil && slotHeaderBytes+len(frame.Content)+f.cipher.Overhead() <= slotBytes
}

// encodeRecord prepares the next writeRecord. It does not retain frame.Content, which is nil unless canHold.
func (f *markerFile) encodeRecord(frame wal.PendingFrame) {
	record := f.blocks[:slotHeaderBytes]
	binary.LittleEndian.PutUint64(record[slotEndOffset:], uint64(frame.End))
	binary.LittleEndian.PutUint32(record[slotSaltOffset:], frame.Salt)
	if frame.Content != nil {
		record = f.cipher.Seal(record, record[slotEndOffset:], frame.Content, nil)
	}
	binary.LittleEndian.PutUint32(record[slotLengthOffset:], uint32(len(record)))
	binary.LittleEndian.PutUint32(record, wire.UpdateChecksum(0, record[slotLengthOffset:]))
	f.blocks = record[:(len(record)+buffer.Alignment-1)&^(buffer.Alignment-1)]
	clear(f.blocks[len(record):])
}

func (f *markerFile) writeRecord() error {
	_, err := f.file.WriteAt(f.blocks, f.nextSlotIndex*slotBytes)
	if err == nil {
		err = f.file.SyncData()
	}
	if err == nil {
		f.nextSlotIndex = (f.nextSlotIndex + 1) % slotCount
	}
	return err
}

// readMarkerFile returns the latest intact record of the file at path, or the zero value.
// Its Content is nil unless the key at keyPath decrypts one.
func readMarkerFile(fileSystem vfs.FS, path, keyPath string) (latest wal.PendingFrame, err error) {
	content, err := engine.ReadFile(fileSystem, path)
	keyCipher, keyErr := readMarkerCipher(fileSystem, keyPath)
	for slot := range slices.Chunk(content[:len(content)/slotBytes*slotBytes], slotBytes) {
		length, end := binary.LittleEndian.Uint32(slot[slotLengthOffset:]), wal.Position(binary.LittleEndian.Uint64(slot[slotEndOffset:]))
		isIntact := slotHeaderBytes <= length && length <= slotBytes && binary.LittleEndian.Uint32(slot) == wire.UpdateChecksum(0, slot[slotLengthOffset:length])
		if !isIntact || end < latest.End {
			continue
		}
		latest = wal.PendingFrame{End: end}
		if keyErr == nil {
			latest.Content, _ = keyCipher.Open(nil, slot[slotEndOffset:slotHeaderBytes], slot[slotHeaderBytes:length], nil)
		}
	}
	return latest, err
}
