package caller

import (
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// readStatArguments returns the directory descriptor and the path of a stat call. The path is empty for fstat and for other calls.
func readStatArguments(threadID uint32, call systemCall) (directory int, path string) {
	switch call.number {
	case systemCallStat, systemCallLstat:
		return unix.AT_FDCWD, readPath(threadID, call.arguments[0])
	case unix.SYS_NEWFSTATAT, unix.SYS_STATX:
		return int(int32(call.arguments[0])), readPath(threadID, call.arguments[1])
	}
	return 0, ""
}

// StatPath describes the path of a stat call.
type StatPath struct {
	// StartInode is where the path enters the filesystem, and NameCount is the number of names
	// that follow. NameCount is 0 if the thread is in another call, or if either is uncertain.
	StartInode uint64
	NameCount  int

	origin pathOrigin
}

// pathOrigin is a path and the directory to which it is relative.
type pathOrigin struct {
	path           string
	mountID, inode uint64
}

// LocateStatPath returns the path of a thread's stat call within the filesystem of device.
// previous is the result for the last step of the same walk, or zero.
func (i *Inspector) LocateStatPath(threadID uint32, device uint64, previous StatPath) StatPath {
	call, err := i.readSystemCall(threadID)
	if err != nil {
		return StatPath{}
	}
	directory, path := readStatArguments(threadID, call)
	names := strings.FieldsFunc(path, func(character rune) bool { return character == '/' })
	if len(names) == 0 || slices.Contains(names, ".") || slices.Contains(names, "..") {
		return StatPath{}
	}
	start := threadFile{threadID, "fd/" + strconv.Itoa(directory)}
	if path[0] == '/' {
		start.name = "root"
	} else if directory == unix.AT_FDCWD {
		start.name = "cwd"
	}
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, start.getPath(), unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_MNT_ID, &status) != nil {
		return StatPath{}
	}
	located := StatPath{origin: pathOrigin{path, status.Mnt_id, status.Ino}}
	if located.origin == previous.origin {
		return previous
	}
	located.StartInode, located.NameCount = findFirstInode(start.getPath(), names, device)
	return located
}

// findFirstInode resolves names from startPath up to the first inode on device, and returns
// that and the number of remaining names, or zeros. It sends no request to a filesystem.
func findFirstInode(startPath string, names []string, device uint64) (inode uint64, nameCount int) {
	const flags = unix.O_PATH | unix.O_CLOEXEC
	directory, err := unix.Open(startPath, flags, 0)
	for ; err == nil; names = names[1:] {
		defer unix.Close(directory)
		var status unix.Statx_t
		if len(names) == 0 || unix.Statx(directory, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status) != nil {
			break
		}
		if unix.Mkdev(status.Dev_major, status.Dev_minor) == device {
			return status.Ino, len(names)
		}
		directory, err = unix.Openat2(directory, names[0], &unix.OpenHow{Flags: flags, Resolve: resolveCached | unix.RESOLVE_NO_SYMLINKS})
	}
	return 0, 0
}

// resolveCached is RESOLVE_CACHED of openat2(2).
const resolveCached = 0x20

// MayBeAscending reports whether a thread may just have resolved "..", in a call that the kernel repeats after ESTALE.
func (i *Inspector) MayBeAscending(threadID uint32) bool {
	call, err := i.readSystemCall(threadID)
	if err != nil {
		return false
	}
	// A rename resolves two directories in succession, without a lookup between them.
	if paths := i.GetChangedPaths(threadID); len(paths) == 2 {
		return slices.ContainsFunc(paths, HasParent)
	}
	_, path := readStatArguments(threadID, call)
	return path != "" || call.number == unix.SYS_EXECVE || slices.Contains(permissionOnlyCalls, call.number)
}
