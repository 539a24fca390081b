package soak

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

const (
	treeClientCount    = 5
	treeCallsPerClient = 20
	treePause          = 80 * time.Millisecond
)

var (
	entryNames = [history.NameCount]string{"a", "b", "c", "d"}
	// treeKinds repeats a kind in proportion to its frequency.
	treeKinds = []history.TreeKind{
		history.Create, history.Create, history.Create, history.Link, history.Unlink, history.RemoveDirectory,
		history.Rename, history.Rename, history.Rename, history.RenameNoReplace, history.Exchange,
		history.Lookup, history.Lookup, history.List, history.List,
	}
	renameFlags = map[history.TreeKind]uint{history.RenameNoReplace: unix.RENAME_NOREPLACE, history.Exchange: unix.RENAME_EXCHANGE}
)

// treeRound races namespace calls on a few directories, which move too.
//
// Each call names one entry relative to a directory descriptor, because a longer
// path is not resolved atomically. The permission bits of an object hold its ID,
// so an object is identifiable even if the call that created it failed.
type treeRound struct {
	*round
	recorder[history.TreeOperation]
	initial history.Tree
}

// treeClient has a descriptor for each directory of the model.
type treeClient struct {
	*client
	tree        *treeRound
	directories [history.DirectoryCount]int
}

func executeTree(r *round) outcome {
	t := runTree(r, func(clients []*treeClient) {
		runConcurrently(len(clients), func(index int) { clients[index].runCalls() })
	})
	if t == nil {
		return outcome{}
	}
	return outcome{verify: t.verify, sizeBytes: 1}
}

// runTree creates the directories, and passes their clients to runClients. It returns nil if a fault prevented the creation.
func runTree(r *round, runClients func([]*treeClient)) *treeRound {
	t := &treeRound{round: r}
	r.lastWriteID.Store(history.DirectoryCount)
	clients := r.newClients(treeClientCount)
	owner := clients[0]
	paths := []string{"."}
	for index := 1; index < history.DirectoryCount; index++ {
		parent := owner.random.IntN(index)
		paths = append(paths, paths[parent]+"/"+entryNames[index])
		t.initial[parent][index] = history.GetDirectory(index)
		if !owner.try("mkdir", func() error { return unix.Mkdir(owner.getPath(paths[index]), uint32(index)) }) {
			return nil
		}
	}
	var treeClients []*treeClient
	for _, c := range clients {
		member := &treeClient{client: c, tree: t}
		for index, path := range paths {
			descriptor, isOpen := c.open(path, unix.O_RDONLY|unix.O_DIRECTORY)
			if !isOpen {
				return nil
			}
			defer c.close(descriptor)
			member.directories[index] = descriptor
		}
		treeClients = append(treeClients, member)
	}
	runClients(treeClients)
	return t
}

// verify looks up every name that is reachable from the root.
func (t *treeRound) verify(c *client) bool {
	if !(&treeClient{client: c, tree: t}).observeDirectory(0, ".") {
		return false
	}
	t.addViolation(history.CheckTree(t.initial, t.operations))
	return true
}

func (c *treeClient) observeDirectory(index int, path string) bool {
	descriptor, isOpen := c.open(path, unix.O_RDONLY|unix.O_DIRECTORY)
	if !isOpen {
		return false
	}
	defer c.close(descriptor)
	c.directories[index] = descriptor
	for name := range history.NameCount {
		lookup := c.runOperation(history.TreeOperation{Kind: history.Lookup, Entry: history.Entry{Directory: index, Name: name}})
		child := lookup.Object
		if lookup.IsIndeterminate() ||
			child.IsDirectory && child.ID < history.DirectoryCount && !c.observeDirectory(int(child.ID), path+"/"+entryNames[name]) {
			return false
		}
	}
	return !c.runOperation(history.TreeOperation{Kind: history.List, Entry: history.Entry{Directory: index}}).IsIndeterminate()
}

func (c *treeClient) drawEntry() history.Entry {
	return history.Entry{Directory: drawSkewed(c.random, history.DirectoryCount), Name: c.random.IntN(history.NameCount)}
}

// runCalls stops at the first indeterminate call, because each one multiplies the cost of the check.
func (c *treeClient) runCalls() {
	for range treeCallsPerClient {
		if !c.runRandomCall(treePause) {
			return
		}
	}
}

