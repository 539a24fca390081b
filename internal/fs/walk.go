package fs

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxRestartCount bounds how often a call begins again because an inode was
// reclaimed or replaced between two of its steps.
const maxRestartCount = 8

// inodeReference gets the attributes and inline bytes of a file in the round trip of its entry. The limit
// is about what a round trip costs in transferred bytes, because a stat does not need them.
var inodeReference = &wire.Reference{GroupField: schema.EntryFieldInode, Key: schema.AccessKey(), HeaderKey: schema.StatKey(), MaxWindowLength: 32 << 10}

// pathWalk resolves names one after another. As on Linux, each step is
// linearizable and the whole walk is not atomic.
type pathWalk struct {
	transactor     *transactor
	credentials    Credentials
	followsSymlink bool
	stopsAtParent  bool
	// A walk that ends at inodeWithoutStat does not read its stat key.
	inodeWithoutStat uint64

	// inode is the position of the walk, and names are the components that remain.
	inode uint64
	names []string
	// parent and name are the last entry that the walk looked up.
	parent       uint64
	name         string
	parentAccess accessRecord
	symlinkCount int
	entries      []entryVersion

	// isLastNameMissing reports that the walk failed only because parent has no entry name.
	isLastNameMissing bool
	// access and attributes describe the inode at which a successful walk ended.
	access     accessRecord
	attributes *Attributes
}

type entryVersion struct {
	key       storeKey
	timestamp int64
}

// pathStep is one snapshot of an inode on the path.
type pathStep struct {
	access *wire.Value
	// next is the entry of the next name, or the stat key if no name remains.
	next *wire.Value
}

func (w *pathWalk) run(ctx context.Context) error {
	start := *w
	for restartCount := 0; ; {
		steps, err := w.readSteps(ctx)
		if err != nil {
			return err
		}
		for _, step := range steps {
			// The walk stalled after it read an entry, whose inode is now reclaimed.
			if step.access == nil && len(w.entries) > 0 {
				if restartCount++; restartCount > maxRestartCount {
					return newStaleError(w.inode)
				}
				*w = start
				break
			}
			if isFinished, err := w.takeStep(step); isFinished || err != nil {
				return err
			}
		}
	}
}

// plannedStep describes the reads of one pathStep, which are consecutive in a batch:
// the access key, then the entry if readsEntry, and then the stat key if readsStat.
type plannedStep struct {
	inode uint64
	// name is empty in the last step of a path.
	name                  string
	readsEntry, readsStat bool
	// cached is what the plan of the following steps assumes.
	cached pathStep
	// cachedVersion is the version of the stat key with which cached.next is current, if the entry is not read.
	cachedVersion int64
}

// planEntryStep plans the lookup of names[0] in directory.
func (t *transactor) planEntryStep(directory uint64, names []string) plannedStep {
	entry := t.cache.findValue(directory, schema.EntryKey(names[0]))
	step := plannedStep{
		inode: directory, name: names[0], cachedVersion: entry.directoryVersion,
		cached: pathStep{access: t.cache.findValue(directory, schema.AccessKey()).value, next: entry.value},
	}
	if entry.directoryVersion != 0 {
		step.readsStat = true
		return step
	}
	step.readsEntry = true
	if isSubdirectory := len(names) > 1 || decodeEntry(step.name, entry.value).isDirectory(); isSubdirectory && t.kv.UsesLeases() {
		step.readsStat = !entry.isCurrent && t.cache.subdirectories.recordMiss(directory)
	}
	return step
}

// planSteps goes as far along the path as the cached values lead.
func (w *pathWalk) planSteps() (plan []plannedStep, reads []*wire.Read) {
	for inode, names := w.inode, w.names; ; names = names[1:] {
		step := plannedStep{inode: inode, readsStat: inode != w.inodeWithoutStat}
		if len(names) > 0 && validateName(names[0]) == nil {
			step = w.transactor.planEntryStep(inode, names)
		}
		plan, reads = append(plan, step), append(reads, kvclient.ReadKey(inode, schema.AccessKey()))
		if step.readsEntry {
			read := kvclient.ReadKey(inode, schema.EntryKey(step.name))
			if step.cached.next == nil && len(names) == 1 && !w.stopsAtParent && w.inodeWithoutStat == 0 && w.transactor.kv.UsesLeases() {
				read.Reference = inodeReference
			}
			reads = append(reads, read)
		}
		if step.readsStat {
			reads = append(reads, kvclient.ReadKey(inode, schema.StatKey()))
		}
		if step.cached.access == nil || step.cached.next == nil || w.stopsAtParent && len(names) == 1 {
			return plan, reads
		}
		inode = decodeEntry(step.name, step.cached.next).Inode
	}
}

