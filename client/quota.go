package client

import (
	"context"
	"errors"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/quota"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

// Quota holds the limits of a project. A limit of 0 is no limit.
type Quota struct {
	MaxByteCount, MaxInodeCount int64
}

// ProjectUsage describes a directory with a quota.
type ProjectUsage struct {
	Path                  string
	Quota                 Quota
	ByteCount, InodeCount int64
}

// UserUsage describes the files of one owner in one project.
type UserUsage struct {
	UserID uint32
	// ProjectPath is empty for the files outside of all projects.
	ProjectPath           string
	ByteCount, InodeCount int64
}

// Usage is what the files use, without holes, redundancy and snapshots.
type Usage struct {
	// Projects is in order of path.
	Projects []ProjectUsage
	// Users includes every file once.
	Users []UserUsage
	// IsCounting reports that the counts lack some of the files from before an upgrade or a new quota.
	IsCounting bool
}

// SetQuota makes the directory at path a project, unless it is one, and replaces its limits. It returns when the existing
// files are counted. Clients apply the change within about 3 s. Without the credential of an administrator, it gives [syscall.EPERM].
func (c *Client) SetQuota(ctx context.Context, path string, limits Quota) error {
	changes := quota.LimitChanges{MaxByteCount: &limits.MaxByteCount, MaxInodeCount: &limits.MaxInodeCount}
	return newQuotaError("set quota", path, quota.NewCatalog(c.connection.KV).SetQuota(ctx, path, changes))
}

// DeleteQuota undoes SetQuota. It gives [syscall.ENODATA] if the directory has no quota.
func (c *Client) DeleteQuota(ctx context.Context, path string) error {
	return newQuotaError("delete quota", path, quota.NewCatalog(c.connection.KV).DeleteQuota(ctx, path))
}

func newQuotaError(operation, path string, err error) error {
	if errors.Is(err, rpc.ErrAccessDenied) {
		err = syscall.EPERM
	}
	return newPathError(operation, path, err)
}

// GetUsage returns the quotas, and the usage of each project and user. It scans no file.
func (c *Client) GetUsage(ctx context.Context) (Usage, error) {
	report, err := quota.NewCatalog(c.connection.KV).ReadReport(ctx)
	if err != nil {
		return Usage{}, newPathError("get usage", "/", err)
	}
	usage, paths := Usage{IsCounting: report.IsCounting()}, report.IndexPaths()
	for _, project := range report.Projects {
		usage.Projects = append(usage.Projects, ProjectUsage{string(project.Path), Quota{project.MaxByteCount, project.MaxInodeCount}, project.ByteCount, project.InodeCount})
	}
	for _, counter := range report.Accounts.ListCounters() {
		usage.Users = append(usage.Users, UserUsage{counter.UserId, paths[counter.Project], counter.ByteCount, counter.InodeCount})
	}
	return usage, nil
}
