package fsck

import (
	"fmt"

	"github.com/nereidfs/nereid/internal/kv/chunkclient"
)

// maxListedProblems bounds Report.Problems.
const maxListedProblems = 1000

// Kind classifies a Problem.
type Kind string

// The kinds of damage.
const (
	KindDivergentReplica Kind = "divergent replica"
	KindIncompleteInode  Kind = "incomplete inode"
	KindWrongHeader      Kind = "wrong header"
	KindUnreadableBytes  Kind = "unreadable bytes"
	KindUnavailableBytes Kind = "unavailable bytes"
	KindDanglingEntry    Kind = "dangling entry"
	KindWrongType        Kind = "wrong type"
	KindWrongParent      Kind = "wrong parent"
	KindWrongEntryCount  Kind = "wrong entry count"
	KindWrongLinkCount   Kind = "wrong link count"
	KindUnreachableInode Kind = "unreachable inode"
	KindDamagedSnapshot  Kind = "damaged snapshot"
	KindDirectoryCycle   Kind = "directory cycle"
	KindWrongUsage       Kind = "wrong usage"
	KindWrongProject     Kind = "wrong project"
	KindLostSetting      Kind = "lost setting"
	KindAbandonedLock    Kind = "abandoned lock"
)

// Problem is one piece of damage.
type Problem struct {
	Kind Kind `json:"kind"`
	// Snapshot is the name of the snapshot with the damage, or empty for the live filesystem.
	Snapshot string `json:"snapshot,omitempty"`
	// Inode is 0 for damage that belongs to no inode.
	Inode uint64 `json:"inode,omitempty"`
	// Path is one path of Inode. It is empty if none leads to it.
	Path   string `json:"path,omitempty"`
	Detail string `json:"detail"`
}

func (p Problem) String() string {
	if name := p.Snapshot; name != "" {
		p.Snapshot = ""
		return fmt.Sprintf("in snapshot %q: %s", name, p.String())
	}
	if p.Inode == 0 {
		return fmt.Sprintf("%s: %s", p.Kind, p.Detail)
	}
	if p.Path != "" {
		return fmt.Sprintf("%s: %q (inode %#x): %s", p.Kind, p.Path, p.Inode, p.Detail)
	}
	return fmt.Sprintf("%s: inode %#x: %s", p.Kind, p.Inode, p.Detail)
}

// Report is the result of a check that ran to its end.
type Report struct {
	// Timestamp is the timestamp of the snapshot.
	Timestamp      int64 `json:"timestamp"`
	InodeCount     int64 `json:"inode_count"`
	DirectoryCount int64 `json:"directory_count"`
	// SnapshotCount counts the named snapshots that were checked. The two counts above omit their inodes.
	SnapshotCount int `json:"snapshot_count"`
	// VerifiedBytes counts the file bytes that were read from data ranges.
	VerifiedBytes int64 `json:"verified_bytes"`
	// Chunks describes the present redundancy. A missing copy or fragment is no problem, because nodes restore it.
	Chunks chunkclient.PayloadRedundancy `json:"chunks"`
	// ProblemCount is 0 for an undamaged filesystem. Problems lists the first 1000.
	ProblemCount int       `json:"problem_count"`
	Problems     []Problem `json:"problems"`
	// Warnings name the replicas that could not be compared, which is no damage.
	Warnings []string `json:"warnings"`
}

func (c *checker) reportProblem(kind Kind, inode uint64, format string, arguments ...any) {
	c.reportMutex.Lock()
	defer c.reportMutex.Unlock()
	if c.report.ProblemCount++; c.report.ProblemCount <= maxListedProblems {
		c.report.Problems = append(c.report.Problems, Problem{Kind: kind, Inode: inode, Detail: fmt.Sprintf(format, arguments...)})
	}
}
