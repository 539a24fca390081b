package credit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const (
	partBytes    = 1 << 20
	tickInterval = 10 * time.Millisecond
)

// node stores the granted parts in order at a fixed rate. Each sender replaces a stored request with a new one.
type node struct {
	*Scheduler
	now            time.Time
	bytesPerSecond int64
	nodeDelay      time.Duration
	lastSequence   uint64
	transfers      []ID
	receivedBytes  int64
	// Senders in isUnresponsive never send their bytes.
	isUnresponsive   map[uint64]bool
	storedCounts     map[uint64]int
	maxUnstoredBytes int64
}

func newNode(bytesPerSecond int64) *node {
	return &node{Scheduler: NewScheduler(), now: time.Unix(1, 0), bytesPerSecond: bytesPerSecond, isUnresponsive: map[uint64]bool{}, storedCounts: map[uint64]int{}}
}

func (n *node) addRequests(senderID uint64, class Class, requestCount int) {
	for range requestCount {
		n.lastSequence++
		n.AddRequest(Request{ID: ID{senderID, n.lastSequence}, ByteCount: partBytes, Class: class}, n.now)
	}
}

func (n *node) startTransfers() {
	for _, id := range n.GrantCredits(n.now) {
		if !n.isUnresponsive[id.SenderID] {
			n.transfers = append(n.transfers, id)
		}
	}
	n.maxUnstoredBytes = max(n.maxUnstoredBytes, int64(len(n.transfers))*partBytes)
}

func (n *node) advanceTime(duration time.Duration) {
	for range duration / tickInterval {
		n.startTransfers()
		n.now = n.now.Add(tickInterval)
		n.receivedBytes = min(n.receivedBytes+n.bytesPerSecond/int64(time.Second/tickInterval), int64(len(n.transfers))*partBytes)
		for ; n.receivedBytes >= partBytes; n.receivedBytes -= partBytes {
			stored := n.entries[n.transfers[0]].Request
			n.transfers = n.transfers[1:]
			n.CompleteRequest(stored.ID, n.now)
			n.storedCounts[stored.ID.SenderID]++
			n.addRequests(stored.ID.SenderID, stored.Class, 1)
			n.startTransfers()
		}
		n.Tick(n.nodeDelay, n.now)
	}
}

func TestUnstoredBytesAreBoundedForAnyNumberOfSenders(t *testing.T) {
	for _, bytesPerSecond := range []int64{1 << 20, 8 << 20, 200 << 20, 2000 << 20} {
		for _, senderCount := range []uint64{16, 500} {
			t.Run(fmt.Sprintf("%d senders at %d MiB per second", senderCount, bytesPerSecond>>20), func(t *testing.T) {
				n := newNode(bytesPerSecond)
				for senderID := range senderCount {
					n.addRequests(senderID, Foreground, 8)
				}
				n.advanceTime(20 * time.Second)
				expectedWindowBytes := min(max(bytesPerSecond/10, MinWindowBytes), MaxWindowBytes)
				assert.InEpsilon(t, expectedWindowBytes, n.window.byteCount, 0.5)
				assert.LessOrEqual(t, n.maxUnstoredBytes, max(3*initialWindowBytes, 2*expectedWindowBytes))
				assert.InEpsilon(t, 20*bytesPerSecond/partBytes, n.GetDeliveryCount(), 0.06, "the link stays busy")
			})
		}
	}
}

func TestWindowShrinksWhileTheNodeIsDelayed(t *testing.T) {
	n := newNode(2000 << 20)
	n.addRequests(1, Foreground, 200)
	for _, step := range []struct {
		nodeDelay           time.Duration
		expectedWindowBytes int64
	}{{0, MaxWindowBytes}, {2 * TargetDelay, MinWindowBytes}, {0, MaxWindowBytes}} {
		n.nodeDelay = step.nodeDelay
		n.advanceTime(time.Second)
		assert.Equal(t, step.expectedWindowBytes, n.window.byteCount)
	}
}

func TestSendersGetEqualSharesWhateverTheirQueues(t *testing.T) {
	n := newNode(8 << 20)
	n.addRequests(1, Foreground, 100)
	n.addRequests(2, Foreground, 8)
	n.advanceTime(time.Minute)
	assert.InDelta(t, n.storedCounts[1], n.storedCounts[2], 2)
}

