package treecopy

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

// MaxJobCount bounds Options.JobCount, because each job has a buffer and some descriptors.
const MaxJobCount = 1024

// Options controls a copy.
type Options struct {
	// JobCount is the number of files that are copied at once.
	JobCount int
	// The copy has only the files of shard ShardIndex, which is below ShardCount.
	ShardIndex, ShardCount int
	// KeepsNewer leaves each destination file that was modified later than its source, and the metadata of each complete entry.
	KeepsNewer bool
	// Verifies compares the bytes of each file with its source, also the bytes of a file that seems complete.
	Verifies bool
	// OmittedXattrs holds patterns of path.Match.
	OmittedXattrs []string
	// ReportFailure receives the path relative to the source. It is called concurrently.
	ReportFailure func(relativePath string, err error)
}

// Validate names the first field that is out of range.
func (o Options) Validate() error {
	if o.JobCount < 1 || o.JobCount > MaxJobCount {
		return fmt.Errorf("the number of jobs is %d, expected 1 to %d", o.JobCount, MaxJobCount)
	}
	if o.ShardIndex < 0 || o.ShardIndex >= o.ShardCount {
		return fmt.Errorf("the shard is %d, expected 1 to %d", o.ShardIndex+1, o.ShardCount)
	}
	for _, pattern := range o.OmittedXattrs {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("extended attributes %q: %w", pattern, err)
		}
	}
	return nil
}

// Progress counts the work of a copy. It may be read at any time.
type Progress struct {
	// CopiedCount and SkippedCount exclude directories.
	CopiedCount, SkippedCount, FailedCount atomic.Int64
	CopiedBytes                            atomic.Int64
}

type copier struct {
	Options
	progress *Progress
	filter   xattrFilter
	// A directory that gets no slot is copied by the goroutine of its parent.
	fileSlots, directorySlots *semaphore.Weighted
	// originals maps the fileID of each source file with unvisited names to its *original.
	originals   sync.Map
	reusedFiles reuseTable
	// destinationRoot is set before any other directory is copied.
	destinationRoot *entry
	abort           context.CancelCauseFunc
}

// Copy makes destination a copy of source, and leaves the entries that only destination has. It fails if any path has failed.
func Copy(ctx context.Context, source, destination Location, options Options, progress *Progress) error {
	if err := options.Validate(); err != nil {
		return err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	c := &copier{
		Options: options, progress: progress, filter: options.OmittedXattrs, abort: abort,
		reusedFiles: reuseTable{claimsByDestination: map[fileID]reuseClaim{}},
		fileSlots:   semaphore.NewWeighted(int64(options.JobCount)), directorySlots: semaphore.NewWeighted(int64(options.JobCount)),
	}
	root := task{path: ".", sourceParent: source.parent, destinationParent: destination.parent.(writableDirectory), targetName: targetName{name: destination.name}}
	var err error
	if root.source, err = source.findEntry(ctx); err != nil {
		return err
	}
	if root.existing, err = destination.findEntry(ctx); err != nil && !errors.Is(err, syscall.ENOENT) {
		return err
	}
	if root.source.IsDirectory() {
		c.recordResult(ctx, root, c.copyTree(ctx, root))
	} else if c.isInShard(root) {
		c.recordResult(ctx, root, c.copyName(ctx, root))
	}
	if err := errors.Join(context.Cause(ctx), root.destinationParent.syncFilesystem()); err != nil {
		return err
	}
	if failedCount := progress.FailedCount.Load(); failedCount > 0 {
		return fmt.Errorf("the copy is incomplete, because %d of its paths failed", failedCount)
	}
	return nil
}

// copyTree makes a second pass if the first has reused a file that another shard can reuse for a different source.
func (c *copier) copyTree(ctx context.Context, root task) error {
	if err := c.copyDirectory(ctx, root); err != nil || !c.reusedFiles.hasRevokedClaim || c.progress.FailedCount.Load() > 0 {
		return err
	}
	nameCount := c.progress.CopiedCount.Load() + c.progress.SkippedCount.Load()
	c.originals.Clear()
	err := c.copyDirectory(ctx, root)
	c.progress.SkippedCount.Store(max(nameCount-c.progress.CopiedCount.Load(), 0))
	return err
}

// task is the copy of one entry.
type task struct {
	// path is relative to both roots.
	path              string
	sourceParent      directory
	source            *entry
	destinationParent writableDirectory
	targetName
	// existing is the entry of name in destinationParent, or nil.
	existing *entry
}

// targetName is a name in a destination directory.
type targetName struct {
	name        string
	replacement fs.Replacement
	// unlockParent lets the owner change the directory. It is nil at the root.
	unlockParent func() error
}

// changeParent repeats change if the directory is read-only, as an earlier copy or another shard may have left it.
func (t targetName) changeParent(change func() error) error {
	const maxAttemptCount = 8
	for attemptCount := 1; ; attemptCount++ {
		err := change()
		if !errors.Is(err, syscall.EACCES) || attemptCount == maxAttemptCount || t.unlockParent == nil || t.unlockParent() != nil {
			return err
		}
	}
}

func (c *copier) isInShard(t task) bool {
	key := path.Dir(t.path)
	if t.source.LinkCount > 1 {
		key = strconv.FormatUint(t.source.Inode, 10) // st_dev differs between machines.
	}
	return int(crc32.ChecksumIEEE([]byte(key)))%c.ShardCount == c.ShardIndex
}

// recordResult ends the copy after an error that every other path would get too.
func (c *copier) recordResult(ctx context.Context, t task, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	c.progress.FailedCount.Add(1)
	errno := fs.GetErrno(err)
	isUnwritable := errno == syscall.ENOSPC || errno == syscall.EDQUOT || errno == syscall.EROFS
	if isUnwritable || errors.Is(err, kvclient.ErrUnavailable) || errors.Is(err, kvclient.ErrNamedSnapshotDeleted) {
		c.abort(fmt.Errorf("stopped at %q: %w", t.path, err))
	} else {
		c.ReportFailure(t.path, err)
	}
}
