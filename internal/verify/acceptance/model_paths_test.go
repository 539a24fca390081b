package acceptance

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// modelCall runs once on each filesystem. Its paths are relative to the working directory.
type modelCall struct {
	description string
	run         func(descriptors *descriptorTable) (result any, err error)
}

// newPathCall returns a call that uses no descriptor and has no result.
func newPathCall(run func() error, format string, arguments ...any) modelCall {
	return modelCall{fmt.Sprintf(format, arguments...), func(*descriptorTable) (any, error) { return 0, run() }}
}

type callGenerator struct {
	*rand.Rand
	// mountIndex and user make the latest call.
	mountIndex int
	user       modelUser
	// paths are those that exist, and directories and files are subsets of them.
	paths, directories, files []string
	// slotMounts holds the index of the mount on which each slot was opened.
	slotMounts [modelSlotCount]int
}

func chooseOption[T any](g *callGenerator, options ...T) T {
	return options[g.IntN(len(options))]
}

func (g *callGenerator) listPaths(t *testing.T, root string) {
	g.paths, g.directories, g.files = nil, nil, nil
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		path, isBelowRoot := strings.CutPrefix(path, root+"/")
		if err != nil || !isBelowRoot {
			return err
		}
		g.paths = append(g.paths, path)
		if entry.IsDir() {
			g.directories = append(g.directories, path)
		} else if entry.Type().IsRegular() {
			g.files = append(g.files, path)
		}
		return nil
	}))
}

func (g *callGenerator) chooseName() string {
	if g.IntN(60) == 0 {
		return strings.Repeat("n", 255+g.IntN(2))
	}
	return chooseOption(g, "a", "b", "c", "\xff\n")
}

// choosePath returns one of candidates, or sometimes a path that may not exist.
func (g *callGenerator) choosePath(candidates []string) string {
	if len(candidates) == 0 || g.IntN(8) == 0 {
		return g.chooseNewPath()
	}
	return chooseOption(g, candidates...)
}

func (g *callGenerator) chooseNewPath() string {
	if g.IntN(4) == 0 {
		return g.chooseName()
	}
	return g.choosePath(chooseOption(g, g.directories, g.directories, g.directories, g.paths)) + "/" + g.chooseName()
}

// chooseMode avoids two cases in which Linux varies. One is a sticky directory
// that others can write, where the fs.protected_* settings add rules. The other
// is set-group-ID without group execute, which only some versions clear on a write.
func (g *callGenerator) chooseMode() uint32 {
	return chooseOption[uint32](g, 0o777, 0o777, 0o777, 0o775, 0o755, 0o707, 0o660, 0o070, 0o555, 0o1770, 0o2777, 0o2775, 0o4777, 0o6777)
}

func (g *callGenerator) generateCall() modelCall {
	g.mountIndex = g.IntN(modelMountCount)
	g.user = chooseOption(g, modelUser{}, modelUser{}, modelUser{1, 1, nil}, modelUser{2, 2, []int{1}}, modelUser{3, 3, []int{0, 2}})
	// In a tree without directories, nearly every call fails with EEXIST or ENOTDIR.
	if len(g.directories) < 3 {
		path := fmt.Sprint("directory", g.Uint32())
		return newPathCall(func() error { return unix.Mkdir(path, 0o777) }, "mkdir(%q)", path)
	}
	return chooseOption(g, g.generateCreation, g.generateRemoval, g.generateRename, g.generateAttributeChange, g.generateQuery,
		g.generateXattrCall, g.generateOpen, g.generateOpen, g.generateWrite, g.generateWrite, g.generateRead, g.generateRead,
		g.generateDescriptorCall, g.generateLockCall)()
}

func (g *callGenerator) generateCreation() modelCall {
	path, mode := g.chooseNewPath(), g.chooseMode()
	switch g.IntN(5) {
	case 0:
		// A target has no ".." and is relative, so it cannot leave the tree.
		target := chooseOption(g, g.chooseName(), g.chooseName()+"/"+g.chooseName())
		return newPathCall(func() error { return unix.Symlink(target, path) }, "symlink(%q, %q)", target, path)
	case 1:
		mode |= chooseOption[uint32](g, unix.S_IFREG, unix.S_IFSOCK)
		return newPathCall(func() error { return unix.Mknod(path, mode, 0) }, "mknod(%q, %#o)", path, mode)
	case 2:
		oldPath := g.choosePath(g.paths)
		return newPathCall(func() error { return unix.Link(oldPath, path) }, "link(%q, %q)", oldPath, path)
	default:
		return newPathCall(func() error { return unix.Mkdir(path, mode) }, "mkdir(%q, %#o)", path, mode)
	}
}

