// Package erasure turns a payload into Reed-Solomon fragments, and restores a
// fragment from others. wire.PayloadReference defines the layout.
//
// The library's default matrix is part of the stored format. Its own Verify accepts a
// reconstruction from a mislabeled fragment, so only the writer's checksums are trusted.
package erasure

import (
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"
	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// taskBlockCount is the number of blocks of each fragment that one goroutine encodes.
const taskBlockCount = 4

// encoders maps the data and the parity fragment count to a reedsolomon.Encoder.
var encoders sync.Map

func getEncoder(code *wire.ErasureCode) (reedsolomon.Encoder, error) {
	shape := [2]int{int(code.DataFragmentCount), int(code.ParityFragmentCount)}
	if encoder, isCached := encoders.Load(shape); isCached {
		return encoder.(reedsolomon.Encoder), nil
	}
	encoder, err := reedsolomon.New(shape[0], shape[1], reedsolomon.WithMaxGoroutines(1))
	if err == nil {
		encoders.Store(shape, encoder)
	}
	return encoder, err
}

// Encode returns a reference to data with a new ID, and its fragments, which share
// the memory of data where they can. The caller releases them.
func Encode(data *buffer.Buffer, code *wire.ErasureCode) (*wire.PayloadReference, []*buffer.Buffer, error) {
	if err := code.Validate(); err != nil {
		return nil, nil, err
	}
	reference := wire.NewPayloadReference(nil)
	reference.Length, reference.Code = uint32(len(data.Bytes())), code
	length := reference.GetStoredLength()
	blockCount := (length + wire.ChecksumBlockSize - 1) / wire.ChecksumBlockSize
	reference.BlockChecksums = make([]uint32, blockCount*code.GetFragmentCount())
	encoder, err := getEncoder(code)
	if err = errors.Join(err, reference.Validate()); err != nil {
		return nil, nil, err
	}
	fragments := make([]*buffer.Buffer, code.GetFragmentCount())
	for index := range fragments {
		rest := data.Bytes()[min(index*length, len(data.Bytes())):]
		if len(rest) >= length {
			fragments[index] = data.Slice(index*length, length)
		} else if fragments[index] = buffer.Allocate(length); index < reference.GetRequiredCount() {
			padded := fragments[index].Bytes()
			clear(padded[copy(padded, rest):])
		}
	}
	var tasks errgroup.Group
	for firstIndex := taskBlockCount; firstIndex < blockCount; firstIndex += taskBlockCount {
		tasks.Go(func() error { return encodeBlocks(encoder, fragments, reference.BlockChecksums, firstIndex) })
	}
	if err := errors.Join(encodeBlocks(encoder, fragments, reference.BlockChecksums, 0), tasks.Wait()); err != nil {
		ReleaseFragments(fragments)
		return nil, nil, err
	}
	return reference, fragments, nil
}

// encodeBlocks computes the parity and the checksums for up to taskBlockCount blocks of each fragment, from firstIndex on.
func encodeBlocks(encoder reedsolomon.Encoder, fragments []*buffer.Buffer, checksums []uint32, firstIndex int) error {
	blockCount, length := len(checksums)/len(fragments), len(fragments[0].Bytes())
	// One block of every fragment fits in the processor's cache, so the checksums read no memory.
	blocks := make([][]byte, len(fragments))
	for blockIndex := firstIndex; blockIndex < min(firstIndex+taskBlockCount, blockCount); blockIndex++ {
		offset := blockIndex * wire.ChecksumBlockSize
		for index, fragment := range fragments {
			blocks[index] = fragment.Bytes()[offset:min(offset+wire.ChecksumBlockSize, length)]
		}
		if err := encoder.Encode(blocks); err != nil {
			return err
		}
		for index, block := range blocks {
			checksums[index*blockCount+blockIndex] = wire.ComputeChecksum(block)
		}
	}
	return nil
}

// ReleaseFragments releases each of fragments. It accepts nil elements.
func ReleaseFragments(fragments []*buffer.Buffer) {
	for _, fragment := range fragments {
		fragment.Release()
	}
}

// Reconstruct returns the verified whole blocks [offset, offset+length) of the fragment at index.
// intervals holds those bytes of enough other fragments, by index, and nil for the rest.
func Reconstruct(reference *wire.PayloadReference, intervals []*buffer.Buffer, index, offset, length int) (*buffer.Buffer, error) {
	encoder, err := getEncoder(reference.Code)
	if err != nil {
		return nil, err
	}
	shards, isRequired := make([][]byte, len(intervals)), make([]bool, len(intervals))
	for otherIndex, interval := range intervals {
		shards[otherIndex] = interval.Bytes()
	}
	restored := buffer.Allocate(length)
	shards[index], isRequired[index] = restored.Bytes()[:0], true
	if err = encoder.ReconstructSome(shards, isRequired); err == nil {
		err = reference.GetFragment(index).VerifyBlocks(offset, restored.Bytes())
	}
	if err != nil {
		restored.Release()
		return nil, fmt.Errorf("reconstruct fragment %d of payload %x: %w", index, reference.GetID(), err)
	}
	return restored, nil
}
