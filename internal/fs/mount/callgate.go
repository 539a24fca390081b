package mount

// An asynchronous request can be taken for a part of the synchronous call in which its thread is blocked. Its own reply
// does not hold that call, which could return while the request reads its arguments or uses its buffer. So each such use
// excludes the replies that can end a call of the thread. See journal/bugs/t95-call-returns-during-inspection.md.

import (
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// callGates orders the uses and the replies of each thread. Those of one kind overlap.
type callGates struct {
	mutex sync.Mutex
	// sections holds those that have not ended, by thread ID. Its slices are never changed in place.
	sections map[uint32][]*gateSection
}

type gateSection struct {
	isReply bool
	ended   chan struct{}
}

// beginSection waits for the earlier sections of the other kind. endSection is idempotent.
func (g *callGates) beginSection(threadID uint32, isReply bool) (endSection func()) {
	if threadID == 0 {
		return func() {}
	}
	section := &gateSection{isReply, make(chan struct{})}
	g.mutex.Lock()
	if g.sections == nil {
		g.sections = map[uint32][]*gateSection{}
	}
	earlierSections := g.sections[threadID]
	g.sections[threadID] = append(slices.Clip(earlierSections), section)
	g.mutex.Unlock()
	for _, earlier := range earlierSections {
		if earlier.isReply != isReply {
			<-earlier.ended
		}
	}
	return sync.OnceFunc(func() {
		close(section.ended)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		sections := g.sections[threadID]
		index := slices.Index(sections, section)
		if g.sections[threadID] = slices.Concat(sections[:index], sections[index+1:]); len(sections) == 1 {
			delete(g.sections, threadID)
		}
	})
}

// beginCallUse keeps each read and write call of threadID on this mount from returning until endUse is called.
func (s *server) beginCallUse(threadID uint32) (endUse func()) {
	return s.splitCalls.gates.beginSection(threadID, false)
}

// waitForCallUses is the last step of a request that may be part of a synchronous call. Its own use must have ended.
func (s *server) waitForCallUses(header *fuse.InHeader) {
	// The thread shows its call until the write of the reply wakes it.
	s.connection.replyCallbacks.Store(header.Unique, s.splitCalls.gates.beginSection(header.Pid, true))
}
