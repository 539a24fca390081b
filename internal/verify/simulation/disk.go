package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
)

// slowFS makes each sync take virtual time, during which a crash loses the writes that it covers.
type slowFS struct {
	vfs.FS
	waitForDisk func()
	// getFullUsage returns nil unless the disk is to report that it is full.
	getFullUsage func() *vfs.DiskUsage
}

type slowFile struct {
	vfs.File
	waitForDisk func()
}

func (s slowFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return slowFile{file, s.waitForDisk}, nil
}

func (s slowFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return s.wrapFile(s.FS.Create(name, category))
}

func (s slowFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return s.wrapFile(s.FS.OpenReadWrite(name, category, options...))
}

func (s slowFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return s.wrapFile(s.FS.ReuseForWrite(oldName, newName, category))
}

func (s slowFS) OpenDir(name string) (vfs.File, error) { return s.wrapFile(s.FS.OpenDir(name)) }

func (s slowFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if usage := s.getFullUsage(); usage != nil {
		return *usage, nil
	}
	return s.FS.GetDiskUsage(path)
}

func (f slowFile) Sync() error {
	f.waitForDisk()
	return f.File.Sync()
}

func (f slowFile) SyncData() error {
	f.waitForDisk()
	return f.File.SyncData()
}

// injectReadErrors implements faultState.unreadableIndexes.
func (f *faultInjector) injectReadErrors(disk vfs.FS, nodeIndex int) vfs.FS {
	return errorfs.Wrap(disk, func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileReadAt || !strings.Contains(operation.Path, ".sst") || !slices.Contains(f.damagedIndexes, nodeIndex) {
			return nil
		}
		// Pebble repeats a failed read without a delay until it is closed, which would stop virtual time.
		time.Sleep(time.Millisecond)
		if slices.Contains(f.unreadableIndexes, nodeIndex) {
			return syscall.EIO
		}
		return nil
	})
}

type diskStall struct {
	nodeIndex int
	ended     chan struct{}
}

func (f *faultInjector) waitForDisk(nodeIndex int) {
	time.Sleep(f.simulation.scenario.SyncLatency/4 + rand.N(f.simulation.scenario.SyncLatency) + f.addedSyncLatencies[nodeIndex])
	if stall := f.stalledDisk; stall != nil && stall.nodeIndex == nodeIndex {
		<-stall.ended
	}
}

func (f *faultInjector) stallDisk() {
	stall := &diskStall{nodeIndex: rand.IntN(f.simulation.cluster.CountNodes()), ended: make(chan struct{})}
	f.runOutage(func() {
		f.simulation.recordEvent("fault: stall the disk of node%d", stall.nodeIndex)
		f.stalledDisk = stall
	}, func() {
		f.stalledDisk = nil
		close(stall.ended)
	})
}

// fullDiskFault changes only the space that disks report, so nodes refuse writes, and the disks still accept them.
var fullDiskFault = faultKind{"fill-disks", func(f *faultInjector) {
	s := f.simulation
	const totalBytes, reserveBytes = 16 << 30, 1 << 30
	f.runOutage(func() {
		f.fullUsages = map[int]*vfs.DiskUsage{}
		for _, index := range drawSubset(0.3, rand.Perm(s.cluster.CountNodes())...) {
			availableBytes := drawElement[uint64](0, reserveBytes*3/4)
			s.recordEvent("fault: the disk of node%d has %d bytes available", index, availableBytes)
			f.fullUsages[index] = &vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: availableBytes, UsedBytes: totalBytes - availableBytes}
		}
	}, func() { f.fullUsages, s.availability.lastFullDiskTime = nil, time.Now() })
}}
