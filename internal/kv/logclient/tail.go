package logclient

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// tailSearch collects the replies for one log.
type tailSearch struct {
	log *wire.LogDescriptor
	// tails holds the latest tail of each intact node that has answered.
	tails map[uint64]*wire.LogRecord
	// doubtfulNodeIDs are the nodes that are not intact, and so may report too few records.
	doubtfulNodeIDs map[uint64]bool
	// required is the higher of the first two tails. Every earlier quorum includes one of their nodes.
	required *wire.LogRecord
	isDone   bool
	result   *wire.LogRecord
}

func (s *tailSearch) observeReply(nodeID uint64, reply *wire.LogReply) {
	switch {
	case s.isDone || reply.Status == wire.LogReply_UNKNOWN:
	case reply.Status == wire.LogReply_CLOSED:
		s.isDone = true
	case reply.Integrity != wire.LogIntegrity_INTACT:
		s.doubtfulNodeIDs[nodeID] = true
		s.isDone = len(s.doubtfulNodeIDs) > wire.LogNodeCount-wire.LogQuorum
	default:
		s.tails[nodeID] = cmp.Or(reply.Tail, &wire.LogRecord{})
		s.chooseResult()
	}
}

// chooseResult takes the second highest tail, which two nodes have, once no quorum can have had a higher one.
func (s *tailSearch) chooseResult() {
	if len(s.tails) < wire.LogQuorum {
		return
	}
	// Of two tails with one sequence, the one with a timestamp is the whole header.
	descending := slices.SortedFunc(maps.Values(s.tails), func(a, b *wire.LogRecord) int {
		return cmp.Or(cmp.Compare(b.Sequence, a.Sequence), cmp.Compare(b.Timestamp, a.Timestamp))
	})
	s.required = cmp.Or(s.required, descending[0])
	if sequence := descending[wire.LogQuorum-1].Sequence; sequence >= s.required.Sequence || len(descending) == wire.LogNodeCount {
		s.isDone, s.result = true, descending[slices.IndexFunc(descending, func(tail *wire.LogRecord) bool { return tail.Sequence == sequence })]
	}
}

// ReadLogTails returns for each log the header of a record that a quorum has synced, and that is at least as
// new as any that a quorum had synced before the call. Its sequence is 0 if there is none, and its timestamp
// is 0 if the nodes know only that a checkpoint covers it. It is nil if the log is closed, if too few of
// its nodes are intact, or if ctx has ended. Each node gets one request for all logs, and more only
// while two nodes differ and the third does not answer.
func (c *Client) ReadLogTails(ctx context.Context, logs []*wire.LogDescriptor) []*wire.LogRecord {
	ctx, cancel := context.WithTimeout(ctx, c.kv.GetTimeout())
	defer cancel()
	searches, searchesByNode := make([]*tailSearch, len(logs)), map[uint64][]*tailSearch{}
	for index, log := range logs {
		searches[index] = &tailSearch{log: log, tails: map[uint64]*wire.LogRecord{}, doubtfulNodeIDs: map[uint64]bool{}}
		for _, nodeID := range log.NodeIds {
			searchesByNode[nodeID] = append(searchesByNode[nodeID], searches[index])
		}
	}
	var mutex sync.Mutex
	var pollers sync.WaitGroup
	for nodeID, pending := range searchesByNode {
		pollers.Go(func() {
			for attemptCount := 0; ; attemptCount++ {
				request := &wire.ReadLogsRequest{NodeId: nodeID}
				for _, search := range pending {
					request.Logs = append(request.Logs, search.log)
				}
				replies, _ := c.readLogs(ctx, MethodReadLogTails, request) // A failed call has no replies, and is repeated.
				mutex.Lock()
				for index, reply := range replies {
					pending[index].observeReply(nodeID, reply)
				}
				pending = slices.DeleteFunc(pending, func(search *tailSearch) bool { return search.isDone })
				if !slices.ContainsFunc(searches, func(search *tailSearch) bool { return !search.isDone }) {
					cancel()
				}
				mutex.Unlock()
				if len(pending) == 0 || !clock.Sleep(ctx, retryBackoff.GetDelay(attemptCount)) {
					return
				}
			}
		})
	}
	pollers.Wait()
	tails := make([]*wire.LogRecord, len(logs))
	for index, search := range searches {
		tails[index] = search.result
	}
	return tails
}
