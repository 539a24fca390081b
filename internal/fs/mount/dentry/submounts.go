package dentry

// When a lookup shows that a name has gone, the kernel detaches every mount on it or below it (d_invalidate). If another
// client has only renamed that directory, the mount first moves the kernel's entry, which takes those mounts along.
// A LOOKUP reply that gives the new name the existing node does that (d_splice_alias). See journal/bugs/k9-bind-mounts.md.

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// submountScanFactor is the time from one search for mounts to the next, in multiples of its duration.
const submountScanFactor = 4

// errMoveDeferred accompanies a node that answers a revalidation without a new binding. The kernel then drops
// the entry that it has revalidated, and repeats the LOOKUP under the lock of the parent, which excludes renames.
var errMoveDeferred = errors.New("the directory must not be rebound by a revalidation")

// submountKeeper follows the mounts on the directories of this filesystem, in every mount namespace that /proc shows.
type submountKeeper struct {
	environment
	lastLookups *lastLookups
	// ownCalls maps the ID of a thread to the *fileMove or *insertion that it is making.
	ownCalls sync.Map

	mutex sync.Mutex
	// descriptor reports each change of the namespace of this process once. It is -1 if /proc is unavailable.
	descriptor int
	// nextScanTime spares a listing of many renamed directories a search of all namespaces for each.
	nextScanTime time.Time
	// directories holds, by inode, each directory on the path to one of them.
	directories map[uint64]*Node
	// files is the set of the regular files that have a mount on them.
	files map[*Node]struct{}
	// formerNames maps each nodeName from which one of directories has been rebound to its *Node. The kernel may
	// have yet to move it, a late reply can move it back, and a revalidation of any of those names can still be queued.
	formerNames sync.Map
	// movingNodes is the set of the nodes for which startMove has a call in progress.
	movingNodes sync.Map
	// These count those calls, and the calls of startFileMove.
	startedMoveCount, endedMoveCount atomic.Uint64
	// callerMoveCount counts the directories that the lookups of other threads have rebound, possibly to an outdated name.
	callerMoveCount atomic.Uint64
	// retryingThreads has the ID of each thread whose call the kernel may repeat because a move has yet to end.
	// The value is a func() bool that reports whether the call has failed.
	retryingThreads sync.Map
	// moveMutex serializes the attempts of those calls, each of which can move another directory out of its path.
	moveMutex sync.Mutex
}

func openSubmountKeeper(shared environment, lookups *lastLookups) *submountKeeper {
	descriptor, _ := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return &submountKeeper{environment: shared, lastLookups: lookups, descriptor: descriptor, directories: map[uint64]*Node{}, files: map[*Node]struct{}{}}
}

func (k *submountKeeper) close() { _ = unix.Close(k.descriptor) }

// recordOwnCall attributes the requests of the calling thread to call, until endCall. It must be called within RunOwnCall.
func (k *submountKeeper) recordOwnCall(call any) (endCall func()) {
	threadID := uint32(unix.Gettid())
	k.ownCalls.Store(threadID, call)
	return func() { k.ownCalls.Delete(threadID) }
}

// listSubmountEntries returns the kernel's entries of the directories and regular files that have a mount on them or below them.
func (k *submountKeeper) listSubmountEntries() map[nodeName]*Node {
	entries := map[nodeName]*Node{}
	for _, path := range caller.ListSubmountPaths(k.Connection.GetDevice()) {
		parentID := uint64(fuse.FUSE_ROOT_ID)
		for component := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
			name := nodeName{parentID, component}
			bound := k.Nodes.findBinding(name)
			if former, isFormer := k.formerNames.Load(name); isFormer && bound == nil {
				bound = former.(*Node)
			}
			if bound == nil || !bound.IsRegular && !bound.IsDirectory() {
				break
			}
			entries[name], parentID = bound, bound.ID
		}
	}
	return entries
}

// findDepartedDirectory returns the last directory under name if there is a mount on it or below it, and whether the kernel still has it there.
func (k *submountKeeper) findDepartedDirectory(name nodeName, bound *Node) (departed *Node, isAtName bool) {
	departed = bound
	if former, isFormer := k.formerNames.Load(name); isFormer && bound == nil {
		departed = former.(*Node)
	}
	if departed == nil || !departed.IsDirectory() || departed.move.Load() != nil || k.findSubmountDirectory(departed.Inode) != departed {
		return nil, false
	}
	startTime := time.Now()
	entries := k.listSubmountEntries()
	// No search removes a directory during a move, which may have taken its last mount and need its name.
	if k.Nodes.findBinding(name) == departed && !slices.Contains(slices.Collect(maps.Values(entries)), departed) && !k.isBelowPlaceholder(departed) {
		if k.Nodes.mayHaveMovedSince(departed, startTime) {
			return departed, true
		}
		return nil, false
	}
	return departed, entries[name] == departed
}

