package payloadclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/erasure"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// ErrNotRestorable reports that too few sources supplied intact bytes.
var ErrNotRestorable = errors.New("too few nodes supplied the payload")

// NotRestorableError is ErrNotRestorable with the result of each failed fetch.
type NotRestorableError struct {
	// UnreachableAddresses lists the sources that did not respond, and so may store intact bytes.
	UnreachableAddresses []string
	reference            *wire.PayloadReference
	failures             []string
}

// Error implements error.
func (e *NotRestorableError) Error() string {
	return fmt.Sprintf("%v %x: %q", ErrNotRestorable, e.reference.GetID(), e.failures)
}

// Unwrap returns ErrNotRestorable.
func (e *NotRestorableError) Unwrap() error { return ErrNotRestorable }

// lateFetchDelay is the time without any answer after which further sources are asked.
const lateFetchDelay = time.Second

// Source is a node that may store the fragment at Index. Index is 0 for a copy.
type Source struct {
	Address string
	Index   int
}

// Interval is [Offset, Offset+Length) of the fragment at Index, or of a copy if Index is 0 and there is no code.
type Interval struct {
	Index, Offset, Length int
}

// SplitInterval returns the intervals of data fragments that hold [offset, offset+length) of a payload.
func SplitInterval(reference *wire.PayloadReference, offset, length int) (intervals []Interval) {
	for fragmentLength := reference.GetStoredLength(); length > 0; {
		interval := Interval{offset / fragmentLength, offset % fragmentLength, min(length, fragmentLength-offset%fragmentLength)}
		intervals, offset, length = append(intervals, interval), offset+interval.Length, length-interval.Length
	}
	return intervals
}

type fetchResult struct {
	index   int
	address string
	data    *buffer.Buffer
	err     error
}

// Restore returns interval, verified against reference. It asks the sources that have that very
// fragment, and then, in their order, enough others to reconstruct it. The caller releases the buffer.
func Restore(ctx context.Context, client *rpc.Client, reference *wire.PayloadReference, sources []Source, interval Interval) (*buffer.Buffer, error) {
	start := interval.Offset - interval.Offset%wire.ChecksumBlockSize
	end := min((interval.Offset+interval.Length+wire.ChecksumBlockSize-1)/wire.ChecksumBlockSize*wire.ChecksumBlockSize, reference.GetStoredLength())
	restored, err := restoreBlocks(ctx, client, reference, sources, blockSelection{1 << interval.Index, start, end - start}, nil)
	if err != nil {
		return nil, err
	}
	restored[interval.Index].Trim(interval.Offset-start, interval.Length)
	return restored[interval.Index], nil
}

// RestoreFragments is Restore for the whole fragments whose bits are set in indexMask, which share what it fetches.
// It returns them by index.
func RestoreFragments(ctx context.Context, client *rpc.Client, reference *wire.PayloadReference, sources []Source, indexMask uint) ([]*buffer.Buffer, error) {
	return restoreBlocks(ctx, client, reference, sources, blockSelection{indexMask, 0, reference.GetStoredLength()}, nil)
}

// RestoreWithLocalParts is Restore for the whole part at index. It borrows localParts, which are verified whole parts by index.
func RestoreWithLocalParts(ctx context.Context, client *rpc.Client, reference *wire.PayloadReference, sources []Source, index int, localParts map[int]*buffer.Buffer) (*buffer.Buffer, error) {
	restored, err := restoreBlocks(ctx, client, reference, sources, blockSelection{1 << index, 0, reference.GetStoredLength()}, localParts)
	if err != nil {
		return nil, err
	}
	return restored[index], nil
}

// blockSelection is the whole blocks [offset, offset+length) of each fragment whose bit is set in indexMask.
type blockSelection struct {
	indexMask      uint
	offset, length int
}

func (s blockSelection) hasIndex(index int) bool {
	return s.indexMask>>index&1 != 0
}

