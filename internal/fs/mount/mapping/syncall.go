package mapping

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// SyncAllStores returns once the earlier stores to all files are durable and visible, or counted by CountFailures.
func (s *Server) SyncAllStores(ctx context.Context) error {
	var workers errgroup.Group
	workers.SetLimit(maxPublishingCount)
	for _, file := range s.listWatchedFiles() {
		if file.mayHaveStores.Load() {
			workers.Go(func() error { return file.CommitStores(ctx) })
		}
	}
	return workers.Wait()
}

// CountFailures returns the number of failed writebacks so far.
func (s *Server) CountFailures() uint64 { return s.failureCount.Load() }
