package replication

import (
	"fmt"
	"math/bits"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// applyOverheadBytes is about what a command writes beyond its own size.
	applyOverheadBytes = 256
	// maxWrittenBatchBytes ends a batch. Small entries can each write far more than their size.
	maxWrittenBatchBytes = 4 << 20
)

// applier applies the committed entries of one replica to its state machine, under Replica.mutex.
type applier struct {
	replica *Replica
	// index is the index of the last applied entry, and encodedState the state machine's state after that entry.
	index        uint64
	encodedState []byte
	// failure also changes under Replica.stateMutex, and is permanent. The state machine may then hold
	// the effects of entries that the rows lack, and Raft does not deliver the entries again.
	failure error
}

// applyEntries handles a MsgStorageApply. The entries are durable in the log, so
// their effects are not synced: a restart applies them again.
func (a *applier) applyEntries(message *raftpb.Message) error {
	r := a.replica
	a.prefetchEntries(message.Entries)
	for entries := message.Entries; len(entries) > 0; {
		commandCount, change, err := a.applyCommands(entries)
		if err == nil && change != nil {
			err = a.applyChange(entries[commandCount], change)
			commandCount++
		}
		if err != nil || r.isShutDown {
			return err
		}
		entries = entries[commandCount:]
	}
	for _, response := range message.Responses {
		r.step(response)
	}
	if l := r.leader; l != nil && !r.lease.getLeadership().isReady && message.Entries[len(message.Entries)-1].GetTerm() == l.term {
		r.lease.updateLeadership(func(next *leadership) { next.isReady = true })
	}
	return nil
}

// applyCommands applies entries in one batch, until the batch is full or an entry changes
// the descriptor. It returns their number, and the header of such an entry or nil.
func (a *applier) applyCommands(entries []*raftpb.Entry) (int, *wire.RaftEntryHeader, error) {
	r := a.replica
	var outcome error
	if r.GetDescriptor().IsFrozen() {
		outcome = ErrFrozen
	}
	results, change, err := a.writeCommands(entries, outcome != nil)
	if err != nil {
		return 0, nil, err
	}
	for i, result := range results {
		if p := a.takeProposal(entries[i]); p != nil {
			r.completeProposal(p, result, outcome)
		}
	}
	return len(results), change, nil
}

func (a *applier) writeCommands(entries []*raftpb.Entry, isFrozen bool) (results []any, change *wire.RaftEntryHeader, err error) {
	r := a.replica
	// A batch that grows is copied each time. A power of two lets the next one reuse the memory.
	var estimatedBytes uint
	for _, entry := range entries {
		estimatedBytes += uint(len(entry.Data)) + applyOverheadBytes
	}
	batch := r.host.config.Engine.NewIndexedBatch(1 << bits.Len(estimatedBytes))
	defer batch.Close()
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	if a.failure != nil {
		return nil, nil, a.failure
	}
	defer func() { a.failure = err }()
	results = make([]any, 0, len(entries))
	var sources []engine.Source
	for _, entry := range entries {
		header, command, err := raftlog.DecodeEntry(entry)
		if err != nil {
			return nil, nil, err
		}
		if header.GetRange() != nil {
			change = header
			break
		}
		var result any
		if command != nil && !r.LacksRows() && !isFrozen {
			batchStart := batch.Len()
			if result, err = r.stateMachine.Apply(batch, r.GetDescriptor(), command); err != nil {
				return nil, nil, fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
			}
			if attachment := r.log.GetAttachment(entry.GetIndex()); attachment.Position != 0 {
				sources = append(sources, engine.Source{Attachment: attachment, Data: entry.Data, BatchStart: batchStart, BatchEnd: batch.Len()})
			}
		}
		if results = append(results, result); batch.Len() >= maxWrittenBatchBytes {
			break
		}
	}
	if len(results) == 0 {
		return nil, change, nil
	}
	appliedIndex, encodedState := entries[len(results)-1].GetIndex(), r.stateMachine.EncodeState()
	if err := writeAppliedState(batch, r.rangeID, appliedIndex, encodedState); err != nil {
		return nil, nil, err
	}
	if err := r.host.config.Engine.ApplyDerived(batch, sources); err != nil {
		return nil, nil, err
	}
	// Another round can run before a failure has stopped the host, and truncates the log up to a.index.
	a.index, a.encodedState = appliedIndex, encodedState
	return results, change, nil
}

// skipToIndex records that the remaining entries up to index have no effect.
func (a *applier) skipToIndex(index uint64) error {
	err := a.replica.host.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
		return writeAppliedState(batch, a.replica.rangeID, index, a.encodedState)
	})
	if err == nil {
		a.index = index
	}
	return err
}

// applyChange applies a change of the descriptor if it is based on the current generation.
func (a *applier) applyChange(entry *raftpb.Entry, change *wire.RaftEntryHeader) (err error) {
	r := a.replica
	p := a.takeProposal(entry)
	var outcome error
	switch {
	case change.Range.Generation != r.GetDescriptor().Generation+1:
		outcome = ErrDescriptorChanged
		err = a.skipToIndex(entry.GetIndex())
	case change.RightRange != nil:
		err = a.applySplit(entry.GetIndex(), change.Range, change.RightRange)
	default:
		err = a.applyDescriptorChange(entry, change.Range)
	}
	if err != nil {
		outcome = ErrUnknownOutcome
	} else if r.leader != nil {
		r.lease.updateLeadership(func(next *leadership) { next.hasPendingChange = false })
	}
	if p != nil {
		r.completeProposal(p, nil, outcome)
	}
	return err
}

// takeProposal returns the proposal of the committed entry, or nil.
func (a *applier) takeProposal(entry *raftpb.Entry) *proposal {
	l := a.replica.leader
	if l == nil || len(l.appended) == 0 || l.appended[0].index != entry.GetIndex() {
		return nil
	}
	p := l.appended[0]
	l.appended[0], l.appended = nil, l.appended[1:]
	return p
}

// applyStoredCommands applies the log up to lastIndex without Raft. A change of the descriptor only freezes or unfreezes the range.
func (a *applier) applyStoredCommands(lastIndex uint64) error {
	latest := a.replica.GetDescriptor()
	for index, endIndex := a.index+1, lastIndex+1; index < endIndex; {
		entries, err := a.replica.log.Entries(index, endIndex, maxApplyBatchBytes)
		if err != nil {
			return err
		}
		results, change, err := a.writeCommands(entries, latest.IsFrozen())
		if err != nil {
			return err
		}
		if index += uint64(len(results)); change != nil {
			index++
		}
		if change.GetRange().GetGeneration() == latest.Generation+1 {
			latest = change.Range
		}
	}
	return nil
}
