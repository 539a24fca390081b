package monitor

import (
	"cmp"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// UsageStatus is what the files use, without holes, redundancy and snapshots.
type UsageStatus struct {
	ByteCount  int64 `json:"byte_count"`
	InodeCount int64 `json:"inode_count"`
	// Projects is in order of path, and the paths differ.
	Projects []ProjectStatus `json:"projects"`
}

// ProjectStatus describes a directory with a quota. A limit of 0 is no limit.
type ProjectStatus struct {
	Path          string `json:"path"`
	ByteCount     int64  `json:"byte_count"`
	InodeCount    int64  `json:"inode_count"`
	MaxByteCount  int64  `json:"max_byte_count"`
	MaxInodeCount int64  `json:"max_inode_count"`
	IsAtLimit     bool   `json:"is_at_limit"`
}

// BuildProjectStatus quotes a path with unprintable characters.
func BuildProjectStatus(quota *wire.Quota) ProjectStatus {
	return ProjectStatus{
		Path: QuoteName(string(quota.Path)), ByteCount: quota.ByteCount, InodeCount: quota.InodeCount,
		MaxByteCount: quota.MaxByteCount, MaxInodeCount: quota.MaxInodeCount, IsAtLimit: quota.IsAtByteLimit() || quota.IsAtInodeLimit(),
	}
}

// BuildUsageStatus returns zeros for a nil summary.
func BuildUsageStatus(summary *wire.UsageSummary) UsageStatus {
	status := UsageStatus{ByteCount: summary.GetByteCount(), InodeCount: summary.GetInodeCount(), Projects: []ProjectStatus{}}
	for _, quota := range summary.GetQuotas() {
		status.Projects = append(status.Projects, BuildProjectStatus(quota))
	}
	slices.SortFunc(status.Projects, func(a, b ProjectStatus) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(b.InodeCount, a.InodeCount))
	})
	// The record of a directory that has just been removed or renamed can have the path of its successor.
	status.Projects = slices.CompactFunc(status.Projects, func(a, b ProjectStatus) bool { return a.Path == b.Path })
	return status
}

// CountProjectsAtLimit counts the projects in which calls fail with EDQUOT.
func (s UsageStatus) CountProjectsAtLimit() (count int) {
	for _, project := range s.Projects {
		if project.IsAtLimit {
			count++
		}
	}
	return count
}
