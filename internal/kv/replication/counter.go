package replication

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// incarnationKeyPrefix continues with an incarnation of this node, and
	// peerKeyPrefix with a node ID. Each value is a wire.WriteCounter.
	incarnationKeyPrefix = string(engine.TableNode) + "replication/incarnation/"
	peerKeyPrefix        = string(engine.TableNode) + "replication/peer/"

	// confirmationTimeout is how long a starting node waits for a peer that does not answer.
	confirmationTimeout      = 1500 * time.Millisecond
	confirmationPollInterval = 5 * time.Millisecond
	// counterWriteInterval bounds the age of a peer's counter that a crash loses.
	counterWriteInterval = 100 * time.Millisecond
)

func encodeCounterKey(prefix string, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), id)
}

// readCounters returns the counters under prefix by the ID in their key.
func readCounters(db *engine.Engine, prefix string) (map[uint64]*wire.WriteCounter, error) {
	counters := map[uint64]*wire.WriteCounter{}
	end := []byte(prefix)
	end[len(end)-1]++
	return counters, raftlog.ScanRows(db, []byte(prefix), end, func(key, value []byte) (bool, error) {
		if len(key) != len(prefix)+8 {
			return false, fmt.Errorf("counter key %q does not end in an 8-byte ID", key)
		}
		counter := &wire.WriteCounter{}
		counters[binary.BigEndian.Uint64(key[len(prefix):])] = counter
		return true, counter.UnmarshalVT(value)
	})
}

// incarnationTable is every value of the write counter that this disk has had.
//
// A bare number would not do: a restored disk that runs for a while reaches the
// value that a peer remembers, but never under the same incarnation.
type incarnationTable struct {
	// previous holds the last counter of each earlier incarnation.
	previous map[uint64]*wire.WriteCounter
	// first is the counter with which this incarnation began.
	first *wire.WriteCounter
}

// beginIncarnation durably records the last counter of the previous incarnation,
// which is the highest one in records, and draws a new incarnation.
func beginIncarnation(db *engine.Engine, records map[uint64]*storedReplica) (*incarnationTable, error) {
	previous, err := readCounters(db, incarnationKeyPrefix)
	if err != nil {
		return nil, err
	}
	last := findLastCounter(previous, records)
	incarnations := &incarnationTable{previous: previous, first: &wire.WriteCounter{Incarnation: randomid.GenerateSecure(idBitCount), Value: last.Value + 1}}
	return incarnations, db.WriteBatch(engine.Sync, func(batch *engine.Batch) error {
		for _, counter := range []*wire.WriteCounter{last, incarnations.first} {
			if counter.Incarnation == 0 {
				continue
			}
			if err := raftlog.WriteMessage(batch, encodeCounterKey(incarnationKeyPrefix, counter.Incarnation), counter); err != nil {
				return err
			}
		}
		return nil
	})
}

func findLastCounter(previous map[uint64]*wire.WriteCounter, records map[uint64]*storedReplica) *wire.WriteCounter {
	last := &wire.WriteCounter{}
	for _, counter := range previous {
		if counter.Value > last.Value {
			last = counter
		}
	}
	for _, stored := range records {
		last.Value = max(last.Value, stored.hardState.WriteCounter, stored.tombstone.WriteCounter)
	}
	return last
}

func (w *incarnationTable) hasPreviousIncarnation() bool {
	return len(w.previous) > 0
}

// contains reports whether this disk has had counter. A nil counter claims nothing.
func (w *incarnationTable) contains(counter *wire.WriteCounter) bool {
	return counter == nil || counter.Incarnation == w.first.Incarnation || counter.Value <= w.previous[counter.Incarnation].GetValue()
}

// diskVerifier keeps the replicas stopped until the peers have confirmed the node's write counter, and stores the counters of the peers.
type diskVerifier struct {
	host *Host
	// confirmed is closed when the replicas start to run.
	confirmed chan struct{}
}

// waitForDiskConfirmation returns true once every peer that shares a range has
// reported a counter that this disk has had, or after confirmationTimeout.
// A copy has no timeout, and also waits for its log floors. An original gets them before firstVoteTime.
func (v *diskVerifier) waitForDiskConfirmation() bool {
	h := v.host
	if h.config.RequiresAllPeers {
		v.waitForPeerConfirmation()
		return h.ctx.Err() == nil
	}
	deadline := time.Now().Add(confirmationTimeout)
	isAwaited := func(p *peer) bool { return p.sharesRanges() && !p.hasConfirmedDisk.Load() }
	for slices.ContainsFunc(h.listPeers(), isAwaited) && time.Now().Before(deadline) {
		if !clock.Sleep(h.ctx, confirmationPollInterval) {
			break
		}
	}
	return h.ctx.Err() == nil
}

func (v *diskVerifier) loadPeerCounters() error {
	counters, err := readCounters(v.host.config.Engine, peerKeyPrefix)
	for nodeID, counter := range counters {
		p := v.host.getPeer(nodeID)
		p.counter, p.storedCounter = counter, counter
	}
	return err
}

// runCounterWriter stores the counters of the peers. These writes do not advance
// the node's own counter, so two idle nodes do not keep each other writing.
func (v *diskVerifier) runCounterWriter() {
	h := v.host
	for isLast := false; !isLast; {
		isLast = !clock.Sleep(h.ctx, counterWriteInterval)
		if err := h.config.Engine.WriteBatch(engine.Sync, v.writePeerCounters); err != nil {
			h.stop(fmt.Errorf("store the write counters of peers: %w", err))
		}
	}
}

func (v *diskVerifier) writePeerCounters(batch *engine.Batch) error {
	for _, p := range v.host.listPeers() {
		if counter := p.getCounter(); counter != p.storedCounter {
			if err := raftlog.WriteMessage(batch, encodeCounterKey(peerKeyPrefix, p.nodeID), counter); err != nil {
				return err
			}
			p.storedCounter = counter
		}
	}
	return nil
}
