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
)

// MaxJobCount bounds Options.JobCount, because each job has a buffer and some descriptors.
const MaxJobCount = 1024

// Options controls a copy.
type Options struct {
	// JobCount is the number of files that are copied at once.
	JobCount int
	// The copy has only the files of shard ShardIndex, which is below ShardCount.
	ShardIndex, ShardCount int
	// KeepsNewer changes only the destination files that are strictly older than their source, and leaves the metadata of each complete directory.
	// From a snapshot of the same cluster, it changes no existing entry.
	KeepsNewer bool
	// Verifies compares the bytes of each file with its source, also the bytes of a file that seems complete.
	Verifies bool
	// OmitsImmutableFlag neither copies nor compares the immutable flag.
	OmitsImmutableFlag bool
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
	// originals maps the sourceID of each source file with unvisited names to its *original.
	originals   sync.Map
	reusedFiles reuseTable
	survey      linkSurvey
	deferred    deferredLinks
	// immutableFiles maps a path to the pendingFlag that the end of the copy sets or checks.
	immutableFiles sync.Map
	// root is the task of the whole copy, and sourceOrigin describes its source.
	root         task
	sourceOrigin fs.Origin
	// sourceRootOrigin is zero unless KeepsNewer is set and the source is in a snapshot.
	sourceRootOrigin fs.Origin
	// isSourceInMount and isDestinationInMount report that the errors of a side are those of system calls on Nereid.
	isSourceInMount, isDestinationInMount bool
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
	c.root = task{path: ".", sourceParent: source.parent, destinationParent: destination.parent.(writableDirectory), targetName: targetName{name: destination.name}}
	if err := c.inspectRoots(ctx, source, destination); err != nil {
		return err
	}
	if err := c.copyRoot(ctx, destination); err != nil {
		return err
	}
	c.reportSplitLinks(ctx)
	c.setDeferredFlags(ctx)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if c.isSourceInMount && c.sourceOrigin.IsInSnapshot { // A listing omits the names that the deletion of the snapshot has removed.
		if _, err := getOrigin(ctx, source.parent, c.root.source); err != nil {
			return fmt.Errorf("check that the snapshot still exists: %w", err)
		}
	}
	if err := c.root.destinationParent.syncFilesystem(); err != nil {
		return err
	}
	if failedCount := progress.FailedCount.Load(); failedCount > 0 {
		return fmt.Errorf("the copy is incomplete, because %d of its paths failed", failedCount)
	}
	return nil
}

func (c *copier) inspectRoots(ctx context.Context, source, destination Location) (err error) {
	if c.root.source, err = source.findEntry(ctx); err != nil {
		return err
	}
	if c.sourceOrigin, err = getOrigin(ctx, source.parent, c.root.source); err != nil {
		return err
	}
	c.isSourceInMount = source.isLocal && c.sourceOrigin.Inode != 0
	if local, isLocal := destination.parent.(localDirectory); isLocal {
		origin, err := localInode{local.descriptor}.getOrigin(ctx)
		if err != nil {
			return err
		}
		c.isDestinationInMount, local.isMountDestination = origin.Inode != 0, origin.Inode != 0
	}
	if c.KeepsNewer && c.sourceOrigin.IsInSnapshot {
		return c.inspectRestore(ctx, source, destination)
	}
	return nil
}

// copyRoot returns only an error of the lookup of destination.
func (c *copier) copyRoot(ctx context.Context, destination Location) (err error) {
	root := c.root
	for attemptCount := 1; ; attemptCount++ {
		if root.existing, err = destination.findEntry(ctx); err != nil && !errors.Is(err, syscall.ENOENT) {
			return err
		}
		if err = nil; root.source.IsDirectory() {
			err = c.copyTree(ctx, root)
		} else if c.isInShard(root) {
			err = c.copyName(ctx, root)
		}
		if !errors.Is(err, errDestinationChanged) || attemptCount == maxNameAttemptCount {
			c.recordResult(ctx, root, err)
			return nil
		}
	}
}

// copyTree repeats the copy if it has reused a file that another shard can reuse for a different source.
func (c *copier) copyTree(ctx context.Context, root task) error {
	if err := c.copyInLinkOrder(ctx, root); err != nil || !c.reusedFiles.hasRevokedClaim || c.progress.FailedCount.Load() > 0 {
		return err
	}
	nameCount := c.progress.CopiedCount.Load() + c.progress.SkippedCount.Load()
	c.originals.Clear()
	root.existing = c.destinationRoot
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
	// isRestore reports that Options.KeepsNewer is set, and that the source is in a snapshot of the destination's cluster.
	isRestore bool
	// isIncomplete is the result of isIncompleteDirectory for existing, and isParentIncomplete that for destinationParent.
	isIncomplete, isParentIncomplete bool
	// restriction applies to the mode of a new entry. It is nil unless isRestore.
	restriction *restriction
	// changedNames gets name instead of a failure if the destination has changed since its listing. It is nil in the last attempt.
	changedNames *nameList
	// hasFailedName belongs to the directory. It is nil at the root.
	hasFailedName *atomic.Bool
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
		number := t.source.Inode         // st_dev differs between machines.
		if c.sourceOrigin.IsInSnapshot { // The difference omits the offset of fs.GetSnapshotInodeNumber, which only some paths have.
			number = (number - c.root.source.Inode) % fs.RootInode
		}
		key = strconv.FormatUint(number, 10)
	}
	return int(crc32.ChecksumIEEE([]byte(key)))%c.ShardCount == c.ShardIndex
}

// recordResult ends the copy after an error that every other path would get too.
func (c *copier) recordResult(ctx context.Context, t task, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	if t.changedNames != nil && (errors.Is(err, errDestinationChanged) || errors.Is(err, errNameCollision)) {
		t.changedNames.addName(t.name)
		return
	}
	if c.progress.FailedCount.Add(1); t.hasFailedName != nil {
		t.hasFailedName.Store(true)
	}
	if c.endsCopy(err) {
		c.abort(fmt.Errorf("stopped at %q: %w", t.path, err))
	} else {
		c.ReportFailure(t.path, err)
	}
}
