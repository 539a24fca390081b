package mapping

import "sync"

// CommitLastStores precedes the end of the mount. Each store is then committed, or recorded as lost, or has failed with its fault.
// In an outage, it returns after the timeout of one request.
func (s *Server) CommitLastStores() {
	if s == nil || !s.tasks.BeginTask() {
		return
	}
	defer s.tasks.EndTask()
	s.isEnding.Store(true)
	ctx, cancel := s.config.NewContext(maxRequestLength)
	defer cancel()
	var workers sync.WaitGroup
	for _, file := range s.listWatchedFiles() {
		workers.Go(func() {
			if file.mayHaveStores.Load() {
				_ = file.flushWithoutCaller(ctx) // The drop writes back what remains, one page at a time.
				defer holdCount(&file.runningExpiryCount)()
				file.dropAllPages()
			}
			if err := file.waitForWritebacks(ctx); err != nil {
				s.config.Logger.Error("the mount ends before the stores to a mapping have been committed", "inode", file.inode, "error", err)
			}
		})
	}
	workers.Wait()
}
