package kvserver

import (
	"sync"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// runningRequests keeps a range's floor from expiring the commits that its leader is still working on.
// Under overload, one can wait for longer than wire.OutcomeRetention. A lower floor only retains outcomes for longer.
type runningRequests struct {
	mutex sync.Mutex
	// countByTimestamp counts the handlers by the timestamp of their request's ID. A handler that
	// ends without an outcome leaves its entry until the next collection, because its client may repeat the request.
	countByTimestamp map[int64]int
}

func (r *runningRequests) beginRequest(id *wire.RequestID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.countByTimestamp == nil {
		r.countByTimestamp = map[int64]int{}
	}
	r.countByTimestamp[id.GetTimestamp()]++
}

func (r *runningRequests) endRequest(id *wire.RequestID, hasOutcome bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	timestamp := id.GetTimestamp()
	if r.countByTimestamp[timestamp]--; r.countByTimestamp[timestamp] == 0 && (hasOutcome || len(r.countByTimestamp) > maxInterruptedRequestCount) {
		delete(r.countByTimestamp, timestamp)
	}
}

// hasRequestBefore reports whether a handler is running whose request has an ID below timestamp.
func (r *runningRequests) hasRequestBefore(timestamp int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for requestTimestamp, count := range r.countByTimestamp {
		if count > 0 && requestTimestamp != 0 && requestTimestamp < timestamp {
			return true
		}
	}
	return false
}

// maxInterruptedRequestCount bounds the memory of a replica that runs no collection.
const maxInterruptedRequestCount = 1024

// limitFloor returns the highest floor, up to candidate, that expires no request that currentFloor admits.
func (r *runningRequests) limitFloor(currentFloor, candidate int64) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for timestamp, count := range r.countByTimestamp {
		if timestamp >= max(currentFloor, 1) { // An idempotent request has no ID.
			candidate = min(candidate, timestamp)
		}
		if count == 0 {
			delete(r.countByTimestamp, timestamp)
		}
	}
	return candidate
}