// findSubmountDirectory returns the node of inode if there is a mount on it or below it, and otherwise nil.
func (k *submountKeeper) findSubmountDirectory(inode uint64) *Node {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.updateSubmountsLocked(true)
	return k.directories[inode]
}

// prepareExchange precedes a local exchange of two nodes, which may be nil. A search that overlaps it attributes the mounts of each to the other.
func (k *submountKeeper) prepareExchange(nodes ...*Node) {
	for _, n := range nodes {
		if n != nil && n.IsDirectory() {
			k.hasKnownSubmount(n)
		}
	}
}

// replacesMountPoint reports whether the separate node of an appender would detach a mount on name.
func (k *submountKeeper) replacesMountPoint(name nodeName, appenderNode *Node) bool {
	bound := k.Nodes.findBinding(name)
	if bound == nil || bound == appenderNode {
		return false
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.updateSubmountsLocked(true)
	_, hasMount := k.files[bound]
	return hasMount
}

// updateSubmountsLocked follows the changes of this namespace. Nothing reports the changes of others, so it looks for them only with mayDetach.
func (k *submountKeeper) updateSubmountsLocked(mayDetach bool) {
	startTime := time.Now()
	count, _ := unix.Poll([]unix.PollFd{{Fd: int32(k.descriptor), Events: unix.POLLPRI}}, 0)
	isScanDue := mayDetach && !startTime.Before(k.nextScanTime)
	// Most changes of this namespace concern other filesystems.
	if !isScanDue && (count <= 0 || len(k.directories)+len(k.files) == 0 && !caller.HasOwnSubmount(k.Connection.GetDevice())) {
		return
	}
	endedMoveCount := k.endedMoveCount.Load()
	entries := k.listSubmountEntries()
	// During a move or a local rename, the mount tables and the bindings can disagree. No binding leads into a placeholder.
	if k.startedMoveCount.Load() == endedMoveCount {
		maps.DeleteFunc(k.directories, func(_ uint64, directory *Node) bool {
			return !k.isBelowPlaceholder(directory) && !k.Nodes.mayHaveMovedSince(directory, startTime)
		})
		maps.DeleteFunc(k.files, func(file *Node, _ struct{}) bool { return !k.isBelowPlaceholder(file) })
	}
	for _, entry := range entries {
		if entry.IsRegular {
			k.files[entry] = struct{}{}
		} else {
			k.directories[entry.Inode] = entry
		}
	}
	for name, former := range k.formerNames.Range {
		if k.directories[former.(*Node).Inode] != former {
			k.formerNames.CompareAndDelete(name, former)
		}
	}
	if mayDetach {
		k.nextScanTime = startTime.Add(submountScanFactor * time.Since(startTime))
	}
}

func (k *submountKeeper) isBelowPlaceholder(n *Node) bool {
	return slices.ContainsFunc(k.Nodes.listAncestry(n), func(ancestor *Node) bool { return ancestor.isInPlaceholder.Load() })
}

// keepSubmounts precedes the reply to a LOOKUP of name, which has begun at previous, and has found attributes or, if attributes are nil, no entry.
// It returns the node that the reply must have, or nil.
func (k *submountKeeper) keepSubmounts(ctx context.Context, threadID uint32, parent *Node, name nodeName, previous bindingVersion, attributes *fs.Attributes) (*Node, error) {
	kept, err := k.followRemoteMove(ctx, threadID, parent, name, previous, attributes)
	if err == nil && k.mayAliasRenameSource(threadID, name, kept) {
		k.retryingThreads.Store(threadID, func() bool { return true })
		return nil, unix.ESTALE
	}
	return kept, err
}

// followRemoteMove is keepSubmounts for a caller that makes no rename.
func (k *submountKeeper) followRemoteMove(ctx context.Context, threadID uint32, parent *Node, name nodeName, previous bindingVersion, attributes *fs.Attributes) (kept *Node, _ error) {
	bound := previous.node
	if isNodeOf(bound, attributes) {
		return bound, nil
	}
	// Any other reply would detach the entry that the kernel is revalidating, or resolve the old name.
	if departed, isAtName := k.findDepartedDirectory(name, bound); departed != nil && !isNodeOf(departed, attributes) {
		if !isAtName && k.Inspector.IsRevalidating(threadID) || isAtName && k.followDirectory(ctx, threadID, parent, departed, attributes != nil) {
			return nil, ErrKeepEntry
		}
	}
	// A directory without a node has no mount. Its lookup holds the lock of the parent, and must not wait for a scan.
	if attributes != nil && attributes.IsDirectory() && k.Nodes.HasNode(attributes.Inode) {
		if moved := k.findSubmountDirectory(attributes.Inode); moved != nil {
			if k.prepareMove(ctx, k.Nodes.getName(moved), moved) != nil {
				return nil, ErrKeepEntry
			}
			// The kernel can keep the entry of bound: a rename may hold it, or may have put it in place of the revalidated one.
			if bound != nil && k.Inspector.IsRevalidating(threadID) {
				return moved, errMoveDeferred
			}
			isOwnThread := k.IsOwnThread(threadID)
			hasName, err := k.Nodes.rebindAfterLookup(moved, name, previous, func(formerName nodeName) {
				moved.hasMovedRemotely.Store(true)
				if k.formerNames.Store(formerName, moved); !isOwnThread {
					k.callerMoveCount.Add(1)
				}
			})
			if err != nil {
				return nil, err
			}
			if hasName {
				kept = moved
			}
			if !isOwnThread {
				k.startMove(moved, k.Nodes.getPath(moved)) // The caller may itself hold the locks of a rename.
				k.retryingThreads.Store(threadID, func() bool { return !k.hasEntryAtBoundName(moved) })
			}
		}
	}
	return kept, nil
}

// followDirectory serves a LOOKUP of the name in parent that departed has left, and reports whether the kernel's entry will move.
func (k *submountKeeper) followDirectory(ctx context.Context, threadID uint32, parent, departed *Node, isNameTaken bool) bool {
	paths, err := k.findCurrentPaths(ctx, departed)
	switch {
	case err != nil:
		return true
	case !k.IsOwnThread(threadID):
		return k.moveDirectories(ctx, paths)
	case isNameTaken:
		return k.vacateName(parent, paths)
	}
	return len(paths) > 0 // The move that makes this lookup has an outdated path, and reads it again.
}

// WaitBeforeRetry precedes each GETATTR. The kernel repeats a call only once after ESTALE. That begins with a permission
// check, during which the thread holds no lock that a move needs. All uninspectable callers can have thread ID 0.
func (r *Resolver) WaitBeforeRetry(ctx context.Context, threadID uint32) {
	k := r.submounts
	if hasFailed, isRecorded := k.retryingThreads.LoadAndDelete(threadID); isRecorded && threadID != 0 && hasFailed.(func() bool)() {
		k.waitForSubmountMoves(ctx)
	}
}

func (k *submountKeeper) waitForSubmountMoves(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ownLookupTimeout)
	defer cancel()
	for k.endedMoveCount.Load() != k.startedMoveCount.Load() {
		if !clock.Sleep(ctx, kernelPollInterval) {
			return
		}
	}
}

