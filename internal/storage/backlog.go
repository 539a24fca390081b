package storage

import "context"

// WaitForFlushes returns once at most one full memtable awaits its flush.
//
// At three, the engine stops every write, and with it every range of the node.
// A background writer that is faster than the flushes calls this before each
// batch, which leaves the remaining memtables to the Raft logs.
func (e *Engine) WaitForFlushes(ctx context.Context) error {
	for {
		flushEnded := *e.flushEnded.Load()
		if e.Metrics().MemTable.Size <= 2*e.options.MemTableSize {
			return nil
		}
		select {
		case <-flushEnded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (e *Engine) notifyFlushEnd() {
	if previous := e.flushEnded.Swap(new(make(chan struct{}))); previous != nil {
		close(*previous)
	}
}
