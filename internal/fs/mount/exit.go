package mount

// This file ends a mount, and connects the guard process that does so for a killed one.

import (
	"os"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/pageguard"
	"github.com/nereidfs/nereid/internal/fs/mount/readgate"
	"github.com/nereidfs/nereid/internal/fs/mount/syncbarrier"
	"github.com/nereidfs/nereid/internal/fs/mount/transfer"
)

// guardFiles are the files that a mount shares with its guard. The last ones can be absent.
type guardFiles struct{ gate, pages, longWrites, handover, syncBarrier []*os.File }

// splitGuardFiles takes the files of startGuard.
func splitGuardFiles(files []*os.File) guardFiles {
	takeFiles := func(count int) (taken []*os.File) {
		count = min(count, len(files))
		taken, files = files[:count], files[count:]
		return taken
	}
	return guardFiles{takeFiles(readgate.GuardFileCount), takeFiles(pageguard.FileCount), takeFiles(1), takeFiles(fusedev.HandoverFileCount), takeFiles(1)}
}

// RunGuardIfRequested returns at once, unless this process is the guard that a mount has started. It then never returns.
func RunGuardIfRequested() {
	fusedev.RunGuardIfRequested(fusedev.GuardTasks{
		WatchMount: func(devices []fusedev.Device, sharedFiles []*os.File) {
			files := splitGuardFiles(sharedFiles)
			go readgate.RunWatchdog(files.gate)
			pageguard.RunWatchdog(devices, files.pages, files.handover)
		},
		DisableCaches: func(devices []fusedev.Device, sharedFiles []*os.File) {
			pageguard.DisableCaches(devices, splitGuardFiles(sharedFiles).pages)
		},
		ListFinishers: func(sharedFiles []*os.File) []fusedev.CallFinisher {
			files := splitGuardFiles(sharedFiles)
			finishers := []fusedev.CallFinisher{transfer.NewFinisher(files.longWrites[0])}
			for _, file := range files.syncBarrier {
				finishers = append(finishers, syncbarrier.NewFinisher(file))
			}
			return finishers
		},
		ProtectCaches: func(sharedFiles []*os.File) { readgate.DenyReads(splitGuardFiles(sharedFiles).gate) },
	})
}

func (s *server) startGuard(onStart func(processID int)) (*fusedev.Guard, error) {
	longWrites, err := s.transfers.CreateGuardFile()
	if err != nil {
		return nil, err
	}
	files := append(slices.Concat(s.gate.GetGuardFiles(), s.guardedPages.GetFiles()), longWrites)
	if s.mappings != nil {
		files = append(files, s.mappings.GetConnection().GetHandoverFiles()...)
	}
	if s.syncBarrier != nil {
		files = append(files, s.syncBarrier.GetGuardFile())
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
		s.protectRemainingCaches()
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
		s.protectRemainingCaches()
	})
}

// protectRemainingCaches keeps programs from the pages and sizes of the main inodes if nothing can change those, as after umount -f.
func (s *server) protectRemainingCaches() {
	devices, closeDevices := fusedev.DuplicateDevices([]*fusedev.Connection{s.connection})
	defer closeDevices()
	if !devices[0].AcceptsNotifications() && s.guardedPages.HasMainInodes() {
		s.gate.CloseForever()
	}
}
