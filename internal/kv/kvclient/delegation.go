package kvclient

import (
	"bytes"
	"context"
	"sort"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxClockRateError is the inverse of the share of elapsed time that NewTimestamp omits. It is twice the greatest rate of NTP's slewing.
const maxClockRateError = 1000

// Holder has the records of a write delegation that this client was granted.
type Holder interface {
	// GetDelegation returns the grant.
	GetDelegation() *wire.Delegation
	// GetVersion returns the version of the header after the last write that has returned.
	GetVersion() wire.HeaderVersion
	// WaitForRecords returns the records that no checkpoint covered at the time of
	// the call, once they are all durable. isHeld is false once the delegation has ended.
	WaitForRecords(ctx context.Context) (records []*wire.LogRecord, isHeld bool, err error)
	// Return ends the delegation, and waits for the end.
	Return(ctx context.Context) error
}

// AddHolder makes the client's reads include the records of holder, and makes its conflicting commits
// return the delegation first. Without that they would be as correct, at the cost of a revocation.
func (c *Client) AddHolder(holder Holder) {
	c.holders.Store(holder.GetDelegation().GetGroup(), holder)
}

// RemoveHolder undoes AddHolder, once the delegation has ended.
func (c *Client) RemoveHolder(holder Holder) {
	c.holders.CompareAndDelete(holder.GetDelegation().GetGroup(), holder)
}

// findHolder returns the holder of a delegation in group, or nil.
func (c *Client) findHolder(group uint64) Holder {
	stored, _ := c.holders.Load(group)
	holder, _ := stored.(Holder)
	return holder
}

// waitForHolders orders transaction after the records that this client has sent for its groups.
func (c *Client) waitForHolders(ctx context.Context, transaction *wire.Transaction) (err error) {
	if wire.FindCheckpoint(transaction.Operations) != nil {
		return nil
	}
	for _, operation := range transaction.Operations {
		switch holder := c.findHolder(operation.GetGroup()); {
		case holder == nil:
		case holder.GetDelegation().ConflictsWith(operation):
			err = holder.Return(ctx)
		default:
			_, _, err = holder.WaitForRecords(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// heldRecords is the state of one delegation at the start of a read.
type heldRecords struct {
	delegation *wire.Delegation
	records    []*wire.LogRecord
}

// captureRecords must precede the reads. Another client may have seen a record
// that is in flight, and a checkpoint may drop a record that a result lacks.
func (b *readBatch) captureRecords(ctx context.Context) error {
	for _, read := range b.reads {
		holder := b.client.findHolder(read.Group)
		if holder == nil || b.timestamp != 0 || b.held[read.Group].delegation != nil || !bytes.Equal(read.Key, holder.GetDelegation().HeaderKey) {
			continue
		}
		records, isHeld, err := holder.WaitForRecords(ctx)
		// After a change of the log, another holder has the later records.
		if successor := b.client.findHolder(read.Group); err == nil && !isHeld && successor != nil {
			holder = successor
			records, isHeld, err = holder.WaitForRecords(ctx)
		}
		if err != nil {
			return err
		}
		if isHeld {
			if b.held == nil {
				b.held = map[uint64]heldRecords{}
			}
			b.held[read.Group] = heldRecords{holder.GetDelegation(), records}
		}
	}
	return nil
}

// lacksRecords reports whether a cached result needs records that the batch has not captured.
func (b *readBatch) lacksRecords() bool {
	for index, result := range b.results {
		if id := result.GetDelegationId(); id != nil && !b.held[b.reads[index].Group].delegation.HasID(id) {
			return true
		}
	}
	return false
}

// overlayRecords adds to each result the captured records after its checkpoint.
func (b *readBatch) overlayRecords() {
	for index, result := range b.results {
		if result.DelegationId == nil {
			continue
		}
		held := b.held[b.reads[index].Group]
		records := held.records[sort.Search(len(held.records), func(position int) bool { return held.records[position].Sequence > result.CheckpointSequence }):]
		if len(records) == 0 {
			continue
		}
		result.Value = held.delegation.OverlayHeader(result.Value, records[len(records)-1], b.client.clusterOffset.Load())
		if scan := b.reads[index].GetExtentScan(); scan != nil {
			overlayScan(result, scan, records)
		}
	}
}

func overlayScan(result *wire.ReadResult, scan *wire.ExtentScan, records []*wire.LogRecord) {
	endOffset := scan.EndOffset
	if result.IsTruncated {
		endOffset = result.Extents[len(result.Extents)-1].GetEndOffset()
	}
	result.Extents = wire.OverlayExtents(result.Extents, records, scan.Offset, endOffset)
	if scan.OmitsData {
		for _, extent := range result.Extents {
			extent.Data = nil
		}
	}
}

// NewTimestamp returns the timestamp of a record. It exceeds every one that the client has seen, and
// the timestamps of later commits exceed it. It advances the last response's timestamp by the time since then.
func (c *Client) NewTimestamp() int64 {
	estimate := c.timestampOffset.Load() + discountElapsed(time.Since(c.startTime))
	for {
		observed := c.observedTimestamp.Load()
		if timestamp := max(observed+1, estimate); c.observedTimestamp.CompareAndSwap(observed, timestamp) {
			return timestamp
		}
	}
}

// discountElapsed keeps a client with a fast clock from advancing the timestamps of the cluster.
func discountElapsed(elapsed time.Duration) int64 {
	return int64(elapsed - elapsed/maxClockRateError)
}
