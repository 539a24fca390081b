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

// Member is a node or a mount of a cluster, running or not.
type Member struct {
	cluster *Cluster
	kind    Kind
	index   int
}

// GetMember returns the node or mount with index.
func (c *Cluster) GetMember(kind Kind, index int) (Member, error) {
	members := c.listMembers(kind)
	if index < 0 || index >= len(members) {
		return Member{}, fmt.Errorf("%s index %d is out of range: the cluster has %d %ss, and indexes start at 0", kind, index, len(members), kind)
	}
	return members[index], nil
}

func (c *Cluster) listMembers(kinds ...Kind) []Member {
	counts := map[Kind]int{KindNode: c.GetNodeCount(), KindMount: c.GetMountCount()}
	var members []Member
	for _, kind := range kinds {
		for index := range counts[kind] {
			members = append(members, Member{cluster: c, kind: kind, index: index})
		}
	}
	return members
}

// String returns the name of the member, such as node-0.
func (m Member) String() string { return fmt.Sprintf("%s-%d", m.kind, m.index) }

func (m Member) getPIDPath() string     { return m.cluster.getPath("pid", m.String()) }
func (m Member) getLogPath() string     { return m.cluster.getPath("log", m.String()+".log") }
func (m Member) getDebugPath() string   { return m.cluster.getPath("debug", m.String()) }
func (m Member) getControlPath() string { return m.cluster.getPath("control", m.String()) }

// getDirectory returns the data directory of a node or the mount point of a mount.
func (m Member) getDirectory() string {
	if m.kind == KindNode {
		return m.cluster.getPath("node", strconv.Itoa(m.index))
	}
	return m.cluster.getPath("mnt", strconv.Itoa(m.index))
}

// getIdentity returns the first arguments of the member's process, which no other process has.
func (m Member) getIdentity() []string {
	if m.kind == KindNode {
		return []string{"node", "--data-directory", m.getDirectory()}
	}
	return []string{"mount", m.getDirectory()}
}

// forEachMember calls action on all members concurrently and joins the errors.
func forEachMember(members []Member, action func(Member) error) error {
	errs := make([]error, len(members))
	var group sync.WaitGroup
	for index, member := range members {
		group.Go(func() { errs[index] = action(member) })
	}
	group.Wait()
	return errors.Join(errs...)
}
