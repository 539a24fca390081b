package localcluster

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
)

// Kind is the command that a member runs.
type Kind string

// The kinds of members.
const (
	KindNode  Kind = "node"
	KindMount Kind = "mount"
)

// Daemon is a node or a mount of a cluster, running or not.
type Daemon struct {
	cluster *Cluster
	kind    Kind
	index   int
}

// GetDaemon returns the node or mount with index.
func (c *Cluster) GetDaemon(kind Kind, index int) (Daemon, error) {
	daemons := c.listDaemons(kind)
	if index < 0 || index >= len(daemons) {
		return Daemon{}, fmt.Errorf("%s index %d is out of range: the cluster has %d %ss, and indexes start at 0", kind, index, len(daemons), kind)
	}
	return daemons[index], nil
}

func (c *Cluster) listDaemons(kinds ...Kind) []Daemon {
	counts := map[Kind]int{KindNode: c.GetNodeCount(), KindMount: c.GetMountCount()}
	var daemons []Daemon
	for _, kind := range kinds {
		for index := range counts[kind] {
			daemons = append(daemons, Daemon{cluster: c, kind: kind, index: index})
		}
	}
	return daemons
}

// String returns the name of the member, such as node-0.
func (m Daemon) String() string { return fmt.Sprintf("%s-%d", m.kind, m.index) }

func (m Daemon) getPIDPath() string     { return m.cluster.getPath("pid", m.String()) }
func (m Daemon) getLogPath() string     { return m.cluster.getPath("log", m.String()+".log") }
func (m Daemon) getDebugPath() string   { return m.cluster.getPath("debug", m.String()) }
func (m Daemon) getControlPath() string { return m.cluster.getPath("control", m.String()) }

// getDirectory returns the data directory of a node or the mount point of a mount.
func (m Daemon) getDirectory() string {
	if m.kind == KindNode {
		return m.cluster.getPath("node", strconv.Itoa(m.index))
	}
	return m.cluster.getPath("mnt", strconv.Itoa(m.index))
}

// getIdentity returns the first arguments of the member's process, which no other process has.
func (m Daemon) getIdentity() []string {
	if m.kind == KindNode {
		return []string{"node", "--data-directory", m.getDirectory()}
	}
	return []string{"mount", m.getDirectory()}
}

// forEachDaemon calls action on all members concurrently and joins the errors.
func forEachDaemon(daemons []Daemon, action func(Daemon) error) error {
	errs := make([]error, len(daemons))
	var group sync.WaitGroup
	for index, daemon := range daemons {
		group.Go(func() { errs[index] = action(daemon) })
	}
	group.Wait()
	return errors.Join(errs...)
}
