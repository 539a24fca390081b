package fs_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

var modelSeedCount = flag.Uint64("model-seeds", 6, "number of seeds for TestRandomCallsMatchLinux")

// TestRandomCallsMatchLinux makes each call on one of two clients and on a local
// directory, and compares the errno and the resulting trees. Alternating between
// the clients makes their cached values stale.
func TestRandomCallsMatchLinux(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("making system calls as several users needs root")
	}
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) { compareWithLinux(t, cluster, seed) })
		})
	}
}

func compareWithLinux(t *testing.T, cluster *testCluster, seed uint64) {
	const callCount, comparisonInterval = 1200, 20
	clients, local := cluster.openClients(2), newLocalTree(t)
	require.NoError(t, getError(clients[0].SetAttributes(t.Context(), superuser, fs.RootInode, fs.AttributeChanges{Mode: new(uint32(0o777))})))
	generator := &callGenerator{Rand: rand.New(rand.NewPCG(seed, 0)), ctx: t.Context()}
	var history []string
	var successCount int
	for index := range callCount {
		generator.client = clients[generator.IntN(len(clients))]
		generator.user = choose(generator, superuser, superuser, superuser, makeUser(1, 1), makeUser(1, 1), makeUser(2, 2, 1), makeUser(3, 3))
		call := generator.generateCall()
		expected, err := local.runAs(generator.user, call.runLocally), call.run()
		history = append(history[max(len(history)-comparisonInterval, 0):], fmt.Sprintf("user %d: %s: %v\n", generator.user.UserID, call.description, expected))
		require.Equal(t, fs.GetErrno(expected), fs.GetErrno(err), "error: %v\n%s", err, history)
		if expected == nil {
			successCount++
		}
		expectedStates := local.readState()
		generator.paths = slices.Sorted(maps.Keys(expectedStates))
		generator.directories = slices.DeleteFunc(slices.Clone(generator.paths), func(path string) bool {
			return expectedStates[path].Mode&syscall.S_IFMT != syscall.S_IFDIR
		})
		if index%comparisonInterval == comparisonInterval-1 {
			states := map[string]inodeState{}
			generator.client.addStates(states, ".")
			require.Equal(t, expectedStates, states, "%s", history)
		}
	}
	require.Greater(t, successCount, callCount/5, "the generator must produce enough valid calls")
}

type modelCall struct {
	description     string
	runLocally, run func() error
}

type callGenerator struct {
	*rand.Rand
	ctx    context.Context
	client *testClient
	user   fs.Credentials
	// paths are those that exist, and directories are a subset of them.
	paths, directories []string
}

func choose[T any](generator *callGenerator, options ...T) T {
	return options[generator.IntN(len(options))]
}

func (g *callGenerator) chooseName() string { return choose(g, "a", "b", "c", "d", "e", "f", "g", "h") }

// chooseOldPath returns a path that probably exists.
func (g *callGenerator) chooseOldPath() string {
	if len(g.paths) == 0 || g.IntN(8) == 0 {
		return g.chooseNewPath()
	}
	return choose(g, g.paths...)
}

func (g *callGenerator) chooseNewPath() string {
	if len(g.paths) == 0 || g.IntN(4) == 0 {
		return g.chooseName()
	}
	if len(g.directories) > 0 && g.IntN(4) > 0 {
		return choose(g, g.directories...) + "/" + g.chooseName()
	}
	return choose(g, g.paths...) + "/" + g.chooseName()
}

// chooseMode avoids two cases in which Linux varies. One is a sticky directory
// that others can write, where the fs.protected_* settings add rules. The other
// is set-group-ID without group execute, which only some versions clear on a write.
func (g *callGenerator) chooseMode() uint32 {
	return choose[uint32](g, 0o777, 0o777, 0o777, 0o775, 0o755, 0o707, 0o660, 0o070, 0o555, 0o1770, 0o2777, 0o2775, 0o4777, 0o6777)
}

// inParent returns the call that resolves the parent of path and then runs call.
func (g *callGenerator) inParent(path string, call func(parent uint64, name string) error) func() error {
	return func() error {
		parent, name, err := g.client.ResolveParent(g.ctx, g.user, path)
		if err != nil {
			return err
		}
		return call(parent, name)
	}
}

func (g *callGenerator) onInode(path string, followsSymlink bool, call func(inode uint64) error) func() error {
	return func() error {
		attributes, err := g.client.ResolvePath(g.ctx, g.user, path, followsSymlink)
		if err != nil {
			return err
		}
		return call(attributes.Inode)
	}
}

