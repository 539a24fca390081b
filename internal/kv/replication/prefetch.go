package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// minPrefetchedEntryCount entries take longer to apply than other threads take to wake.
const minPrefetchedEntryCount = 16

// Prefetcher is a StateMachine that can do a part of its applies in parallel, and without blocking reads.
type Prefetcher interface {
	// PrefetchCommands runs under the replica's read lock, before the Apply of commands. It must not change their results.
	PrefetchCommands(descriptor *wire.RangeDescriptor, commands [][]byte)
}

// prefetchEntries leaves every error to the apply.
func (a *applier) prefetchEntries(entries []*raftpb.Entry) {
	prefetcher, isPrefetcher := a.replica.stateMachine.(Prefetcher)
	if !isPrefetcher || len(entries) < minPrefetchedEntryCount {
		return
	}
	commands := make([][]byte, 0, len(entries))
	for _, entry := range entries {
		if _, command, err := raftlog.DecodeEntry(entry); err == nil && len(command) > 0 {
			commands = append(commands, command)
		}
	}
	_ = a.replica.View(func(descriptor *wire.RangeDescriptor) error {
		prefetcher.PrefetchCommands(descriptor, commands)
		return nil
	})
}
