package fs_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/fs/quota"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (c *testCluster) setQuota(path string, maxByteCount, maxInodeCount int64) {
	require.NoError(c.t, quota.NewCatalog(c.kv).SetQuota(c.t.Context(), path, quota.LimitChanges{MaxByteCount: &maxByteCount, MaxInodeCount: &maxInodeCount}))
}

func (c *testCluster) readUsage() wire.UsageTable {
	usage, err := quota.ReadUsage(c.t.Context(), c.kv)
	require.NoError(c.t, err)
	return usage
}

func (c *testCluster) readProjectUsage(project uint64) wire.Usage {
	usages, _ := c.readUsage().SumProjects()
	return usages[project]
}

func (c *testCluster) listProjectPaths() (paths []string) {
	report, err := quota.NewCatalog(c.kv).ReadReport(c.t.Context())
	require.NoError(c.t, err)
	for _, project := range report.Projects {
		paths = append(paths, string(project.Path))
	}
	return paths
}

func (c *testCluster) listProblems() []fsck.Problem {
	report, err := fsck.Check(c.t.Context(), fsck.Config{KV: c.kv, SkipsData: true})
	require.NoError(c.t, err)
	return report.Problems
}

func (c *testClient) tryRename(oldPath, newPath string, flags uint32) error {
	oldParent, oldName := c.resolveParent(oldPath)
	newParent, newName := c.resolveParent(newPath)
	return getError(c.Rename(c.t.Context(), superuser, oldParent, oldName, newParent, newName, flags))
}

func (c *testClient) tryLink(inode uint64, path string) error {
	parent, name := c.resolveParent(path)
	return getError(c.Link(c.t.Context(), superuser, inode, parent, name))
}

func makeUsage(byteCount, inodeCount int64) wire.Usage {
	return wire.Usage{ByteCount: byteCount, InodeCount: inodeCount}
}

func TestUsageFollowsOwnersHolesAndOpenUnlinkedFiles(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		file := client.openFile("/file")
		require.NoError(t, writeAt(t, file, make([]byte, 100), 1<<30))
		require.NoError(t, writeAt(t, file, makeRandomBytes(1, 2<<20), 0))
		require.NoError(t, getError(client.SetAttributes(t.Context(), superuser, file.GetInode(), fs.AttributeChanges{UserID: new(uint32(7))})))
		imported := fs.Import{Attributes: &fs.Attributes{Mode: syscall.S_IFREG, UserID: 8, Size: 3, ModifyTime: time.Now()}, DataByOffset: map[int64][]byte{0: []byte("abc")}}
		require.NoError(t, getError(client.ImportEntry(t.Context(), superuser, fs.RootInode, "imported", imported, fs.Replacement{})))
		client.unlinkPath("/file")
		time.Sleep(time.Minute)
		require.Equal(t, wire.UsageTable{{}: makeUsage(0, 1), {UserID: 7}: makeUsage(2<<20+100, 1), {UserID: 8}: makeUsage(3, 1)}, cluster.readUsage())

		require.NoError(t, file.Close(t.Context()))
		cluster.waitUntilReclaimed(file.GetInode())
		require.Equal(t, wire.UsageTable{{}: makeUsage(0, 1), {UserID: 8}: makeUsage(3, 1)}, cluster.readUsage())
		cluster.WaitUntil("statfs has the number of inodes", func() bool {
			capacity, err := client.GetCapacity(t.Context(), fs.RootInode)
			return err == nil && capacity.MaxInodeCount-capacity.AvailableInodeCount == 2
		})
	})
}

