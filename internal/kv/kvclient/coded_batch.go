package kvclient

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

type fragmentBatchKey struct {
	streamKey
	bounds         payloadBounds
	fragmentLength uint32
}

// fragmentBatch joins the reads of whole fragments of one payload while a member is down. Decoding needs
// the fragments that readahead fetches anyway, so a sequential reader then receives no extra byte.
type fragmentBatch struct {
	// indexMask has a bit for each read. It is guarded by codingState.batchMutex while the batch is open.
	indexMask uint
	// fragments is valid once done is closed, and nil after a failure. Each read owns its element.
	done      chan struct{}
	fragments []*buffer.Buffer
}

func (b *fragmentBatch) takeFragment(index int) *buffer.Buffer {
	if <-b.done; b.fragments == nil {
		return nil
	}
	return b.fragments[index]
}

func (c *Client) lacksDataFragment(descriptor *wire.RangeDescriptor, guess *wire.PayloadReference) bool {
	return guess.Code != nil && slices.ContainsFunc(descriptor.Replicas, func(member *wire.ReplicaDescriptor) bool {
		return guess.GetFragmentIndex(member.Slot) < guess.GetRequiredCount() && !c.isResponsive(member)
	})
}

// readFragmentInBatch answers request, which selects the whole fragment at index of a payload like guess.
// It returns nil if the caller must read alone. A batch stays open while its first read asks for the key.
func (c *Client) readFragmentInBatch(ctx context.Context, request *wire.RangeRequest, guess *wire.PayloadReference, index int) *buffer.Buffer {
	state, read := &c.coding, request.GetReadBytes().CloneVT()
	key := fragmentBatchKey{streamKey{request.Group, string(read.Prefix)}, payloadBounds{read.Offset - int64(index)*int64(read.Length), guess.Length}, read.Length}
	state.batchMutex.Lock()
	batch, isOpen := state.openBatches[key]
	if !isOpen {
		batch = &fragmentBatch{done: make(chan struct{})}
		state.openBatches[key] = batch
	}
	isRepeated := batch.indexMask>>index&1 != 0
	batch.indexMask |= 1 << index
	state.batchMutex.Unlock()
	if isRepeated {
		return nil
	}
	if isOpen {
		select {
		case <-batch.done:
			return batch.takeFragment(index)
		case <-ctx.Done():
			c.startBackground(func() { batch.takeFragment(index).Release() })
			return nil
		}
	}

	read.OmitsFragment = true
	lookup := &wire.RangeRequest{Group: request.Group, Body: &wire.RangeRequest_ReadBytes{ReadBytes: read}}
	response, _, _ := c.executeCall(ctx, rangeCall{request: lookup, acceptsFollower: true}) // Each read reports its own failure.
	state.batchMutex.Lock()
	delete(state.openBatches, key)
	state.batchMutex.Unlock()
	// Every read of the batch relies on the guessed bounds and fragment length.
	if parts := response.GetPayloadSlices(); len(parts) == 1 && parts[0].Offset == uint32(index)*read.Length {
		if reference := parts[0].Reference; reference.Validate() == nil && reference.Length == guess.Length && reference.Code.HasShape(guess.Code) {
			members := slices.DeleteFunc(slices.Clone(c.routes.Find(request.Group).GetRange().GetReplicas()), func(member *wire.ReplicaDescriptor) bool { return !c.isResponsive(member) })
			rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
			batch.fragments, _ = payloadclient.RestoreFragments(ctx, c.rpc, reference, c.listSources(members, reference), batch.indexMask)
		}
	}
	close(batch.done)
	return batch.takeFragment(index)
}
