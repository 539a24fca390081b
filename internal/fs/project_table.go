package fs

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// ProjectTable creates, converts and deletes projects, for packages quota and fsck. It needs no session, and checks no permission of a user.
type ProjectTable struct {
	transactor *transactor
}

// NewProjectTable returns a ProjectTable, which holds no resources.
func NewProjectTable(client *kvclient.Client) *ProjectTable {
	return &ProjectTable{newTransactor(client)}
}

// ResolveDirectory returns the inode of the directory at path, and whether FindPath would return that path.
func (t *ProjectTable) ResolveDirectory(ctx context.Context, path string) (directory uint64, isCanonical bool, _ error) {
	walk, err := t.transactor.walkPath(ctx, Credentials{}, path, true)
	if err == nil && !walk.access.isDirectory() {
		err = newInodeError(walk.inode, syscall.ENOTDIR)
	}
	return walk.inode, err == nil && walk.symlinkCount == 0 && path == filepath.Clean("/"+path), err
}

// FindPath returns the absolute path of directory.
func (t *ProjectTable) FindPath(ctx context.Context, directory uint64) (string, error) {
	path, err := t.transactor.FindDirectoryPath(ctx, directory)
	return "/" + path, err
}

// IsRemoved reports whether directory has lost its name.
func (t *ProjectTable) IsRemoved(ctx context.Context, directory uint64) (bool, error) {
	value, err := t.transactor.kv.Get(ctx, directory, schema.AccessKey())
	return decodeAccess(directory, value).parent == 0, err
}

// IsConverting reports whether a directory has yet to enter or to leave project.
func (t *ProjectTable) IsConverting(ctx context.Context, project uint64) (bool, error) {
	return t.transactor.isConverting(ctx, project)
}

// StoredQuota is one version of the record of a project.
type StoredQuota struct {
	*wire.Quota
	value *wire.Value
}

func decodeQuota(project uint64, value *wire.Value) (StoredQuota, error) {
	quota := StoredQuota{&wire.Quota{Project: project}, value}
	if err := quota.UnmarshalVT(value.GetData()); err != nil {
		return quota, fmt.Errorf("decode the quota of project %#x: %w", project, err)
	}
	return quota, nil
}

// readQuota returns the zero value if project has no record.
func (t *transactor) readQuota(ctx context.Context, project uint64) (StoredQuota, error) {
	value, err := t.kv.Get(ctx, wire.QuotaGroup, schema.QuotaKey(project))
	if err != nil || value == nil {
		return StoredQuota{}, err
	}
	return decodeQuota(project, value)
}

// BuildUpdate returns the operation that stores q, unless its record has changed since it was read.
func (q StoredQuota) BuildUpdate() *wire.Operation {
	return q.buildPut().WithGuards(kvclient.IsUnchanged(q.value))
}

func (q StoredQuota) buildPut() *wire.Operation {
	encoded, _ := q.MarshalVT() // Generated marshaling cannot fail.
	return kvclient.Put(wire.QuotaGroup, schema.QuotaKey(q.Project), &wire.Value{Data: encoded})
}

// ListQuotas returns the record of every project, in order of inode.
func (t *ProjectTable) ListQuotas(ctx context.Context) (quotas []StoredQuota, _ error) {
	err := t.transactor.kv.VisitPrefix(ctx, wire.QuotaGroup, schema.QuotaPrefix(), func(rows []*wire.Row) error {
		for _, row := range rows {
			quota, err := decodeQuota(schema.ParseTrailingID(row.Key), row.Value)
			if err != nil {
				return err
			}
			quotas = append(quotas, quota)
		}
		return nil
	})
	return quotas, err
}