func TestQuotaConvertsAnExistingTreeAndItsDeletionConvertsItBack(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const fileCount = 150
		client, catalog := cluster.openClient(), quota.NewCatalog(cluster.kv)
		project := client.makeDirectory("/project")
		client.makeDirectory("/project/inner")
		client.makeSymlink("/project/symlink", "inner")
		for index := range fileCount {
			client.writeFile(fmt.Sprint("/project/inner/", index), make([]byte, 10))
		}
		shared := client.writeFile("/shared", make([]byte, 5))
		require.NoError(t, client.tryLink(shared, "/project/shared"))

		cluster.setQuota("/project/symlink/..", 0, 0)
		require.Equal(t, []string{"/project"}, cluster.listProjectPaths())
		require.Equal(t, makeUsage(10*fileCount+5, fileCount+4), cluster.readProjectUsage(project))
		require.Empty(t, cluster.listProblems())
		require.NoError(t, client.tryLink(shared, "/link beside an existing name"))
		for path, expected := range map[string]syscall.Errno{"/": syscall.EINVAL, "/project/inner": syscall.EINVAL, "/shared": syscall.ENOTDIR, "/absent": syscall.ENOENT} {
			assertErrno(t, expected, catalog.SetQuota(t.Context(), path, quota.LimitChanges{}))
		}
		assertErrno(t, syscall.EINVAL, catalog.SetQuota(t.Context(), "/project", quota.LimitChanges{MaxByteCount: new(int64(-1))}))
		assertErrno(t, syscall.ENODATA, catalog.DeleteQuota(t.Context(), "/project/inner"))

		client.renamePath("/project", "/renamed")
		require.Equal(t, []string{"/renamed"}, cluster.listProjectPaths())
		require.NoError(t, catalog.DeleteQuota(t.Context(), "/renamed"))
		require.Equal(t, wire.UsageTable{{}: makeUsage(10*fileCount+5, fileCount+5)}, cluster.readUsage())
		require.NoError(t, client.tryRename("/renamed/inner", "/inner", 0))
		require.Empty(t, cluster.listProblems())

		cluster.setQuota("/", 0, 0)
		require.Equal(t, wire.UsageTable{{Project: fs.RootInode}: makeUsage(10*fileCount+5, fileCount+5)}, cluster.readUsage())
		require.NoError(t, catalog.DeleteQuota(t.Context(), "/"))
		require.Empty(t, cluster.listProblems())
	})
}

func TestRemovalOfItsDirectoryEndsAProject(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		client.makeDirectory("/project")
		cluster.setQuota("/project", 1, 1)
		require.NoError(t, client.RemoveDirectory(t.Context(), superuser, fs.RootInode, "project"))
		require.Empty(t, cluster.listProjectPaths())
		cluster.WaitUntil("no key describes the quota", func() bool {
			return len(cluster.listKeys(wire.QuotaGroup)) == 0 && cluster.getValue(schema.EpochGroup, schema.QuotaStateKey()) == nil
		})
	})
}

func TestOnlyAFileWithOneNameMovesBetweenProjects(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		first, second := client.makeDirectory("/first"), client.makeDirectory("/second")
		cluster.setQuota("/first", 0, 0)
		cluster.setQuota("/second", 0, 0)
		client.makeDirectory("/first/directory")
		linked := client.writeFile("/first/linked", nil)
		require.NoError(t, client.tryLink(linked, "/first/directory/alias"))
		for _, destination := range []string{"/second/new", "/new"} {
			assertErrno(t, syscall.EXDEV, client.tryLink(linked, destination))
			assertErrno(t, syscall.EXDEV, client.tryRename("/first/linked", destination, 0))
			assertErrno(t, syscall.EXDEV, client.tryRename("/first/directory", destination, 0))
		}
		assertErrno(t, syscall.EXDEV, client.tryRename("/first", "/second/first", 0))

		client.writeFile("/first/file", make([]byte, 10))
		client.writeFile("/second/file", make([]byte, 200))
		assertErrno(t, syscall.EXDEV, client.tryRename("/second/file", "/first/directory", fs.RenameExchange))
		require.NoError(t, client.tryRename("/first/file", "/second/file", fs.RenameExchange))
		unnamed, _, err := client.CreateUnnamed(t.Context(), superuser, first, syscall.O_RDWR, 0o600)
		require.NoError(t, err)
		require.NoError(t, writeAt(t, unnamed, make([]byte, 3), 0))
		require.NoError(t, client.tryLink(unnamed.GetInode(), "/second/named"))
		require.Equal(t, wire.UsageTable{{}: makeUsage(0, 1), {Project: first}: makeUsage(200, 4), {Project: second}: makeUsage(13, 3)}, cluster.readUsage())
		require.Empty(t, cluster.listProblems())
	})
}

// Each fsck reads one snapshot, in which the file must have exactly one name, and the project of that name.
func TestRenameBetweenProjectsIsAtomic(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		directories := []uint64{client.makeDirectory("/0"), client.makeDirectory("/1")}
		cluster.SplitRange(max(directories[0], directories[1]))
		cluster.setQuota("/0", 0, 0)
		cluster.setQuota("/1", 0, 0)
		inode := client.writeFile("/0/file", make([]byte, 10))
		var isStopped atomic.Bool
		var renameCount atomic.Int64
		var renames sync.WaitGroup
		renames.Go(func() {
			for index := 0; !isStopped.Load(); index = 1 - index {
				if !assert.NoError(t, getError(client.Rename(t.Context(), superuser, directories[index], "file", directories[1-index], "file", 0))) {
					return
				}
				renameCount.Add(1)
				time.Sleep(10 * time.Millisecond) // This limits the renames while fsck waits for an election.
			}
		})
		for nodeIndex := range cluster.CountNodes() {
			for range 5 {
				assert.Empty(t, cluster.listProblems())
			}
			cluster.CrashNode(nodeIndex)
			cluster.RestartNode(nodeIndex)
			minCount := renameCount.Load() + 2
			cluster.WaitUntil("the renames continue", func() bool { return renameCount.Load() >= minCount })
		}
		isStopped.Store(true)
		renames.Wait()
		index := renameCount.Load() % 2
		require.Equal(t, inode, client.statPath(fmt.Sprintf("/%d/file", index)).Inode)
		require.Equal(t, wire.UsageTable{{}: makeUsage(0, 1), {Project: directories[index]}: makeUsage(10, 2), {Project: directories[1-index]}: makeUsage(0, 1)}, cluster.readUsage())
	})
}

