package fs

import (
	"context"
	"fmt"
	"math/rand/v2"
	"syscall"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

// inodeBlockLength leaves 2^32 blocks, of which every client that creates a file uses at least one.
const inodeBlockLength = 1 << 14

// inodeAllocator hands out inode numbers from blocks that it reserves. No number is used twice.
type inodeAllocator struct {
	kv *kvclient.Client
	// mutex guards the other fields. The unused counters are (usedCounter, lastCounter].
	mutex           *clock.CallMutex
	usedCounter     uint64
	lastCounter     uint64
	locality        localityChooser
	busyDirectories *busyDirectoryDetector
}

func newInodeAllocator(client *kvclient.Client, openTable *openTable) *inodeAllocator {
	return &inodeAllocator{kv: client, mutex: clock.NewCallMutex(), busyDirectories: newBusyDirectoryDetector(client, openTable)}
}

// allocateInode returns a number for a child of parent. A file usually shares its
// parent's range, so that both change in one log entry. Directories spread over the cluster.
func (a *inodeAllocator) allocateInode(ctx context.Context, parent uint64, mode uint32) (uint64, error) {
	ctx, cancel := clock.WithCallTimeout(ctx, getCallTimeout(a.kv))
	defer cancel()
	if err := a.mutex.Lock(ctx); err != nil {
		return 0, err
	}
	defer a.mutex.Unlock()
	if a.usedCounter == a.lastCounter {
		if err := a.reserveBlock(ctx); err != nil {
			return 0, err
		}
	}
	a.usedCounter++
	if mode&syscall.S_IFMT == syscall.S_IFDIR {
		return schema.MakeInode(uint16(rand.Uint32()), a.usedCounter), nil
	}
	prefix := a.locality.choosePrefix(ctx, a.kv, a.busyDirectories.choosePrefix(ctx, parent), a.usedCounter)
	inode := schema.MakeInode(prefix, a.usedCounter)
	a.busyDirectories.recordFile(parent, inode)
	return inode, nil
}

func (a *inodeAllocator) reserveBlock(ctx context.Context) error {
	// A repetition only skips a block.
	reserve := kvclient.Update(schema.CounterGroup, schema.InodeCounterKey(), kvclient.AddToField(schema.CounterFieldAllocated, inodeBlockLength))
	outcome, err := a.kv.CommitIdempotent(ctx, reserve.WithReturnedValue())
	if err != nil {
		return fmt.Errorf("reserve inode numbers: %w", err)
	}
	lastCounter := uint64(outcome.Values[0].GetField(schema.CounterFieldAllocated))
	if lastCounter > schema.MaxInodeCounter {
		return fmt.Errorf("all %d inode numbers have been used: %w", schema.MaxInodeCounter, syscall.ENOSPC)
	}
	a.usedCounter, a.lastCounter = lastCounter-inodeBlockLength, lastCounter
	return nil
}