func (g *callGenerator) changeAttributes(path string, followsSymlink bool, changes fs.AttributeChanges) func() error {
	return g.onInode(path, followsSymlink, func(inode uint64) error {
		return getError(g.client.SetAttributes(g.ctx, g.user, inode, changes))
	})
}

func (g *callGenerator) generateCall() modelCall {
	// In a tree of a few files, nearly every call fails with EEXIST or ENOTDIR.
	if len(g.directories) < 5 {
		return g.generateMkdir(fmt.Sprint("directory", g.Uint32()), 0o777)
	}
	return choose(g, g.generateCreation, g.generateCreation, g.generateRemoval, g.generateRename, g.generateRename,
		g.generateOpen, g.generateOpen, g.generateAttributeCall, g.generateAttributeCall, g.generateXattrCall)()
}

func (g *callGenerator) generateCreation() modelCall {
	path, mode := g.chooseNewPath(), g.chooseMode()
	switch g.IntN(6) {
	case 0:
		// A target has no ".." and is relative, so it cannot leave the local directory.
		target := choose(g, g.chooseName(), g.chooseName()+"/"+g.chooseName())
		return modelCall{fmt.Sprint("symlink ", target, " ", path), func() error { return unix.Symlink(target, path) },
			g.inParent(path, func(parent uint64, name string) error {
				return getError(g.client.MakeSymlink(g.ctx, g.user, parent, name, target))
			})}
	case 1:
		mode |= choose[uint32](g, syscall.S_IFREG, syscall.S_IFSOCK)
		return modelCall{fmt.Sprintf("mknod %s %#o", path, mode), func() error { return unix.Mknod(path, mode, 0) },
			g.inParent(path, func(parent uint64, name string) error {
				return getError(g.client.MakeNode(g.ctx, g.user, parent, name, mode, 0))
			})}
	case 2:
		// fs.protected_hardlinks is a rule of the kernel, from which the superuser is exempt.
		g.user = superuser
		oldPath := g.chooseOldPath()
		return modelCall{fmt.Sprint("link ", oldPath, " ", path), func() error { return unix.Link(oldPath, path) },
			g.onInode(oldPath, false, func(inode uint64) error {
				return g.inParent(path, func(parent uint64, name string) error {
					return getError(g.client.Link(g.ctx, g.user, inode, parent, name))
				})()
			})}
	default:
		return g.generateMkdir(path, mode)
	}
}

func (g *callGenerator) generateMkdir(path string, mode uint32) modelCall {
	return modelCall{fmt.Sprintf("mkdir %s %#o", path, mode), func() error { return unix.Mkdir(path, mode) },
		g.inParent(path, func(parent uint64, name string) error {
			return getError(g.client.MakeDirectory(g.ctx, g.user, parent, name, mode))
		})}
}

func (g *callGenerator) generateRemoval() modelCall {
	path := g.chooseOldPath()
	if g.IntN(2) == 0 {
		return modelCall{"rmdir " + path, func() error { return unix.Rmdir(path) },
			g.inParent(path, func(parent uint64, name string) error { return g.client.RemoveDirectory(g.ctx, g.user, parent, name) })}
	}
	return modelCall{"unlink " + path, func() error { return unix.Unlink(path) },
		g.inParent(path, func(parent uint64, name string) error { return g.client.Unlink(g.ctx, g.user, parent, name) })}
}

func (g *callGenerator) generateRename() modelCall {
	oldPath, newPath := g.chooseOldPath(), choose(g, g.chooseOldPath, g.chooseNewPath)()
	flags := choose(g, 0, 0, fs.RenameNoReplace, fs.RenameExchange)
	return modelCall{fmt.Sprint("rename ", oldPath, " ", newPath, " ", flags),
		func() error { return unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, uint(flags)) },
		g.inParent(oldPath, func(oldParent uint64, oldName string) error {
			return g.inParent(newPath, func(newParent uint64, newName string) error {
				return getError(g.client.Rename(g.ctx, g.user, oldParent, oldName, newParent, newName, flags))
			})()
		})}
}

