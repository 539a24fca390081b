package treecopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/acl"
)

// OpenLocal returns the location of path, which need not exist. It follows a symbolic link. shardIndex is the field of the same name in Options.
func OpenLocal(path string, shardIndex int) (Location, error) {
	parent, name, err := resolveLocalPath(path)
	if err != nil {
		return Location{}, err
	}
	return newLocalLocation(parent, name, shardIndex), nil
}

// OpenLocalDestination is OpenLocal with the treatment of symbolic links of Cluster.OpenDestination.
func OpenLocalDestination(path string, shardIndex int, followsDirectoryLink bool) (Location, error) {
	flags := unix.O_DIRECTORY
	if !followsDirectoryLink {
		flags |= unix.O_NOFOLLOW
	}
	parent, err := openDescriptor(path, flags)
	name := "."
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) && !strings.HasSuffix(path, "/") {
		parent, name, err = descriptor(unix.AT_FDCWD).openParent(path)
	}
	if err != nil {
		return Location{}, err
	}
	return newLocalLocation(parent, name, shardIndex), nil
}

func newLocalLocation(parent descriptor, name string, shardIndex int) Location {
	tree := &localTree{rootPath: parent.getChildPath(name), temporaryPrefix: fmt.Sprintf(".nereid-cp-%d-", shardIndex+1), renameInDirectory: descriptor.renameChild}
	parentPath, _ := os.Readlink(parent.getPath()) // Without a name, no ancestor is compared.
	location := Location{parent: localDirectory{parent, tree, &sync.Mutex{}}, name: name, isLocal: true}
	absolutePath := filepath.Join("/", parentPath, name)
	location.walkAncestors = func() func(context.Context) (ancestor, error) {
		nextPath, nextNames := parent.getChildPath(name), absolutePath
		return func(ctx context.Context) (ancestor, error) {
			currentPath, next := nextPath, ancestor{findName: newNameFunction(filepath.Base(nextNames))}
			if nextPath, nextNames = nextPath+"/..", filepath.Dir(nextNames); name != "." && currentPath == parent.getChildPath(name) {
				nextPath = parent.getChildPath(".")
			}
			err := describeLocalAncestor(ctx, currentPath, &next)
			return next, err
		}
	}
	return location
}

func describeLocalAncestor(ctx context.Context, path string, result *ancestor) error {
	opened, err := openDescriptor(path, unix.O_NOFOLLOW)
	if err != nil {
		return err
	}
	defer opened.close()
	found, err := opened.findEntry(ctx, "")
	if err == nil && found.IsDirectory() {
		err = found.readACL(path)
	}
	if err == nil {
		result.attributes = found.Attributes
		result.origin, err = localInode{opened}.getOrigin(ctx)
	}
	if err == nil && result.origin.Inode > fs.RootInode {
		var status unix.Statx_t
		err = unix.Statx(int(opened), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status)
		result.hidesAncestors = status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
	}
	return err
}

// descriptor has O_PATH. Calls reach its inode through /proc, whatever has happened to its name.
type descriptor int

func openDescriptor(path string, flags int) (descriptor, error) {
	number, err := unix.Open(path, flags|unix.O_PATH|unix.O_CLOEXEC, 0)
	return descriptor(number), err
}

// openExpected fails unless path is still the inode of expected.
func openExpected(path string, expected *entry) (descriptor, error) {
	opened, err := openDescriptor(path, unix.O_NOFOLLOW)
	if err != nil {
		return opened, err
	}
	actual, err := opened.findEntry(context.Background(), "")
	if err == nil && !actual.isSameInode(expected) {
		err = errSourceChanged
	}
	if err != nil {
		opened.close()
	}
	return opened, err
}

func (d descriptor) getPath() string                 { return "/proc/self/fd/" + strconv.Itoa(int(d)) }
func (d descriptor) getChildPath(name string) string { return d.getPath() + "/" + name }
func (d descriptor) close()                          { _ = unix.Close(int(d)) }