// findDirectoryPath returns the current path of a directory from the root of the mount.
func (k *submountKeeper) findDirectoryPath(ctx context.Context, inode uint64) (string, error) {
	return k.FileSystem.FindPathBelow(ctx, k.Nodes.FindNode(fuse.FUSE_ROOT_ID).Inode, inode)
}

// findCurrentPaths returns the path of directory or, if directory has been removed, the paths of its former subdirectories that lead to a mount.
func (k *submountKeeper) findCurrentPaths(ctx context.Context, directory *Node) (map[*Node]string, error) {
	path, err := k.findDirectoryPath(ctx, directory.Inode)
	if errno := fs.GetErrno(err); errno != unix.ENOENT && errno != unix.ESTALE {
		return map[*Node]string{directory: path}, err
	}
	return k.findChildPaths(ctx, directory)
}

// findChildPaths applies findCurrentPaths to each directory that the kernel has in directory and that leads to a mount.
func (k *submountKeeper) findChildPaths(ctx context.Context, directory *Node) (map[*Node]string, error) {
	paths := map[*Node]string{}
	for name, child := range k.listSubmountEntries() {
		if name.parentID != directory.ID || child.IsRegular {
			continue
		}
		childPaths, err := k.findCurrentPaths(ctx, child)
		if err != nil {
			return nil, err
		}
		maps.Copy(paths, childPaths)
	}
	return paths, nil
}

// vacateName serves a move whose path needs the name in parent under which the kernel still has the directories of paths.
// Their own paths can need the name that it leaves, so they go to a placeholder first. It reports false if that is impossible.
func (k *submountKeeper) vacateName(parent *Node, paths map[*Node]string) (mustRepeat bool) {
	for directory, path := range paths {
		k.formerNames.Store(k.Nodes.getName(directory), directory)
		k.Nodes.recordFormerBinding(directory)
		if err := k.insertPlaceholder(parent, directory); err == nil && directory.isInPlaceholder.Load() {
			mustRepeat = true
			k.startMove(directory, path)
		} else {
			mustRepeat = mustRepeat || err != nil
			k.Nodes.deleteFormerBinding(directory)
		}
	}
	return mustRepeat
}

