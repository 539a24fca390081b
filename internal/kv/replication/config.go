package replication

import (
	"context"
	"log/slog"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

// Config holds the dependencies of a Host.
type Config struct {
	NodeID uint64
	Engine *engine.Engine
	Client *rpc.Client
	// Server receives the handlers of the host.
	Server *rpc.Server
	Clock  clock.Clock
	// WallClock, if not nil, is the one that the host keeps in agreement with the peers. It must read Clock.
	WallClock *liveness.WallClock
	Logger    *slog.Logger
	// RequiresAllPeers keeps the replicas stopped until every node that shares a
	// range has confirmed the write counter, not only the reachable ones, and keeps
	// each log floor until it is reached. It suits a data directory that is known to be a copy.
	RequiresAllPeers bool
	// HasLeftBeforeCopy, if not nil, exempts from RequiresAllPeers a node that cannot have seen a later write. It must not block.
	HasLeftBeforeCopy func(nodeID uint64) bool
	// FindRoute, if not nil, returns what the node has heard of the range of group, or nil. It must not block.
	FindRoute func(group uint64) *wire.Route
	// ResolveAddress must not block.
	ResolveAddress func(nodeID uint64) (string, bool)
	// IsDrained, if not nil, reports whether the node must give up its leadership. It must not block.
	IsDrained func() bool
	// MoveOldRecords, if not nil, is the other owner of attachments in the engine. It
	// moves its old ones before limit to the end of the log, and returns the position of the oldest that it keeps.
	MoveOldRecords func(ctx context.Context, limit wal.Position) (wal.Position, error)
	// IsFull reports whether the disk has only its reserve.
	IsFull func() bool
	// CheckSpace returns an error if the disk cannot take length bytes from another replica.
	CheckSpace  func(length int) error
	RowObserver RowObserver
	// NewStateMachine is called once for each replica, before its first Load.
	NewStateMachine func(*Replica) StateMachine
	// OnRouteChange, if not nil, is called when the descriptor, the term or the
	// leader of a local replica changes. It must not block.
	OnRouteChange func(*wire.Route)
	// OnFailure, if not nil, is called at most once, when the host stops itself:
	// with ErrStaleDisk, or with an error of the engine or of a state machine. It
	// must not block. The owner must still call Close, from another goroutine.
	OnFailure func(error)
}

// StateMachine is the replicated state of one range: its rows in
// storage.GroupTables, and a small encoded state. Every method runs under the
// replica's write lock, which is held from the first Apply of a batch until that
// batch is committed. An error stops the host.
type StateMachine interface {
	// Load is called after a start, a snapshot, a merge and a split (on both halves), once
	// the engine holds the rows. state is nil for a new range.
	Load(descriptor *wire.RangeDescriptor, state []byte) error
	// Apply must be deterministic. batch is indexed. command must not be modified.
	Apply(batch *engine.Batch, descriptor *wire.RangeDescriptor, command []byte) (result any, err error)
	// EncodeState returns a new slice, which is stored with the applied index and carried in snapshots.
	EncodeState() []byte
	// EncodeSplitState returns the state with which both halves of a split begin.
	EncodeSplitState() []byte
	// PrepareSplit may add rows of right, the right half of a split, to batch.
	PrepareSplit(batch *engine.Batch, right *wire.RangeDescriptor) error
	// CheckMerge returns an error if a merge should not begin now. It runs under the read lock.
	CheckMerge() error
	// PrepareMerge returns the state with which the successor of this range and of right begins, and may change
	// their rows in batch. It must be deterministic. It runs once both replicas have stopped, without their locks.
	PrepareMerge(batch *engine.Batch, right StateMachine) ([]byte, error)
}

// RowObserver is told when rows enter or leave the node other than by a command,
// so that it can keep records of its own in step with them. An error stops the host.
type RowObserver interface {
	// ObserveDeletion precedes the deletion of the rows of descriptor in batch. A snapshot may bring them back.
	ObserveDeletion(batch *engine.Batch, descriptor *wire.RangeDescriptor) error
	// ObserveInstalledRow receives each row that batch takes from a snapshot of descriptor.
	ObserveInstalledRow(batch *engine.Batch, descriptor *wire.RangeDescriptor, key, value []byte) error
	// ObserveLoss is called during Open for the keys of a lost table, with the node's ranges in group order.
	ObserveLoss(lost engine.Span, descriptors []*wire.RangeDescriptor) error
	// PrepareRecovery may rewrite the rows of descriptor, from which Host.Recover is about to make new ranges.
	PrepareRecovery(descriptor *wire.RangeDescriptor, lacksRows bool) error
}