func (g *callGenerator) generateOpen() modelCall {
	path, mode := choose(g, g.chooseOldPath, g.chooseNewPath)(), g.chooseMode()
	flags := choose(g, syscall.O_RDONLY, syscall.O_WRONLY, syscall.O_RDWR) |
		choose(g, 0, 0, syscall.O_CREAT, syscall.O_CREAT|syscall.O_EXCL, syscall.O_CREAT|syscall.O_TRUNC,
			syscall.O_TRUNC, syscall.O_NOFOLLOW, syscall.O_CREAT|syscall.O_NOFOLLOW, syscall.O_DIRECTORY, syscall.O_NOATIME)
	data, offset := makeRandomBytes(byte(g.Uint32()), 1+g.IntN(20)), g.Int64N(30)
	writes := flags&syscall.O_ACCMODE != syscall.O_RDONLY && g.IntN(4) > 0
	return modelCall{fmt.Sprintf("open %s %#o %#o, write %t", path, flags, mode, writes),
		func() error {
			descriptor, err := unix.Open(path, flags, mode)
			if err != nil {
				return err
			}
			defer unix.Close(descriptor)
			if writes {
				_, err = unix.Pwrite(descriptor, data, offset)
			}
			return err
		},
		func() error {
			file, _, err := g.client.OpenPath(g.ctx, g.user, path, flags, mode)
			if err != nil {
				return err
			}
			defer file.Close(g.ctx)
			if writes {
				err = file.Write(g.ctx, g.user, bytes.NewReader(data), offset, int64(len(data)))
			}
			return err
		}}
}

func (g *callGenerator) generateAttributeCall() modelCall {
	path := g.chooseOldPath()
	switch g.IntN(5) {
	case 0:
		mode := g.chooseMode()
		return modelCall{fmt.Sprintf("chmod %s %#o", path, mode), func() error { return unix.Chmod(path, mode) },
			g.changeAttributes(path, true, fs.AttributeChanges{Mode: &mode})}
	case 1:
		userID, groupID := g.IntN(4)-1, g.IntN(4)
		changes := fs.AttributeChanges{GroupID: new(uint32(groupID))}
		if userID >= 0 {
			changes.UserID = new(uint32(userID))
		}
		return modelCall{fmt.Sprint("lchown ", path, " ", userID, groupID), func() error { return unix.Lchown(path, userID, groupID) },
			g.changeAttributes(path, false, changes)}
	case 2:
		size := g.Int64N(40)
		return modelCall{fmt.Sprint("truncate ", path, " ", size), func() error { return unix.Truncate(path, size) },
			g.changeAttributes(path, true, fs.AttributeChanges{Size: &size})}
	case 3:
		accessTime := choose[int64](g, unix.UTIME_NOW, unix.UTIME_OMIT)
		return modelCall{fmt.Sprint("utimensat ", path, " ", accessTime),
			func() error {
				return unix.UtimesNano(path, []unix.Timespec{{Nsec: accessTime}, {Nsec: unix.UTIME_NOW}})
			},
			g.changeAttributes(path, true, fs.AttributeChanges{SetsAccessTimeToNow: accessTime == unix.UTIME_NOW, SetsModifyTimeToNow: true})}
	default:
		mask := g.Uint32N(8)
		return modelCall{fmt.Sprint("access ", path, " ", mask), func() error { return unix.Faccessat2(unix.AT_FDCWD, path, mask, unix.AT_EACCESS) },
			g.onInode(path, true, func(inode uint64) error { return g.client.CheckAccess(g.ctx, g.user, inode, mask) })}
	}
}

func (g *callGenerator) generateXattrCall() modelCall {
	path, name := g.chooseOldPath(), choose(g, "user.a", "user.b")
	switch g.IntN(4) {
	case 0:
		return modelCall{"removexattr " + path + " " + name, func() error { return unix.Lremovexattr(path, name) },
			g.onInode(path, false, func(inode uint64) error { return g.client.RemoveXattr(g.ctx, g.user, inode, name) })}
	case 1:
		return modelCall{"getxattr " + path + " " + name, func() error { return getError(unix.Lgetxattr(path, name, nil)) },
			g.onInode(path, false, func(inode uint64) error { return getError(g.client.GetXattr(g.ctx, g.user, inode, name)) })}
	default:
		flags := g.IntN(3)
		return modelCall{fmt.Sprint("setxattr ", path, " ", name, " ", flags), func() error { return unix.Lsetxattr(path, name, []byte("value"), flags) },
			g.onInode(path, false, func(inode uint64) error {
				return g.client.SetXattr(g.ctx, g.user, inode, name, []byte("value"), uint32(flags))
			})}
	}
}
