package identity

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

const (
	fenceFileName = "fence"
	// discardedFileName is the fence of disk format 3, which holds only a text.
	discardedFileName = "discarded"

	// The file has fenceBlockCount equal blocks, so that one damaged block loses no fence. A block has a checksum
	// as a uint32, a length as a uint16, both big-endian, and a wire.Fence. A block with an incorrect checksum is empty.
	fenceBlockCount  = 2
	fenceBlockBytes  = 4096
	fenceHeaderBytes = 6
	// fillerByte is not 0, because archivers turn zeros into holes, which have no space.
	fillerByte = 0xff
	// maxEvidenceLength counts characters of up to four bytes.
	maxEvidenceLength = 900
)

// fenceFile is written in place, so that a full disk can still be fenced.
type fenceFile struct {
	fileSystem vfs.FS
	directory  string
}

func (f fenceFile) getPath() string { return f.fileSystem.PathJoin(f.directory, fenceFileName) }

func (f fenceFile) reserveSpace() error {
	if _, err := f.fileSystem.Stat(f.getPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return engine.ReplaceFile(f.fileSystem, f.getPath(), bytes.Repeat([]byte{fillerByte}, fenceBlockCount*fenceBlockBytes))
}

func (f fenceFile) writeFence(fence *wire.Fence) error {
	encoded, err := fence.MarshalVT()
	if err != nil {
		return err
	}
	block := bytes.Repeat([]byte{fillerByte}, fenceBlockBytes)
	binary.BigEndian.PutUint32(block, wire.ComputeChecksum(encoded))
	binary.BigEndian.PutUint16(block[4:], uint16(len(encoded)))
	copy(block[fenceHeaderBytes:], encoded)
	file, err := f.fileSystem.OpenReadWrite(f.getPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(bytes.Repeat(block, fenceBlockCount), 0)
		err = errors.Join(err, file.Sync(), file.Close(), engine.SyncDirectory(f.fileSystem, f.directory))
	}
	if err != nil {
		return fmt.Errorf("write the fence %s: %w", f.getPath(), err)
	}
	return nil
}

// readFence returns the fence of the store with record, or nil. A restore thus lifts a fence in the write that changes the cluster ID.
func (f fenceFile) readFence(record *wire.NodeIdentity) (*wire.Fence, error) {
	content, err := engine.ReadFile(f.fileSystem, f.getPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: read the fence: %w", engine.ErrCorrupt, err)
	}
	for block := range slices.Chunk(content, fenceBlockBytes) {
		if fence := decodeFence(block); fence.GetNodeId() == record.NodeId && fence.GetClusterId() == record.Manifest.GetClusterId() {
			return fence, nil
		}
	}
	return f.readDiscardedFile(record), nil
}

// readDiscardedFile ignores the file after a restore, because only an earlier release can have written it.
func (f fenceFile) readDiscardedFile(record *wire.NodeIdentity) *wire.Fence {
	if _, err := f.fileSystem.Stat(f.fileSystem.PathJoin(f.directory, discardedFileName)); err != nil || record.Restore != nil {
		return nil
	}
	return &wire.Fence{
		NodeId: record.NodeId, ClusterId: record.Manifest.GetClusterId(), Kind: wire.Fence_DISCARDED,
		Evidence: "a restore of the cluster under an earlier release has discarded its history",
	}
}

// decodeFence returns nil for an empty block.
func decodeFence(block []byte) *wire.Fence {
	if len(block) < fenceHeaderBytes {
		return nil
	}
	encoded := block[fenceHeaderBytes:]
	encoded = encoded[:min(len(encoded), int(binary.BigEndian.Uint16(block[4:])))]
	fence := &wire.Fence{}
	if binary.BigEndian.Uint32(block) != wire.ComputeChecksum(encoded) || fence.UnmarshalVT(encoded) != nil {
		return nil
	}
	return fence
}