// SetQuota makes directory the root of a project, unless it is one, and applies editQuota to its record.
func (t *ProjectTable) SetQuota(ctx context.Context, directory uint64, editQuota func(*wire.Quota)) error {
	if err := t.checkNesting(ctx, directory); err != nil {
		return err
	}
	_, err := t.transactor.runTransaction(ctx, wire.QuotaGroup, func(a *attempt) error {
		access, err := a.getDirectory(Credentials{}, directory)
		if err != nil {
			return err
		}
		value, err := a.getValue(makeStoreKey(wire.QuotaGroup, schema.QuotaKey(directory)))
		if err != nil {
			return err
		}
		quota, err := decodeQuota(directory, value)
		editQuota(quota.Quota)
		if !access.isProjectRoot() {
			quota.ConversionId = rand.Uint64()
			a.setProject(access, directory)
		}
		a.addMutations(quota.buildPut())
		return err
	})
	return err
}

// SetPath records the path of project, unless its record has been deleted or changes meanwhile.
func (t *ProjectTable) SetPath(ctx context.Context, project uint64, path string) error {
	quota, err := t.transactor.readQuota(ctx, project)
	if err == nil && quota.Quota != nil {
		quota.Path = []byte(path)
		_, err = t.transactor.kv.CommitIdempotent(ctx, quota.BuildUpdate())
	}
	return err
}

// checkNesting refuses a new project above or below another. A concurrent call can still nest two, which then count separately.
func (t *ProjectTable) checkNesting(ctx context.Context, directory uint64) error {
	quotas, err := t.ListQuotas(ctx)
	if err != nil || slices.ContainsFunc(quotas, func(quota StoredQuota) bool { return quota.Project == directory }) {
		return err
	}
	directories := []uint64{directory}
	for _, quota := range quotas {
		directories = append(directories, quota.Project)
	}
	parents, err := t.readAncestors(ctx, directories)
	if err != nil {
		return err
	}
	for _, quota := range quotas {
		if parents.hasAncestor(directory, quota.Project) || parents.hasAncestor(quota.Project, directory) {
			return fmt.Errorf("projects cannot be nested, and %q has a quota: %w", quota.Path, syscall.EINVAL)
		}
	}
	return nil
}

// parentTable maps a directory to its parent, or to 0 if it is the root or has been removed.
type parentTable map[uint64]uint64

func (p parentTable) hasAncestor(directory, ancestor uint64) bool {
	// Values from different instants can form a cycle.
	for depth := 0; directory != 0 && directory != ancestor && depth < len(p); depth++ {
		directory = p[directory]
	}
	return directory == ancestor
}

// readAncestors returns the parents of directories and of their ancestors, with one round trip for each level.
func (t *ProjectTable) readAncestors(ctx context.Context, directories []uint64) (parentTable, error) {
	parents := parentTable{0: 0, RootInode: 0}
	for len(directories) > 0 {
		level, err := listAttributes(ctx, t.transactor.kv.Read, directories, t.transactor.cache.recordValue)
		if err != nil {
			return nil, err
		}
		directories = nil
		for _, attributes := range level {
			if attributes == nil || attributes.Inode == RootInode {
				continue
			}
			parents[attributes.Inode] = attributes.Parent
			if _, isKnown := parents[attributes.Parent]; !isKnown {
				parents[attributes.Parent], directories = 0, append(directories, attributes.Parent)
			}
		}
	}
	return parents, nil
}

// DeleteQuota ends the project whose root is directory. Its inodes get the project of that directory's parent.
func (t *ProjectTable) DeleteQuota(ctx context.Context, directory uint64) error {
	_, err := t.transactor.runTransaction(ctx, wire.QuotaGroup, func(a *attempt) error {
		access, err := a.getDirectory(Credentials{}, directory)
		if err != nil {
			return err
		}
		record, err := a.getValue(makeStoreKey(wire.QuotaGroup, schema.QuotaKey(directory)))
		if err != nil {
			return err
		}
		// A recovery can have lost either of the two.
		if record == nil && !access.isProjectRoot() {
			return fmt.Errorf("the directory has no quota: %w", syscall.ENODATA)
		}
		var parent accessRecord
		if directory != RootInode {
			parent, err = a.getAccess(access.parent)
		}
		if parent.project == directory {
			parent.project = 0 // See mayInheritFrom.
		}
		a.addMutations(kvclient.Delete(wire.QuotaGroup, schema.QuotaKey(directory)))
		a.setProject(access, parent.project)
		return err
	})
	return err
}
