package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/node"
)

const (
	stateFileName = "cluster.toml"
	pollInterval  = 5 * time.Millisecond
)

// state is the content of cluster.toml.
type state struct {
	ErasureCode node.ErasureCode `toml:"erasure_code"`
	// NodeAddresses is indexed by node. An address is empty until its node first starts.
	NodeAddresses []string `toml:"node_addresses"`
	MountCount    int      `toml:"mount_count"`
	// IsInitialized is set once the initial nodes have formed the cluster. Any
	// node that has an empty disk after that joins as a new member.
	IsInitialized bool     `toml:"is_initialized"`
	NodeFlags     []string `toml:"node_flags"`
	MountFlags    []string `toml:"mount_flags"`
	EnablesDebug  bool     `toml:"enables_debug"`
}

// Cluster is a cluster directory.
type Cluster struct {
	// directory is absolute and has no symbolic link, because it identifies the
	// cluster's processes and mounts.
	directory string
	state     state
}

// Open returns the cluster that Start created in directory.
func Open(directory string) (*Cluster, error) {
	cluster, err := resolveDirectory(directory)
	if err == nil {
		err = cluster.loadState()
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a cluster directory: it has no %s", directory, stateFileName)
	}
	return cluster, err
}

func resolveDirectory(directory string) (*Cluster, error) {
	if directory == "" {
		return nil, errors.New("the cluster directory must not be an empty string")
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	directory, err = filepath.EvalSymlinks(directory)
	return &Cluster{directory: directory}, err
}

// GetNodeCount returns the number of nodes, running or not.
func (c *Cluster) GetNodeCount() int { return len(c.state.NodeAddresses) }

// GetMountCount returns the number of mounts, running or not.
func (c *Cluster) GetMountCount() int { return c.state.MountCount }

// GetConfigPath returns the path of the client configuration.
func (c *Cluster) GetConfigPath() string { return c.getPath(config.ClientFileName) }

// GetMountDirectory returns the parent of the mount points.
func (c *Cluster) GetMountDirectory() string { return c.getPath("mnt") }

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.directory, filepath.Join(elements...))
}

func (c *Cluster) loadState() error {
	return config.ReadTOML(c.getPath(stateFileName), &c.state)
}

func (c *Cluster) saveState() error {
	return config.WriteTOML(c.getPath(stateFileName), c.state)
}

// runLocked calls action with the directory locked and the state reloaded.
func (c *Cluster) runLocked(ctx context.Context, action func() error) error {
	lock := flock.New(c.getPath("lock"))
	if _, err := lock.TryLockContext(ctx, pollInterval); err != nil {
		return fmt.Errorf("wait for another command to release %s: %w", lock.Path(), err)
	}
	defer lock.Close()
	if err := c.loadState(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return action()
}

// waitUntil polls condition until it is true or ctx ends.
func waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		if !clock.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