func TestConversionMissesNoEntryThatMovesAndSurvivesItsCoordinator(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const depth = 30
		client := cluster.openClient()
		project := client.makeDirectory("/project")
		for level := 1; level <= depth; level++ {
			client.makeDirectory("/project" + strings.Repeat("/d", level))
		}
		deepestPath := "/project" + strings.Repeat("/d", depth)
		client.makeDirectory(deepestPath + "/directory")
		client.writeFile(deepestPath+"/directory/file", make([]byte, 1))
		client.writeFile(deepestPath+"/renamed", make([]byte, 10))
		linked := client.writeFile(deepestPath+"/linked", make([]byte, 100))
		deepest := client.statPath(deepestPath).Inode

		require.NoError(t, fs.NewProjectTable(cluster.kv).SetQuota(t.Context(), project, func(*wire.Quota) {}))
		cluster.WaitUntil("the root of the project is converted", func() bool {
			return cluster.getValue(project, schema.AccessKey()).GetField(schema.AccessFieldConversionID) == 0
		})
		client.renamePath(deepestPath+"/directory", "/project/directory")
		client.renamePath(deepestPath+"/renamed", "/project/renamed")
		require.NoError(t, client.tryLink(linked, "/project/linked"))
		client.unlinkPath(deepestPath + "/linked")
		client.writeFile(deepestPath+"/created", make([]byte, 1000))
		require.Zero(t, cluster.getValue(deepest, schema.AccessKey()).GetField(schema.AccessFieldProject))

		cluster.CrashNode(cluster.WaitForLeader(wire.QuotaGroup))
		cluster.setQuota("/project", 0, 0)
		require.Empty(t, cluster.listProblems())
		require.Equal(t, makeUsage(1111, depth+6), cluster.readProjectUsage(project))
	})
}

func TestInodesOfEarlierFormatsAreCounted(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		// One range has more uncounted inodes than one response lists.
		const fileCount = 1100
		client := cluster.openClient()
		inodes := []uint64{fs.RootInode, client.makeDirectory("/directory"), client.writeFile("/directory/file", make([]byte, 10))}
		for index := range fileCount {
			attributes, err := client.MakeNode(t.Context(), makeUser(7, 7), inodes[1], fmt.Sprint(index), 0o600, 0)
			require.NoError(t, err)
			inodes = append(inodes, attributes.Inode)
		}
		var operations []*wire.Operation
		for _, inode := range inodes {
			operations = append(operations, kvclient.Update(inode, schema.StatKey(), kvclient.SetField(schema.StatFieldOwner, 0)))
		}
		time.Sleep(time.Second) // The first coordinator has found nothing to count.
		require.NoError(t, cluster.kv.CommitByGroup(t.Context(), operations))
		require.NoError(t, getError(client.SetAttributes(t.Context(), superuser, fs.RootInode, fs.AttributeChanges{UserID: new(uint32(8))})))
		require.Empty(t, cluster.readUsage())
		require.Empty(t, cluster.listProblems())

		cluster.CrashNode(cluster.WaitForLeader(wire.QuotaGroup))
		cluster.WaitUntil("the inodes are counted", func() bool {
			isComplete, _ := quota.IsUsageComplete(t.Context(), cluster.kv.Read)
			return isComplete
		})
		require.Equal(t, wire.UsageTable{{}: makeUsage(10, 2), {UserID: 7}: makeUsage(0, fileCount), {UserID: 8}: makeUsage(0, 1)}, cluster.readUsage())
	})
}