// readSteps returns the next steps from one round trip. It keeps the planned steps up to
// the first stale cached value. There may be none, if a cached entry has proved outdated.
//
// The cached values that proved current were unchanged from before the call, so the
// result is the result of a walk that made these reads one after another.
func (w *pathWalk) readSteps(ctx context.Context) (steps []pathStep, err error) {
	t := w.transactor
	plan, reads := w.planSteps()
	results, err := t.kv.ReadCached(ctx, reads...)
	if err != nil {
		return nil, err
	}
	takeValue := func(isRead bool) (value *wire.Value) {
		if isRead {
			value, results = results[0].Value, results[1:]
		}
		return value
	}
	for _, planned := range plan {
		access, entry, stat := takeValue(true), takeValue(planned.readsEntry), takeValue(planned.readsStat)
		t.cache.recordValue(makeAccessKey(planned.inode), access)
		if planned.name == "" {
			return append(steps, pathStep{access, stat}), nil
		}
		if planned.readsStat {
			t.cache.subdirectories.recordEntry(planned.inode, planned.name, entry, stat)
		}
		if planned.readsEntry && planned.cached.next == nil && decodeEntry(planned.name, entry).isDirectory() {
			t.kv.ProxyPrefix(planned.inode, schema.EntryKey(planned.name))
		}
		if !planned.readsEntry {
			if entry = planned.cached.next; stat.GetTimestamp() != planned.cachedVersion {
				break
			}
		}
		t.cache.recordValue(makeEntryKey(planned.inode, planned.name), entry)
		steps = append(steps, pathStep{access, entry})
		if access.GetTimestamp() != planned.cached.access.GetTimestamp() || entry.GetTimestamp() != planned.cached.next.GetTimestamp() {
			break
		}
	}
	return steps, nil
}

// takeStep advances the walk. Only a step through an existing entry can be
// followed by another step of the same read.
func (w *pathWalk) takeStep(step pathStep) (isFinished bool, err error) {
	access := decodeAccess(w.inode, step.access)
	if access.getType() == syscall.S_IFLNK && w.parent != 0 && (len(w.names) > 0 || w.followsSymlink) {
		return false, w.followSymlink(access)
	}
	if len(w.names) == 0 && step.access != nil {
		w.access, w.attributes = access, makeAttributes(access, step.next)
		return true, nil
	}
	if access.isDirectory() && len(w.names) > 0 && w.names[0] == trailingSlash {
		w.names = w.names[1:]
		return false, nil
	}
	if w.parentAccess, err = decodeSearchableDirectory(w.credentials, w.inode, step.access); err != nil {
		return true, err
	}
	w.parent, w.name, w.names = w.inode, w.names[0], w.names[1:]
	switch {
	case w.stopsAtParent && len(w.names) == 0:
		return true, nil
	case w.name == ".":
		return false, nil
	case w.name == "..":
		w.inode = access.parent
		return false, nil
	}
	if err := validateName(w.name); err != nil {
		return true, err
	}
	w.entries = append(w.entries, entryVersion{makeEntryKey(w.parent, w.name), step.next.GetTimestamp()})
	if step.next == nil {
		w.isLastNameMissing = len(w.names) == 0
		return true, newEntryError(w.parent, w.name, syscall.ENOENT)
	}
	w.inode = decodeEntry(w.name, step.next).Inode
	return false, nil
}

// isProtectedSymlink is may_follow_link of Linux, which covers only the last component, and exempts not even root.
func (w *pathWalk) isProtectedSymlink(link accessRecord) bool {
	const sharedMode = syscall.S_ISVTX | syscall.S_IWOTH
	isLast := !slices.ContainsFunc(w.names, func(name string) bool { return name != "." && name != trailingSlash })
	return w.credentials.ProtectsSymlinks && isLast && w.parentAccess.mode&sharedMode == sharedMode &&
		link.userID != w.credentials.UserID && link.userID != w.parentAccess.userID
}

func (w *pathWalk) followSymlink(link accessRecord) error {
	if w.isProtectedSymlink(link) {
		return fmt.Errorf("fs.protected_symlinks forbids following the link %q of user %d in a sticky directory: %w", w.name, link.userID, syscall.EACCES)
	}
	target := link.target
	if w.symlinkCount++; w.symlinkCount > MaxSymlinkCount {
		return fmt.Errorf("path has more than %d symbolic links: %w", MaxSymlinkCount, syscall.ELOOP)
	}
	w.inode, w.names = w.parent, append(splitPath(target), w.names...)
	if strings.HasPrefix(target, "/") {
		w.inode = RootInode
	}
	return nil
}
