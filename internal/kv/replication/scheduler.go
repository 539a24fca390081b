package replication

import (
	"context"
	"runtime"
	"sync"
)

const (
	// minWorkerCount keeps a small machine responsive while some workers wait for the disk.
	minWorkerCount       = 8
	maxInboxMessageCount = 4096
)

// scheduler runs the replicas that have work, in arrival order, on a fixed set of workers.
type scheduler struct {
	mutex   sync.Mutex
	hasWork sync.Cond
	// queue holds each replica at most once.
	queue     []*Replica
	isStopped bool
}

func newScheduler() *scheduler {
	s := &scheduler{}
	s.hasWork.L = &s.mutex
	return s
}

// run returns when ctx has ended and the workers have stopped.
func (s *scheduler) run(ctx context.Context) {
	var workers sync.WaitGroup
	for range max(runtime.GOMAXPROCS(0), minWorkerCount) {
		workers.Go(func() {
			for replica := s.dequeue(nil); replica != nil; replica = s.dequeue(replica) {
				replica.process()
			}
		})
	}
	<-ctx.Done()
	s.mutex.Lock()
	s.isStopped = true
	s.mutex.Unlock()
	s.hasWork.Broadcast()
	workers.Wait()
}

func (s *scheduler) enqueue(replica *Replica) {
	s.mutex.Lock()
	s.queue = append(s.queue, replica)
	s.mutex.Unlock()
	s.hasWork.Signal()
}

// dequeue waits for a replica, and returns nil after a stop. processed, if it
// has received more work, joins the queue without waking another worker.
func (s *scheduler) dequeue(processed *Replica) *Replica {
	hasMoreWork := processed != nil && processed.mailbox.finishRound()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hasMoreWork {
		s.queue = append(s.queue, processed)
	}
	for len(s.queue) == 0 && !s.isStopped {
		s.hasWork.Wait()
	}
	if s.isStopped {
		return nil
	}
	replica := s.queue[0]
	s.queue[0], s.queue = nil, s.queue[1:]
	return replica
}