// runRandomCall returns false after an indeterminate call.
func (c *treeClient) runRandomCall(maxPause time.Duration) bool {
	c.pause(maxPause)
	operation := history.TreeOperation{Kind: treeKinds[c.random.IntN(len(treeKinds))], Entry: c.drawEntry(), Target: c.drawEntry()}
	if operation.Kind == history.Create {
		operation.Object = history.Object{ID: uint16(c.tree.lastWriteID.Add(1)), IsDirectory: c.random.IntN(4) == 0}
	}
	return !c.runOperation(operation).IsIndeterminate()
}

// runOperation makes the call, and records and returns it with its result.
func (c *treeClient) runOperation(operation history.TreeOperation) history.TreeOperation {
	directory, name := c.directories[operation.Entry.Directory], entryNames[operation.Entry.Name]
	var stat unix.Stat_t
	var invoke func() error
	switch operation.Kind {
	case history.Create:
		invoke = func() error { return createObject(directory, name, operation.Object) }
	case history.Link:
		return c.linkFile(operation)
	case history.Unlink:
		invoke = func() error { return unix.Unlinkat(directory, name, 0) }
	case history.RemoveDirectory:
		invoke = func() error { return unix.Unlinkat(directory, name, unix.AT_REMOVEDIR) }
	case history.Lookup:
		invoke = func() error { return unix.Fstatat(directory, name, &stat, 0) }
	case history.List:
		invoke = func() (err error) {
			operation.Listing, err = readListing(directory)
			return err
		}
	default:
		invoke = func() error {
			return unix.Renameat2(directory, name, c.directories[operation.Target.Directory], entryNames[operation.Target.Name], renameFlags[operation.Kind])
		}
	}
	operation.Call = c.record(string(operation.Kind), invoke)
	if operation.Kind == history.Lookup && operation.Err == nil {
		operation.Object = identifyObject(stat)
		// stat reads the attributes after it has resolved the name, as a separate step.
		if !operation.Object.IsDirectory {
			c.tree.add(history.TreeOperation{Call: operation.Call, Kind: history.CountLinks, Object: operation.Object, LinkCount: int(stat.Nlink)})
		}
	}
	c.tree.add(operation)
	return operation
}

// linkFile opens the object at operation.Target and, if the object is a file, links it at operation.Entry.
func (c *treeClient) linkFile(operation history.TreeOperation) history.TreeOperation {
	var descriptor int
	lookup := history.TreeOperation{Kind: history.Lookup, Entry: operation.Target}
	lookup.Call = c.record("open", func() (err error) {
		descriptor, err = unix.Openat(c.directories[lookup.Entry.Directory], entryNames[lookup.Entry.Name], unix.O_RDONLY|unix.O_CLOEXEC, 0)
		return err
	})
	if lookup.Err != nil {
		c.tree.add(lookup)
		return lookup
	}
	defer c.close(descriptor)
	// The mode never changes, so the cached one identifies the object even if it has been removed.
	var cached unix.Statx_t
	if !c.try("statx", func() error {
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MODE, &cached)
	}) {
		return lookup
	}
	lookup.Object = identifyObject(unix.Stat_t{Mode: uint32(cached.Mode)})
	c.tree.add(lookup)
	if lookup.Object.IsDirectory {
		return lookup
	}
	operation.Object = lookup.Object
	operation.Call = c.record("link", func() error {
		return unix.Linkat(unix.AT_FDCWD, getDescriptorPath(descriptor), c.directories[operation.Entry.Directory], entryNames[operation.Entry.Name], unix.AT_SYMLINK_FOLLOW)
	})
	c.tree.add(operation)
	return operation
}

func identifyObject(stat unix.Stat_t) history.Object {
	return history.Object{ID: uint16(stat.Mode & 0o777), IsDirectory: stat.Mode&unix.S_IFMT == unix.S_IFDIR}
}

func createObject(directory int, name string, object history.Object) error {
	if object.IsDirectory {
		return unix.Mkdirat(directory, name, uint32(object.ID))
	}
	descriptor, err := unix.Openat(directory, name, unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY|unix.O_CLOEXEC, uint32(object.ID))
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

func readListing(directory int) (listing history.Listing, err error) {
	if _, err := unix.Seek(directory, 0, unix.SEEK_SET); err != nil {
		return listing, err
	}
	types, err := listDirectory(directory)
	for name, entryType := range types {
		index := slices.Index(entryNames[:], name)
		if index < 0 {
			return listing, fmt.Errorf("unknown name %q is listed", name)
		}
		listing[index] = entryType
	}
	return listing, err
}