// reopenFile returns a file that is open for reading. Its errors have name. Its reads keep the access time, if the caller may set that.
func (d descriptor) reopenFile(name string) (*os.File, error) {
	number, err := unix.Open(d.getPath(), unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NOATIME, 0)
	if errors.Is(err, unix.EPERM) {
		number, err = unix.Open(d.getPath(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	}
	return os.NewFile(uintptr(number), name), os.NewSyscallError("open", err)
}

// findEntry describes d itself if name is empty.
func (d descriptor) findEntry(_ context.Context, name string) (*entry, error) {
	var status unix.Statx_t
	if err := unix.Statx(int(d), name, unix.AT_EMPTY_PATH|unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status); err != nil {
		return nil, &os.PathError{Op: "stat", Path: name, Err: err}
	}
	decodeTime := func(value unix.StatxTimestamp) time.Time { return time.Unix(value.Sec, int64(value.Nsec)) }
	found := &entry{name: name, filesystemID: unix.Mkdev(status.Dev_major, status.Dev_minor), Attributes: &fs.Attributes{
		Inode: status.Ino, Mode: uint32(status.Mode), UserID: status.Uid, GroupID: status.Gid, LinkCount: status.Nlink, Size: int64(status.Size),
		Device:     uint32(unix.Mkdev(status.Rdev_major, status.Rdev_minor)),
		AccessTime: decodeTime(status.Atime), ModifyTime: decodeTime(status.Mtime), ChangeTime: decodeTime(status.Ctime),
		IsImmutable: status.Attributes&unix.STATX_ATTR_IMMUTABLE != 0,
	}}
	if status.Mask&unix.STATX_BTIME != 0 {
		found.BirthTime = decodeTime(status.Btime)
	}
	if found.IsDirectory() && name != "" {
		return found, found.readACL(d.getChildPath(name))
	}
	return found, nil
}

// readACL sets the access ACL of the local directory e, which permission.go needs.
func (e *entry) readACL(path string) error {
	value, err := readSizedValue(func(destination []byte) (int, error) { return unix.Lgetxattr(path, acl.AccessName, destination) })
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
		return nil
	} else if err != nil {
		return &os.PathError{Op: "read the ACL of", Path: e.name, Err: err}
	}
	if len(value) > 0 {
		_, e.ACLs.Access = acl.List(value).Split() // The kernel has validated it.
	}
	return nil
}

// localTree is what the directories below one Location share.
type localTree struct {
	rootPath, temporaryPrefix string
	// renameInDirectory is a field so that a test can change a file just before its replacement.
	renameInDirectory func(parent descriptor, oldName, newName string, flags uint) error
	// renameMutex orders the renames of a filesystem that cannot make them exclusive.
	renameMutex sync.Mutex
	// isMountDestination is set before the first change. outage is then the error of the first change that has met one.
	isMountDestination bool
	outage             atomic.Pointer[error]
}

// localDirectory implements writableDirectory.
type localDirectory struct {
	descriptor
	*localTree
	changeMutex *sync.Mutex
}

// changeEntry runs change, for which the kernel locks d. In an outage of a mount, the calls that wait
// for that lock time out one after another, and not even an exit ends them. They therefore wait here.
func (d localDirectory) changeEntry(change func() error) error {
	if !d.isMountDestination {
		return change()
	}
	d.changeMutex.Lock()
	defer d.changeMutex.Unlock()
	if outage := d.outage.Load(); outage != nil {
		return *outage
	}
	err := change()
	if isMountOutage(err) {
		d.outage.Store(&err)
	}
	return err
}

func (d localDirectory) listEntries(ctx context.Context) (map[string]*entry, error) {
	listing, err := d.reopenFile(".")
	if err != nil {
		return nil, err
	}
	defer listing.Close()
	names, err := listing.Readdirnames(0)
	entries := make(map[string]*entry, len(names))
	for _, name := range names {
		if found, err := d.findEntry(ctx, name); err == nil {
			entries[name] = found
		} else if !errors.Is(err, unix.ENOENT) {
			return nil, err
		}
	}
	return entries, err
}

func (d localDirectory) openDirectory(_ context.Context, child *entry) (directory, error) {
	opened, err := openExpected(d.getChildPath(child.name), child)
	return localDirectory{opened, d.localTree, &sync.Mutex{}}, err
}

func (d localDirectory) openInode(_ context.Context, child *entry) (inode, error) {
	opened, err := openExpected(d.getChildPath(child.name), child)
	return localInode{opened}, err
}

func (d localDirectory) openFile(_ context.Context, child *entry) (file, error) {
	opened, err := openExpected(d.getChildPath(child.name), child)
	if err != nil {
		return nil, err
	}
	defer opened.close()
	reopened, err := opened.reopenFile(child.name)
	return localFile{reopened}, err
}

type localFile struct{ file *os.File }

func (f localFile) ReadAt(_ context.Context, destination []byte, offset int64) (int, error) {
	length, err := f.file.ReadAt(destination, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return length, err
}

func (f localFile) SeekData(_ context.Context, offset int64) (int64, error) {
	return f.file.Seek(offset, unix.SEEK_DATA)
}

func (f localFile) SeekHole(_ context.Context, offset int64) (int64, error) {
	return f.file.Seek(offset, unix.SEEK_HOLE)
}

func (f localFile) Close(context.Context) error { return f.file.Close() }