func restoreBlocks(ctx context.Context, client *rpc.Client, reference *wire.PayloadReference, sources []Source, blocks blockSelection, localParts map[int]*buffer.Buffer) ([]*buffer.Buffer, error) {
	fetched := make([]*buffer.Buffer, max(reference.Code.GetFragmentCount(), 1))
	defer erasure.ReleaseFragments(fetched)
	for index, data := range localParts {
		fetched[index] = data.Retain()
	}
	err := gatherBlocks(ctx, client, reference, sources, blocks, fetched)
	restored := make([]*buffer.Buffer, len(fetched))
	for index := 0; index < len(fetched) && err == nil; index++ {
		if !blocks.hasIndex(index) {
			continue
		}
		if restored[index] = fetched[index].Retain(); restored[index] == nil {
			restored[index], err = erasure.Reconstruct(reference, fetched, index, blocks.offset, blocks.length)
		}
	}
	if err != nil {
		erasure.ReleaseFragments(restored)
		return nil, err
	}
	return restored, nil
}

// gatherBlocks fills fetched, by index, until it holds blocks or enough to reconstruct them.
func gatherBlocks(ctx context.Context, client *rpc.Client, reference *wire.PayloadReference, sources []Source, blocks blockSelection, fetched []*buffer.Buffer) error {
	ctx, cancel := context.WithCancel(ctx)
	results, runningCount := make(chan fetchResult), 0
	defer func() {
		for cancel(); runningCount > 0; runningCount-- {
			(<-results).data.Release()
		}
	}()
	// Each mask has a bit for each index. A fetch is expected until it fails or is late.
	var fetchedMask, expectedMask uint
	for index, data := range fetched {
		if data != nil {
			fetchedMask |= 1 << index
		}
	}
	suffices := func(mask uint) bool {
		return blocks.indexMask&^mask == 0 || bits.OnesCount(mask) >= reference.GetRequiredCount()
	}
	sources = slices.Clone(sources)
	var runningSources []Source
	var failures, unreachableAddresses []string
	for !suffices(fetchedMask) {
		next := slices.IndexFunc(sources, func(source Source) bool { return (blocks.indexMask&^(fetchedMask|expectedMask))>>source.Index&1 != 0 })
		if next < 0 {
			next = slices.IndexFunc(sources, func(source Source) bool { return (fetchedMask|expectedMask)>>source.Index&1 == 0 })
		}
		if next >= 0 && !suffices(fetchedMask|expectedMask) {
			source := sources[next]
			sources, expectedMask, runningCount = slices.Delete(sources, next, next+1), expectedMask|1<<source.Index, runningCount+1
			runningSources = append(runningSources, source)
			go func() { results <- fetchBlocks(ctx, client, reference, source, blocks) }()
			continue
		}
		if runningCount == 0 {
			return cmp.Or[error](ctx.Err(), &NotRestorableError{unreachableAddresses, reference, failures})
		}
		select {
		case result := <-results:
			runningCount, expectedMask = runningCount-1, expectedMask&^(1<<result.index)
			runningSources = slices.DeleteFunc(runningSources, func(source Source) bool { return source.Address == result.address })
			if result.err != nil {
				failures = append(failures, result.err.Error())
				if errors.Is(result.err, rpc.ErrNotSent) || errors.Is(result.err, rpc.ErrUnreachable) {
					unreachableAddresses = append(unreachableAddresses, result.address)
				}
			} else {
				fetched[result.index].Release()
				fetched[result.index], fetchedMask = result.data, fetchedMask|1<<result.index
			}
		case <-time.After(lateFetchDelay):
			for _, source := range runningSources {
				if !client.IsDelayedByOwnLink(source.Address) && !client.IsQueued(ctx, source.Address) {
					expectedMask &^= 1 << source.Index
				}
			}
		}
	}
	return nil
}

func fetchBlocks(ctx context.Context, client *rpc.Client, reference *wire.PayloadReference, source Source, blocks blockSelection) fetchResult {
	request := &wire.FetchPayloadRequest{Part: reference, Offset: uint32(blocks.offset), Length: uint32(blocks.length)}
	if reference.Code != nil {
		request.Part = reference.GetFragment(source.Index)
	}
	data, err := client.Call(ctx, source.Address, MethodFetch, request, nil, nil)
	if err == nil && len(data.Bytes()) != blocks.length {
		err = fmt.Errorf("the response has %d bytes, expected %d", len(data.Bytes()), blocks.length)
	}
	if err == nil {
		err = request.Part.VerifyBlocks(blocks.offset, data.Bytes())
	}
	if err != nil {
		data.Release()
		return fetchResult{index: source.Index, address: source.Address, err: fmt.Errorf("node %s: %w", source.Address, err)}
	}
	return fetchResult{index: source.Index, data: data}
}
