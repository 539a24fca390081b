package testcluster

import (
	"log/slog"
	"math/rand/v2"
	"os"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

// Disk is the data directory of a node, or a copy of one.
type Disk struct {
	FS        vfs.FS
	Directory string
}

func (c *Cluster) newDisk() *Disk {
	if c.config.UsesRealDirectories {
		directory, err := os.MkdirTemp(c.temporaryDirectory, "disk")
		require.NoError(c.t, err)
		return &Disk{FS: vfs.Default, Directory: directory}
	}
	return &Disk{FS: vfs.NewCrashableMem(), Directory: "/data"}
}

func (d *Disk) cloneAfterCrash(random *rand.Rand) *Disk {
	memory, isInMemory := d.FS.(*vfs.MemFS)
	if !isInMemory {
		return d
	}
	return &Disk{FS: memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random}), Directory: d.Directory}
}

func (c *Cluster) copyDisk(source *Disk) *Disk {
	c.t.Helper()
	if memory, isInMemory := source.FS.(*vfs.MemFS); isInMemory {
		return &Disk{FS: memory.CrashClone(vfs.CrashCloneCfg{}), Directory: source.Directory}
	}
	destination := c.newDisk()
	require.NoError(c.t, os.CopyFS(destination.Directory, os.DirFS(source.Directory)))
	return destination
}

// GetDisk returns the current disk of a node, for inspection or damage. A crash replaces it.
func (c *Cluster) GetDisk(index int) *Disk { return c.getMachine(index).disk }

// CopyDisk returns a copy of the synced data of a node. An in-memory copy is like
// a block-level snapshot. A real directory is copied file by file, so its node must be down.
func (c *Cluster) CopyDisk(index int) *Disk {
	c.t.Helper()
	return c.copyDisk(c.GetDisk(index))
}

// RestoreDisk replaces the disk of a node that is down with a copy of backup.
func (c *Cluster) RestoreDisk(index int, backup *Disk) {
	c.t.Helper()
	c.replaceDisk(index, c.copyDisk(backup))
}

// RunRestore runs 'nereid node restore' on nodes that are down, and returns the restore ID.
func (c *Cluster) RunRestore(options node.RestoreOptions, indexes ...int) node.ID {
	c.t.Helper()
	for _, index := range indexes {
		result, err := node.Restore(c.GetDisk(index).BuildOfflineConfig(), options)
		require.NoError(c.t, err, "restore %s", c.GetNodeName(index))
		options.RestoreID = result.RestoreID
	}
	return options.RestoreID
}

// RunReset runs 'nereid node reset' on a node that is down.
func (c *Cluster) RunReset(index int) {
	c.t.Helper()
	_, err := node.Reset(c.GetDisk(index).BuildOfflineConfig())
	require.NoError(c.t, err, "reset %s", c.GetNodeName(index))
}

// BuildOfflineConfig returns the argument of node.Restore and node.Reset.
func (d *Disk) BuildOfflineConfig() node.Config {
	return node.Config{DataDirectory: d.Directory, FS: d.FS, CacheBytes: engine.MinCacheBytes, CapacityBytes: capacityBytes, Logger: slog.New(slog.DiscardHandler)}
}

// WipeDisk replaces the disk of a node that is down with an empty one.
func (c *Cluster) WipeDisk(index int) {
	c.t.Helper()
	c.replaceDisk(index, c.newDisk())
}

func (c *Cluster) replaceDisk(index int, disk *Disk) {
	c.t.Helper()
	require.Nil(c.t, c.GetNode(index), "%s is running", c.GetNodeName(index))
	c.updateMachine(index, func(m *machine) { m.disk = disk })
}
