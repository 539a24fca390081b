package kvserver

import (
	"maps"
	"sync"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// recordSpaceFactor is the space that each replica of an inode withholds for a byte that its holder may buffer. Those
	// are acknowledged, and may all be committed inline: to the write-ahead log, a table and its compaction.
	recordSpaceFactor = 3
	// minBufferBytes is the lowest buffer limit, and holds the longest record. A limit doubles up to wire.MaxHolderBytes.
	minBufferBytes = wire.MaxHolderBytes / 8
	// A grant of minBufferBytes needs grantSpaceFactor times the withheld space to be available. That allows for the
	// concurrent grants of other leaders, and for nodes that share a disk. Each doubling of a limit
	// doubles the factor, so that the large buffers of the first streams leave space for many more streams.
	grantSpaceFactor = 4
)

// delegationTotals sums the buffer limits of delegations. The zero value is empty.
type delegationTotals struct {
	limitsByID     map[wire.RequestKey]int64
	limitsByClient map[uint64]int64
	spaceBytes     int64
}

// computeAddedBytes returns the further space that the delegation id needs for bufferLimit. The holders of a client share one buffer.
func (t *delegationTotals) computeAddedBytes(id *wire.RequestID, bufferLimit int64) int64 {
	return recordSpaceFactor * max(min(bufferLimit-t.limitsByID[id.GetKey()], wire.MaxClientRecordBytes-t.limitsByClient[id.SenderId]), 0)
}

// raiseLimit is idempotent.
func (t *delegationTotals) raiseLimit(id *wire.RequestID, bufferLimit int64) {
	if t.limitsByID == nil {
		t.limitsByID, t.limitsByClient = map[wire.RequestKey]int64{}, map[uint64]int64{}
	}
	increase := max(bufferLimit-t.limitsByID[id.GetKey()], 0)
	t.spaceBytes += t.computeAddedBytes(id, bufferLimit)
	t.limitsByID[id.GetKey()] += increase
	t.limitsByClient[id.SenderId] += increase
}

// bufferPromise is a buffer limit that a leader has proposed.
type bufferPromise struct {
	id          *wire.RequestID
	bufferLimit int64
}

// delegationSpace chooses the buffer limits of the delegations that a node leads.
// The tally of this node stands for the totals of the other replicas, whose available bytes exclude their own.
type delegationSpace struct {
	mutex sync.Mutex
	// tally is the last count over the node's replicas, plus promises.
	tally delegationTotals
	// promises holds the promises that the count may lack. The value is true once the proposal has applied or failed.
	promises map[*bufferPromise]bool
}

// promiseBuffer returns the highest buffer limit that availableBytes permits for the delegation id, or 0.
// The caller must call finish once its proposal has applied or failed.
func (d *delegationSpace) promiseBuffer(id *wire.RequestID, availableBytes int64) (bufferLimit int64, finish func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for bufferLimit = wire.MaxHolderBytes; bufferLimit >= minBufferBytes; bufferLimit /= 2 {
		if availableBytes <= grantSpaceFactor*(bufferLimit/minBufferBytes)*(d.tally.spaceBytes+d.tally.computeAddedBytes(id, bufferLimit)) {
			continue
		}
		if d.promises == nil {
			d.promises = map[*bufferPromise]bool{}
		}
		promise := &bufferPromise{id, bufferLimit}
		d.promises[promise] = false
		d.tally.raiseLimit(id, bufferLimit)
		return bufferLimit, func() {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.promises[promise] = true
		}
	}
	return 0, func() {}
}

// canKeepDelegations is false well before availableBytes is 0, so that the
// holders have returned the withheld space by the time that other writes need it.
func (d *delegationSpace) canKeepDelegations(bufferLimit, availableBytes int64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return availableBytes > grantSpaceFactor/2*max(d.tally.spaceBytes, recordSpaceFactor*bufferLimit)
}

// recountDelegations returns the space to withhold. listDelegations runs without the mutex.
func (d *delegationSpace) recountDelegations(listDelegations func() []*wire.Delegation) int64 {
	d.mutex.Lock()
	maps.DeleteFunc(d.promises, func(_ *bufferPromise, isFinished bool) bool { return isFinished })
	d.mutex.Unlock()
	var tally delegationTotals
	for _, delegation := range listDelegations() {
		tally.raiseLimit(delegation.GetID(), delegation.GetBufferLimit())
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for promise := range d.promises {
		tally.raiseLimit(promise.id, promise.bufferLimit)
	}
	d.tally = tally
	return tally.spaceBytes
}

// listDelegations returns the delegations in the node's replicas.
func (s *Store) listDelegations() (delegations []*wire.Delegation) {
	for _, replica := range s.host.ListReplicas() {
		// A replica that cannot be read applies no checkpoint.
		_ = replica.View(func(*wire.RangeDescriptor) error {
			for row := range getRangeServer(replica).ListDelegations() {
				delegations = append(delegations, row.Delegation)
			}
			return nil
		})
	}
	return delegations
}
