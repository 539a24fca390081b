package chunkclient

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/flowcontrol"
)

var (
	// ErrNotCoded reports a payload that must be stored in another range. Its key may exist in the attempted one.
	ErrNotCoded = errors.New("payload cannot be erasure-coded now")
	// ErrBytesDamaged accompanies the kvclient.ErrUnavailable of a ReadBytes call if the leader has
	// the key of a payload, and a majority of the voters responded without restoring it.
	ErrBytesDamaged = errors.New("bytes are damaged")
	// ErrSourcesUnreachable accompanies ErrBytesDamaged if a node that may return, member or not, did not respond.
	ErrSourcesUnreachable = errors.New("nodes that may store them intact do not respond")
)

// Client transfers payloads. It is safe for concurrent use, and ends with its kvclient.Client.
type Client struct {
	kv        *kvclient.Client
	router    kvclient.Router
	startTime time.Time
	progress  clock.TransferProgress
	writeState
	readState
}

// writeState is what a Client remembers between its writes.
type writeState struct {
	credits      *flowcontrol.Sender
	isBackground bool
	// overdueBytes limits the payloads that are committed but still on their way to a follower.
	overdueBytes *semaphore.Weighted
	// overdueCheckpointBytes replaces overdueBytes for the payloads of checkpoints.
	overdueCheckpointBytes *semaphore.Weighted
	// failingNodes get no coded write.
	failingNodes faultTable
	// outlierTimes maps a node ID to the time.Time at which it was last found to be an outlier.
	outlierTimes sync.Map
	// fullTimes maps a node ID to the time.Time at which it last refused a part for lack of space.
	fullTimes  sync.Map
	hedges     hedgeBudget
	leaderless leaderlessRanges
	// nextCheckTime is relative to Client.startTime.
	nextCheckTime atomic.Int64
}

// readState is what a Client remembers between its reads.
type readState struct {
	// nodeProgress maps a node ID to its *clock.TransferProgress.
	nodeProgress sync.Map
	// lateNodes are the last choice for a fragment.
	lateNodes faultTable
	// decodeDebt is about the number of reads that must pass before a late one may decode early.
	decodeDebt atomic.Int64
	layouts    *layoutCache

	batchMutex sync.Mutex
	// openBatches holds the batches that further reads may join.
	openBatches map[fragmentBatchKey]*fragmentBatch
}

// New returns a client that uses the routes and connections of kv.
func New(kv *kvclient.Client) *Client {
	router := kvclient.NewRouter(kv)
	return &Client{
		kv: kv, router: router, startTime: time.Now(),
		writeState: writeState{
			credits:      flowcontrol.NewSender(router.RPC, router.Pressures),
			overdueBytes: semaphore.NewWeighted(maxOverdueBytes), overdueCheckpointBytes: semaphore.NewWeighted(maxOverdueCheckpointBytes),
		},
		readState: readState{layouts: newLayoutCache(), openBatches: map[fragmentBatchKey]*fragmentBatch{}},
	}
}

// NewBackgroundClient is New for a client whose writes yield to the writes of others.
func NewBackgroundClient(kv *kvclient.Client) *Client {
	c := New(kv)
	c.isBackground = true
	return c
}