func TestFsckFindsAndRepairsWrongAccounting(t *testing.T) {
	for name, testCase := range map[string]struct {
		expectedKind fsck.Kind
		buildDamage  func(project, file uint64) []*wire.Operation
	}{
		"counters": {fsck.KindWrongUsage, func(project, file uint64) []*wire.Operation {
			counters := []*wire.UsageCounter{{Project: project, ByteCount: -7, InodeCount: 3}}
			return []*wire.Operation{{Group: file, Mutation: &wire.Operation_AddUsage{AddUsage: &wire.AddUsage{Counters: counters}}}}
		}},
		"owner": {fsck.KindWrongUsage, func(_, file uint64) []*wire.Operation {
			return []*wire.Operation{kvclient.Update(file, schema.StatKey(), kvclient.SetField(schema.StatFieldOwner, 0))}
		}},
		"project of a file": {fsck.KindWrongProject, func(_, file uint64) []*wire.Operation {
			return []*wire.Operation{
				kvclient.Update(file, schema.StatKey(), kvclient.SetField(schema.StatFieldProject, 0)),
				kvclient.Update(file, schema.AccessKey(), kvclient.SetField(schema.AccessFieldProject, 0)),
			}
		}},
		"lost conversion": {fsck.KindWrongProject, func(project, _ uint64) []*wire.Operation {
			return []*wire.Operation{kvclient.Update(project, schema.AccessKey(), kvclient.SetField(schema.AccessFieldConversionID, 1))}
		}},
		"lost quota": {fsck.KindWrongProject, func(project, _ uint64) []*wire.Operation {
			return []*wire.Operation{kvclient.Delete(wire.QuotaGroup, schema.QuotaKey(project))}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				client := cluster.openClient()
				project := client.makeDirectory("/project")
				cluster.setQuota("/project", 0, 0)
				file := client.writeFile("/project/file", make([]byte, 10))
				require.NoError(t, cluster.kv.CommitByGroup(t.Context(), testCase.buildDamage(project, file)))
				problems := cluster.listProblems()
				require.Len(t, problems, 1)
				require.Equal(t, testCase.expectedKind, problems[0].Kind)

				runConcurrently(2, func(int) { assert.NoError(t, fsck.Repair(t.Context(), cluster.kv, func(string) {})) })
				cluster.waitForConversions()
				require.Empty(t, cluster.listProblems())
				require.Equal(t, wire.UsageTable{{}: makeUsage(0, 1), {Project: project}: makeUsage(10, 2)}, cluster.readUsage())
				require.Equal(t, []string{"/project"}, cluster.listProjectPaths())
			})
		})
	}
}

func TestDeletionOfAQuotaInsideAnotherProjectWaitsForItsConversion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		outer, inner := client.makeDirectory("/outer"), client.makeDirectory("/inner")
		client.makeDirectory("/inner/directory")
		client.writeFile("/inner/directory/file", make([]byte, 10))
		cluster.setQuota("/inner", 0, 0)
		cluster.setQuota("/outer", 0, 0)
		cluster.WaitUntil("a rename during a conversion nests the projects", func() bool {
			require.NoError(t, fs.NewProjectTable(cluster.kv).RestartConversion(t.Context(), outer))
			return client.tryRename("/inner", "/outer/inner", 0) == nil
		})
		cluster.waitForConversions()

		require.NoError(t, quota.NewCatalog(cluster.kv).DeleteQuota(t.Context(), "/outer/inner"))
		require.Zero(t, cluster.readProjectUsage(inner))
		require.Equal(t, makeUsage(10, 4), cluster.readProjectUsage(outer))
	})
}

// A directory that has left a project keeps that project until its conversion, and the project's root can move into it meanwhile.
func TestDirectoryDoesNotInheritItsOwnFormerProject(t *testing.T) {
	for _, deletesFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("deletes first ", deletesFirst), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				const depth = 30
				client, table := cluster.openClient(), fs.NewProjectTable(cluster.kv)
				project := client.makeDirectory("/project")
				for level := 1; level <= depth; level++ {
					client.makeDirectory("/project" + strings.Repeat("/d", level))
				}
				cluster.setQuota("/project", 0, 0)
				cluster.WaitUntil("a rename during a conversion leaves the project", func() bool {
					require.NoError(t, table.RestartConversion(t.Context(), project))
					return client.tryRename("/project/d", "/d", 0) == nil
				})
				if deletesFirst {
					require.NoError(t, table.DeleteQuota(t.Context(), project))
				}
				client.renamePath("/project", strings.Repeat("/d", depth)+"/project")
				if !deletesFirst {
					require.NoError(t, table.DeleteQuota(t.Context(), project))
				}
				require.Empty(t, cluster.listProblems())
				cluster.waitForConversions()
				require.Empty(t, cluster.listProblems())
				require.Zero(t, cluster.readProjectUsage(project))
			})
		})
	}
}