func TestSmallRequestPassesTheLargeOnesOfOthers(t *testing.T) {
	n := newNode(8 << 20)
	for senderID := range uint64(100) {
		n.addRequests(senderID, Foreground, 4)
	}
	n.advanceTime(20 * time.Second)
	small := Request{ID: ID{SenderID: 100}, ByteCount: 4096}
	n.AddRequest(small, n.now)
	n.CompleteRequest(n.transfers[0], n.now)
	assert.Contains(t, n.GrantCredits(n.now), small.ID)
}

func TestRequestsOfOneSenderAreOrderedByRankAndSequence(t *testing.T) {
	s, now := NewScheduler(), time.Unix(1, 0)
	for _, request := range []Request{{ID: ID{1, 1}, Rank: 2}, {ID: ID{1, 3}, Rank: 1}, {ID: ID{1, 2}, Rank: 1}} {
		s.AddRequest(request, now)
	}
	assert.Equal(t, []ID{{1, 2}, {1, 3}, {1, 1}}, s.GrantCredits(now))
}

func TestBackgroundYieldsButNeverStops(t *testing.T) {
	for _, bytesPerSecond := range []int64{8 << 20, 400 << 20} {
		for class, expectedShares := range map[Class][2]float64{Background: {0.05, 0.25}, Urgent: {0.4, 0.6}} {
			n := newNode(bytesPerSecond)
			n.addRequests(0, class, 100)
			n.advanceTime(5 * time.Second)
			assert.InEpsilon(t, 5*bytesPerSecond/partBytes, n.storedCounts[0], 0.1, "an idle node gives it the whole link")
			for senderID := range uint64(100) {
				n.addRequests(senderID+1, Foreground, 4)
			}
			clear(n.storedCounts)
			n.advanceTime(30 * time.Second)
			share := float64(n.storedCounts[0]) / float64(30*bytesPerSecond/partBytes)
			assert.True(t, expectedShares[0] < share && share < expectedShares[1], "class %d has the share %.2f", class, share)
		}
	}
}

func TestUnresponsiveSenderDelaysOthersForOneLifetime(t *testing.T) {
	n := newNode(100 << 20)
	n.isUnresponsive[1] = true
	n.addRequests(1, Foreground, 48)
	n.advanceTime(tickInterval)
	n.addRequests(2, Foreground, 48)
	n.advanceTime(MinLifetime + 10*time.Second)
	assert.InEpsilon(t, 1000, n.storedCounts[2], 0.01)
}

func TestAllowancesAreBoundedAndEndWhileClientsQueue(t *testing.T) {
	n := newNode(8 << 20)
	var totalBytes int64
	for senderID := range uint64(2000) {
		totalBytes += n.RenewAllowance(senderID, partBytes, n.now)
	}
	assert.InEpsilon(t, 2*initialWindowBytes, totalBytes, 0.01)
	assert.LessOrEqual(t, totalBytes, int64(2*initialWindowBytes))
	n.advanceTime(AllowanceLifetime)
	assert.EqualValues(t, partBytes, n.RenewAllowance(1, partBytes, n.now))
	n.addRequests(2, Foreground, 32)
	n.advanceTime(2 * TargetDelay)
	assert.Zero(t, n.RenewAllowance(1, partBytes, n.now))
}

func TestAnyOrderOfCallsLeaksNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, now := NewScheduler(), time.Unix(1, 0)
		drawID := func(t *rapid.T) ID {
			return ID{rapid.Uint64Max(2).Draw(t, "sender"), rapid.Uint64Max(5).Draw(t, "sequence")}
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				s.AddRequest(Request{ID: drawID(t), ByteCount: rapid.Int64Range(0, 4*partBytes).Draw(t, "bytes"), Class: Class(rapid.IntRange(0, 2).Draw(t, "class"))}, now)
			},
			"complete": func(t *rapid.T) { s.CompleteRequest(drawID(t), now) },
			"cancel":   func(t *rapid.T) { s.CancelRequest(drawID(t)) },
			"renew":    func(t *rapid.T) { s.RenewAllowance(drawID(t).SenderID, rapid.Int64().Draw(t, "demand"), now) },
			"tick":     func(*rapid.T) { now = now.Add(MinLifetime); s.Tick(0, now) },
			"":         func(*rapid.T) { s.GrantCredits(now) },
		})
		for range 2*len(s.entries) + 1 {
			now = now.Add(maxLifetime)
			s.Tick(0, now)
			s.GrantCredits(now)
		}
		require.Equal(t, Statistics{WindowBytes: s.window.byteCount, AverageDeliveryTime: s.window.averageDeliveryTime}, s.GetStatistics(now))
		for _, queue := range s.queues {
			require.Empty(t, queue.flows)
		}
	})
}
