package mount

// This file ends a mount, and connects the guard process that does so for a killed one.

import (
	"os"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/pageguard"
	"github.com/nereidfs/nereid/internal/fs/mount/readgate"
)

// RunGuardIfRequested returns at once, unless this process is the guard that a mount has started. It then never returns.
func RunGuardIfRequested() {
	fusedev.RunGuardIfRequested(fusedev.GuardTasks{
		WatchMount: func(devices []fusedev.Device, files []*os.File) {
			go readgate.RunWatchdog(files[:readgate.GuardFileCount])
			pageguard.RunWatchdog(devices, files[readgate.GuardFileCount:], files[readgate.GuardFileCount+pageguard.FileCount:])
		},
		DisableCaches: func(devices []fusedev.Device, files []*os.File) {
			pageguard.DisableCaches(devices, files[readgate.GuardFileCount:])
		},
	})
}

func (s *server) startGuard(onStart func(processID int)) (*fusedev.Guard, error) {
	files := slices.Concat(s.gate.GetGuardFiles(), s.guardedPages.GetFiles())
	if s.mappings != nil {
		files = append(files, s.mappings.GetConnection().GetHandoverFiles()...)
	}
	return fusedev.StartGuard(s.listConnections(), files, onStart)
}

// listConnections returns the connections in the order of pageguard.Role.
func (s *server) listConnections() []*fusedev.Connection {
	if s.mappings == nil {
		return []*fusedev.Connection{s.connection}
	}
	return []*fusedev.Connection{s.connection, s.mappings.GetConnection()}
}

// endService commits the stores to mappings, ends the requests, and leaves nothing in the kernel that can become stale.
// It precedes the end of the subscriptions, and if possible the end of the connection, after which new kernels refuse notifications.
func (s *server) endService() {
	s.endOnce.Do(func() {
		s.gate.StopAdmissions()
		ctx, cancel := s.withRequestTimeout(s.ctx, 0)
		defer cancel()
		s.transfers.FinishLongWrites(ctx)
		s.mappings.CommitLastStores()
		s.syncBarrier.Close()
		for _, connection := range s.listConnections() {
			connection.RefuseRequests()
		}
		s.cancel()
		// The invalidations can outlast the timeout, and then the descriptors of the connections.
		devices, closeDevices := fusedev.DuplicateDevices(s.listConnections())
		disabled := make(chan struct{})
		go func() {
			defer close(disabled)
			defer closeDevices()
			pageguard.DisableCaches(devices, s.guardedPages.GetFiles())
		}()
		select {
		case <-disabled:
		case <-time.After(fusedev.DisableCachesTimeout):
			s.logger.Warn("the mount ends before the kernel has dropped all pages", "timeout", fusedev.DisableCachesTimeout)
		}
	})
}
