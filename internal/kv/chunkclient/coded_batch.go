package chunkclient

import (
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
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
	// indexMask has a bit for each read. It is guarded by Client.batchMutex while the batch is open.
	indexMask uint
	// deadline is that of the first read, which makes the calls.
	deadline *readDeadline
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
		return guess.GetFragmentIndex(member.Slot) < guess.GetRequiredCount() && !c.isReadable(descriptor.FirstGroup, member)
	})
}

// readFragmentInBatch answers request, which selects the whole fragment at index of a payload like guess.
// It returns nil if the caller must read alone. A batch stays open while its first read asks for the key.
func (c *Client) readFragmentInBatch(ctx context.Context, request *wire.RangeRequest, guess *wire.PayloadReference, index int) *buffer.Buffer {
	read := request.GetReadBytes().CloneVT()
	key := fragmentBatchKey{streamKey{request.Group, string(read.Prefix)}, payloadBounds{read.Offset - int64(index)*int64(read.Length), guess.Length}, read.Length}
	c.batchMutex.Lock()
	batch, isOpen := c.openBatches[key]
	if !isOpen {
		batch = &fragmentBatch{deadline: getReadDeadline(ctx), done: make(chan struct{})}
		c.openBatches[key] = batch
	}
	isRepeated := batch.indexMask>>index&1 != 0
	batch.indexMask |= 1 << index
	c.batchMutex.Unlock()
	if isRepeated {
		return nil
	}
	if isOpen {
		getReadDeadline(ctx).awaited.Store(batch.deadline)
		select {
		case <-batch.done:
			return batch.takeFragment(index)
		case <-ctx.Done():
			c.router.StartBackground(func() { batch.takeFragment(index).Release() })
			return nil
		}
	}

	read.OmitsFragment = true
	lookup := &wire.RangeRequest{Group: request.Group, Body: &wire.RangeRequest_ReadBytes{ReadBytes: read}}
	response, _, _ := c.router.ExecuteCall(ctx, kvclient.Call{Request: lookup, AcceptsFollower: true}) // Each read reports its own failure.
	c.batchMutex.Lock()
	delete(c.openBatches, key)
	c.batchMutex.Unlock()
	// Every read of the batch relies on the guessed bounds and fragment length.
	if parts := response.GetPayloadSlices(); len(parts) == 1 && parts[0].Offset == uint32(index)*read.Length {
		if reference := parts[0].Reference; reference.Validate() == nil && reference.Length == guess.Length && reference.Code.HasShape(guess.Code) {
			members := slices.DeleteFunc(slices.Clone(c.router.Routes.Find(request.Group).GetRange().GetReplicas()), func(member *wire.ReplicaDescriptor) bool { return !c.isResponsive(member) })
			c.sortByReadDelay(members)
			batch.fragments, _ = payloadclient.RestoreFragments(ctx, c.router.RPC, reference, c.listSources(members, reference), batch.indexMask)
		}
	}
	close(batch.done)
	return batch.takeFragment(index)
}