func (g *callGenerator) generateRemoval() modelCall {
	path, flags := g.choosePath(g.paths), chooseOption(g, 0, unix.AT_REMOVEDIR)
	return newPathCall(func() error { return unix.Unlinkat(unix.AT_FDCWD, path, flags) }, "unlinkat(%q, %#x)", path, flags)
}

func (g *callGenerator) generateRename() modelCall {
	oldPath, newPath := g.choosePath(g.paths), chooseOption(g, g.choosePath(g.paths), g.chooseNewPath())
	flags := chooseOption[uint](g, 0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE)
	return newPathCall(func() error { return unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, flags) },
		"renameat2(%q, %q, %d)", oldPath, newPath, flags)
}

func (g *callGenerator) chooseTime() unix.Timespec {
	explicitTime := unix.Timespec{Sec: g.Int64N(maxExplicitSeconds), Nsec: g.Int64N(1e9)}
	return chooseOption(g, explicitTime, explicitTime, unix.Timespec{Nsec: unix.UTIME_NOW}, unix.Timespec{Nsec: unix.UTIME_OMIT})
}

func (g *callGenerator) generateAttributeChange() modelCall {
	path := g.choosePath(g.paths)
	switch g.IntN(4) {
	case 0:
		mode := g.chooseMode()
		return newPathCall(func() error { return unix.Chmod(path, mode) }, "chmod(%q, %#o)", path, mode)
	case 1:
		// With two IDs of -1, the kernel sends the mount no change to check.
		userID, groupID := g.IntN(4)-1, g.IntN(4)
		return newPathCall(func() error { return unix.Lchown(path, userID, groupID) }, "lchown(%q, %d, %d)", path, userID, groupID)
	case 2:
		size := g.chooseLength()
		return newPathCall(func() error { return unix.Truncate(path, size) }, "truncate(%q, %d)", path, size)
	default:
		times := []unix.Timespec{g.chooseTime(), g.chooseTime()}
		return newPathCall(func() error { return unix.UtimesNanoAt(unix.AT_FDCWD, path, times, unix.AT_SYMLINK_NOFOLLOW) }, "utimensat(%q, %v)", path, times)
	}
}

func (g *callGenerator) generateQuery() modelCall {
	path := g.choosePath(g.paths) + chooseOption(g, "", "", "", "/")
	switch g.IntN(5) {
	case 0:
		mask := g.Uint32N(8)
		return newPathCall(func() error { return unix.Faccessat2(unix.AT_FDCWD, path, mask, unix.AT_EACCESS) }, "access(%q, %d)", path, mask)
	case 1:
		return modelCall{fmt.Sprintf("readlink(%q)", path), func(*descriptorTable) (any, error) { return os.Readlink(path) }}
	case 2:
		return modelCall{fmt.Sprintf("list(%q)", path), func(*descriptorTable) (any, error) { return os.ReadDir(path) }}
	default:
		flags := chooseOption(g, 0, unix.AT_SYMLINK_NOFOLLOW)
		return modelCall{fmt.Sprintf("fstatat(%q, %#x)", path, flags), func(*descriptorTable) (any, error) {
			var status unix.Stat_t
			err := unix.Fstatat(unix.AT_FDCWD, path, &status, flags)
			return describeStatus(&status), err
		}}
	}
}

func (g *callGenerator) generateXattrCall() modelCall {
	path, name := g.choosePath(g.paths), chooseOption(g, "user.a", "user.b")
	switch g.IntN(5) {
	case 0:
		return newPathCall(func() error { return unix.Lremovexattr(path, name) }, "lremovexattr(%q, %s)", path, name)
	case 1:
		value := make([]byte, chooseOption(g, 4, 100))
		return modelCall{fmt.Sprintf("lgetxattr(%q, %s, %d)", path, name, len(value)), func(*descriptorTable) (any, error) {
			length, err := unix.Lgetxattr(path, name, value)
			return value[:max(length, 0)], err
		}}
	case 2:
		return modelCall{fmt.Sprintf("llistxattr(%q)", path), func(*descriptorTable) (any, error) {
			list := make([]byte, 1000)
			length, err := unix.Llistxattr(path, list)
			names := slices.Sorted(strings.SplitSeq(string(list[:max(length, 0)]), "\x00"))
			// A security module may label the local files.
			return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "user.") }), err
		}}
	default:
		value, flags := g.generateData(g.Int64N(10)), g.IntN(3)
		return newPathCall(func() error { return unix.Lsetxattr(path, name, value, flags) }, "lsetxattr(%q, %s, %x, %d)", path, name, value, flags)
	}
}
