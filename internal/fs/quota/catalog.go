package quota

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const conversionPollInterval = 100 * time.Millisecond

// Catalog reads and changes the quotas of a cluster. A change needs the credential of an administrator.
type Catalog struct {
	kv       *kvclient.Client
	projects *fs.ProjectTable
}

// NewCatalog returns the catalog of the cluster of client.
func NewCatalog(client *kvclient.Client) *Catalog {
	return &Catalog{kv: client, projects: fs.NewProjectTable(client)}
}

// LimitChanges selects what SetQuota changes. A nil field is kept, and 0 removes the limit.
type LimitChanges struct {
	MaxByteCount, MaxInodeCount *int64
}

// SetQuota makes the directory at path a project, unless it is one, and changes its limits. It returns when every inode below it is counted there.
func (c *Catalog) SetQuota(ctx context.Context, path string, changes LimitChanges) error {
	for _, limit := range []*int64{changes.MaxByteCount, changes.MaxInodeCount} {
		if limit != nil && *limit < 0 {
			return fmt.Errorf("limit %d is negative: %w", *limit, syscall.EINVAL)
		}
	}
	directory, isCanonical, err := c.projects.ResolveDirectory(ctx, path)
	// A path without a symbolic link or a dot spares the listing of each ancestor.
	if err == nil && !isCanonical {
		path, err = c.projects.FindPath(ctx, directory)
	}
	if err != nil {
		return err
	}
	if err := c.projects.SetQuota(ctx, directory, func(quota *wire.Quota) {
		quota.Path = []byte(path)
		quota.MaxByteCount, quota.MaxInodeCount = *cmp.Or(changes.MaxByteCount, &quota.MaxByteCount), *cmp.Or(changes.MaxInodeCount, &quota.MaxInodeCount)
	}); err != nil {
		return err
	}
	return c.waitForConversion(ctx, directory)
}

// DeleteQuota ends the project of the directory at path. It returns when no inode below it is counted there.
func (c *Catalog) DeleteQuota(ctx context.Context, path string) error {
	directory, _, err := c.projects.ResolveDirectory(ctx, path)
	if err == nil {
		err = c.projects.DeleteQuota(ctx, directory)
	}
	if err != nil {
		return err
	}
	return c.waitForConversion(ctx, directory)
}

func (c *Catalog) waitForConversion(ctx context.Context, project uint64) error {
	for {
		if isConverting, err := c.projects.IsConverting(ctx, project); err != nil {
			return fmt.Errorf("the change has committed, and the conversion of the files continues in the background: %w", err)
		} else if !isConverting {
			return nil
		}
		clock.Sleep(ctx, conversionPollInterval)
	}
}

// Project is a directory with a quota.
type Project struct {
	// Quota has the current path and counts.
	*wire.Quota
	// IsConverting reports that the counts lack some of the inodes from before the quota.
	IsConverting bool
}

// Report is the usage of the filesystem.
type Report struct {
	// Projects is in order of path.
	Projects []Project
	// Accounts has project 0 for the inodes that are in none of Projects.
	Accounts wire.UsageTable
	// IsComplete is false while the inodes from before an upgrade are being counted.
	IsComplete bool
}

// IsCounting reports whether the counts lack inodes from before an upgrade or a new quota.
func (r *Report) IsCounting() bool {
	return !r.IsComplete || slices.ContainsFunc(r.Projects, func(project Project) bool { return project.IsConverting })
}

// IndexPaths returns the path of each project.
func (r *Report) IndexPaths() map[uint64]string {
	paths := map[uint64]string{}
	for _, project := range r.Projects {
		paths[project.Project] = string(project.Path)
	}
	return paths
}

// ReadReport reads the counters of each metadata range, and the path of each project.
func (c *Catalog) ReadReport(ctx context.Context) (*Report, error) {
	report := &Report{Accounts: wire.UsageTable{}}
	var err error
	if report.IsComplete, err = IsUsageComplete(ctx, c.kv.Read); err != nil {
		return nil, err
	}
	if report.Projects, err = c.listProjects(ctx); err != nil {
		return nil, fmt.Errorf("list the quotas: %w", err)
	}
	accounts, err := ReadUsage(ctx, c.kv)
	if err != nil {
		return nil, err
	}
	usages, _ := accounts.SumProjects()
	for _, project := range report.Projects {
		project.ByteCount, project.InodeCount = usages[project.Project].ByteCount, usages[project.Project].InodeCount
	}
	paths := report.IndexPaths()
	for account, usage := range accounts {
		// No conversion reaches the unlinked files of a deleted project.
		if paths[account.Project] == "" {
			account.Project = 0
		}
		report.Accounts.AddUsage(account, usage)
	}
	return report, nil
}

// listProjects returns the projects whose directory exists, with their stored counts.
func (c *Catalog) listProjects(ctx context.Context) ([]Project, error) {
	quotas, err := c.projects.ListQuotas(ctx)
	if err != nil {
		return nil, err
	}
	projects := make([]Project, len(quotas))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(readConcurrency)
	for index, quota := range quotas {
		workers.Go(func() error {
			path, err := c.findPath(ctx, quota.Quota)
			if projects[index].Quota, quota.Path = quota.Quota, []byte(path); err == nil {
				projects[index].IsConverting, err = c.projects.IsConverting(ctx, quota.Project)
			}
			return err
		})
	}
	err = workers.Wait()
	projects = slices.DeleteFunc(projects, func(project Project) bool { return len(project.Path) == 0 })
	slices.SortFunc(projects, func(a, b Project) int { return bytes.Compare(a.Path, b.Path) })
	return projects, err
}

// findPath returns the current path of the directory of quota, which is empty if the directory has been removed. It lists directories only after a rename.
func (c *Catalog) findPath(ctx context.Context, quota *wire.Quota) (string, error) {
	if directory, isCanonical, err := c.projects.ResolveDirectory(ctx, string(quota.Path)); isCanonical && directory == quota.Project || fs.GetErrno(err) == syscall.EIO {
		return string(quota.Path), err
	}
	if isRemoved, err := c.projects.IsRemoved(ctx, quota.Project); err != nil || isRemoved {
		return "", err
	}
	path, err := c.projects.FindPath(ctx, quota.Project)
	if err != nil && fs.GetErrno(err) != syscall.EIO {
		return cmp.Or(string(quota.Path), fmt.Sprintf("inode %#x", quota.Project)), nil // Another rename is in progress.
	}
	return path, err
}
