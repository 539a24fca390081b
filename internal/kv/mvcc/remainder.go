package mvcc

import "github.com/nereidfs/nereid/internal/net/wire"

// The cost of a Writer depends only on the stored rows and the operations, so it is equal on all replicas.
const (
	// RowCost is what each written row adds to the cost, beyond its bytes.
	RowCost = 1 << 10
	// visitCost is the cost of a row that a scan only reads.
	visitCost = RowCost / 8
)

// Remainder is the part of a transaction in one group that a Writer has left.
// Until Writer.Resume has run it, nothing else may read or write the keys of Operations.
type Remainder struct {
	Group      uint64
	Operations []*wire.Operation
	Progress   *wire.Continuation
}

// GetRemainders returns what Mutate or Resume has left, with at most one element for each group.
func (w *Writer) GetRemainders() []*Remainder {
	return w.remainders
}

// Resume is Mutate for the operations and the progress of a Remainder. It sets Timestamp to the timestamp of their transaction.
func (w *Writer) Resume(operations []*wire.Operation, progress *wire.Continuation) (returnedValues []*wire.Value) {
	w.Timestamp, w.releaseCount = progress.Timestamp, progress.ReleaseCount
	if !progress.IsStarted {
		progress = nil
	}
	return w.runOperations(operations, progress)
}

// IsSpanMutation reports whether operation can change other keys than its own, and so any number of them.
func IsSpanMutation(operation *wire.Operation) bool {
	return operation.GetWriteExtent() != nil || operation.GetClipExtents() != nil || operation.GetClearMarks() != nil
}

func (w *Writer) isAtCostLimit() bool {
	return w.CostLimit != 0 && w.cost >= w.CostLimit
}

// deferOperation adds operation to the Remainder of its group. progress is nil unless the operation has started.
func (w *Writer) deferOperation(operation *wire.Operation, progress *wire.Continuation) {
	remainder := w.remaindersByGroup[operation.Group]
	if remainder == nil {
		if progress == nil {
			progress = &wire.Continuation{}
		} else {
			progress.IsStarted = true
		}
		progress.Timestamp, progress.ReleaseCount = w.Timestamp, w.releaseCount
		remainder = &Remainder{Group: operation.Group, Progress: progress}
		if w.remaindersByGroup == nil {
			w.remaindersByGroup = map[uint64]*Remainder{}
		}
		w.remainders, w.remaindersByGroup[operation.Group] = append(w.remainders, remainder), remainder
	}
	remainder.Operations = append(remainder.Operations, operation)
}