// moveDirectories reports false if the kernel will move none of the directories of paths.
func (k *submountKeeper) moveDirectories(ctx context.Context, paths map[*Node]string) (willMove bool) {
	for directory, path := range paths {
		willMove = k.moveDirectory(ctx, directory, path) || willMove
	}
	return willMove
}

func (k *submountKeeper) moveDirectory(ctx context.Context, directory *Node, path string) (willMove bool) {
	// A caller that repeats its call must not keep the lock that the move needs.
	if _, isMoving := k.movingNodes.Load(directory); isMoving {
		return true
	}
	select {
	case hasMoved := <-k.startMove(directory, path):
		if hasMoved && k.hasEntryAtBoundName(directory) {
			return true
		}
		k.Nodes.deleteFormerBinding(directory)
		currentPath, _ := k.findDirectoryPath(ctx, directory.Inode)
		return hasMoved || currentPath != path
	case <-time.After(moveTimeout): // The caller may hold the lock of a parent.
		return true
	}
}

// hasEntryAtBoundName reports whether no mount table shows directory under another name.
func (k *submountKeeper) hasEntryAtBoundName(directory *Node) bool {
	for name, entry := range k.listSubmountEntries() {
		if entry == directory && name != k.Nodes.getName(directory) {
			return false
		}
	}
	return true
}

// startMove looks up path until the kernel has moved its entry of directory there, and returns the channel that reports its success.
func (k *submountKeeper) startMove(directory *Node, path string) <-chan bool {
	result := make(chan bool, 1)
	k.movingNodes.Store(directory, nil)
	k.startedMoveCount.Add(1)
	k.tasks.StartTask(func() {
		defer k.endedMoveCount.Add(1)
		defer k.movingNodes.Delete(directory)
		ctx, cancel := context.WithTimeout(k.ctx, k.FileSystem.GetCallTimeout())
		defer cancel()
		err := k.runMove(ctx, directory, path)
		if err != nil {
			k.Nodes.deleteFormerBinding(directory)
		}
		result <- err == nil
	})
	return result
}

// runMove repeats attemptMove while that may have failed because another client has renamed directory again,
// or because a lookup that has read an earlier name has moved the entry back.
func (k *submountKeeper) runMove(ctx context.Context, directory *Node, path string) error {
	// Only the change time shows a rename to another name and back.
	for lastChangeTime := (time.Time{}); ; {
		callerMoveCount := k.callerMoveCount.Load()
		err := k.RunOwnCall(func() error {
			for {
				// The kernel only tries the locks of a rename, and gives ESTALE if one is held.
				if err := k.attemptMove(ctx, directory, path); !errors.Is(err, unix.ESTALE) || !clock.Sleep(ctx, kernelPollInterval) {
					return err
				}
			}
		})
		if err == nil {
			return nil
		}
		attributes, attributesError := k.FileSystem.GetAttributes(ctx, directory.Inode)
		currentPath, pathError := k.findDirectoryPath(ctx, directory.Inode)
		if attributesError != nil || pathError != nil {
			return err
		}
		mayBeOutdated := errors.Is(err, unix.EINTR) || currentPath != path || !attributes.ChangeTime.Equal(lastChangeTime) ||
			k.callerMoveCount.Load() != callerMoveCount
		if !mayBeOutdated || !clock.Sleep(ctx, kernelPollInterval) {
			return err
		}
		path, lastChangeTime = currentPath, attributes.ChangeTime
	}
}

// attemptMove must be called within RunOwnCall.
func (k *submountKeeper) attemptMove(ctx context.Context, directory *Node, path string) error {
	k.moveMutex.Lock()
	defer k.moveMutex.Unlock()
	// The GETATTR of the root is answered at once for an own call.
	if err := k.confirmGrants(ctx, k.Nodes.FindNode(fuse.FUSE_ROOT_ID)); err != nil {
		return err
	}
	descriptor, err := k.Connection.OpenPath(path, unix.O_PATH)
	if err != nil {
		return err
	}
	_ = unix.Close(descriptor)
	// The path can have led into another mount, or to another directory.
	if filepath.Clean(k.Nodes.getPath(directory)) != filepath.Clean(path) || k.Nodes.findBinding(k.Nodes.getName(directory)) != directory {
		return unix.ENOENT
	}
	directory.isInPlaceholder.Store(false)
	return nil
}
