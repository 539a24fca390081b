package fs_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/fs/quota"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (c *testCluster) readChargedProject(inode uint64) uint64 {
	return uint64(c.getValue(inode, schema.StatKey()).GetField(schema.StatFieldProject))
}

func (c *testCluster) waitForConversions() {
	c.WaitUntil("the conversions have ended", func() bool { return len(c.listKeys(schema.ConversionGroup)) == 0 })
}

// makeLinkedFile creates one file with all of paths as its names.
func (c *testClient) makeLinkedFile(paths ...string) uint64 {
	inode := c.writeFile(paths[0], make([]byte, 10))
	for _, path := range paths[1:] {
		require.NoError(c.t, c.tryLink(inode, path))
	}
	return inode
}

func TestFileWithLinksFromBeforeItsProjectCannotLeaveIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		project := client.makeDirectory("/project")
		inside, shared := client.makeLinkedFile("/project/a", "/project/b"), client.makeLinkedFile("/project/shared", "/shared")
		cluster.setQuota("/project", 0, 0)
		assertErrno(t, syscall.EXDEV, client.tryLink(inside, "/new"))
		client.unlinkPath("/project/b")
		assertErrno(t, syscall.EXDEV, client.tryLink(inside, "/new"))

		require.NoError(t, client.tryLink(shared, "/second"))
		client.unlinkPath("/shared")
		client.unlinkPath("/second")
		assertErrno(t, syscall.EXDEV, client.tryLink(shared, "/new"))
		require.Equal(t, makeUsage(20, 3), cluster.readProjectUsage(project))
		require.Empty(t, cluster.listProblems())
	})
}

func TestFileCountsForAProjectThatHasOneOfItsNames(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		var projects []uint64
		for index := range 3 {
			projects = append(projects, client.makeDirectory(fmt.Sprint("/", index)))
		}
		inode := client.makeLinkedFile("/outside", "/0/a", "/1/a", "/1/b", "/2/a")
		for _, path := range []string{"/0", "/1", "/2"} {
			cluster.setQuota(path, 0, 0)
		}
		require.Equal(t, projects[2], cluster.readChargedProject(inode))
		require.NoError(t, quota.NewCatalog(cluster.kv).DeleteQuota(t.Context(), "/2"))
		require.Contains(t, projects[:2], cluster.readChargedProject(inode))
		client.renamePath("/0/a", "/0/renamed")
		client.unlinkPath("/0/renamed")
		client.unlinkPath("/1/a")
		require.Equal(t, projects[1], cluster.readChargedProject(inode))
		client.writeFile("/1/replacement", nil)
		client.renamePath("/1/replacement", "/1/b")
		require.Zero(t, cluster.readChargedProject(inode))
		require.Nil(t, cluster.getValue(inode, schema.NameCountsKey()))
		require.Empty(t, cluster.listProblems())
	})
}

// The calls race with the conversions, which run in the background. fsck checks the project of each file after every few calls.
func TestRandomLinksDuringConversionsKeepEveryFileInAProjectOfItsNames(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		ctx, clients, table := t.Context(), cluster.openClients(2), fs.NewProjectTable(cluster.kv)
		var directories []uint64
		for index := range 6 {
			directories = append(directories, clients[0].makeDirectory(fmt.Sprint("/", index/2, strings.Repeat("/d", index%2))))
		}
		for round := range uint64(15) {
			runConcurrently(len(clients), func(index int) {
				client, random := clients[index], rand.New(rand.NewPCG(round, uint64(index)))
				drawName := func() (uint64, string) { return directories[random.IntN(len(directories))], fmt.Sprint(random.IntN(2)) }
				// The calls may be refused.
				for range 20 {
					directory, name := drawName()
					newDirectory, newName := drawName()
					switch attributes, err := client.Lookup(ctx, superuser, directory, name); {
					case random.IntN(12) == 0:
						_ = table.SetQuota(ctx, directory, func(*wire.Quota) {})
					case random.IntN(5) == 0:
						_ = table.DeleteQuota(ctx, directory)
					case err != nil:
						_, _ = client.MakeNode(ctx, superuser, directory, name, 0o600, 0)
					case random.IntN(2) == 0:
						_ = client.LinkReplacing(ctx, superuser, attributes.Inode, newDirectory, newName, fs.Replacement{})
					case random.IntN(3) == 0:
						_ = client.Unlink(ctx, superuser, directory, name)
					default:
						_, _ = client.Rename(ctx, superuser, directory, name, newDirectory, newName, fs.RenameExchange*random.Uint32N(2))
					}
				}
			})
			if round%2 == 0 {
				cluster.waitForConversions()
			}
			require.Empty(t, cluster.listProblems(), "round %d", round)
		}
	})
}

func TestFsckRepairsLinkedFilesThatAnEarlierReleaseChargedWrongly(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		project := client.makeDirectory("/project")
		escaped, departed, shared := client.makeLinkedFile("/project/escaped"), client.makeLinkedFile("/a", "/b"), client.makeLinkedFile("/c", "/project/c")
		cluster.setQuota("/project", 0, 0)
		for inode, chargedProject := range map[uint64]uint64{escaped: 0, departed: project, shared: project} {
			require.NoError(t, cluster.kv.CommitByGroup(t.Context(), []*wire.Operation{
				kvclient.Delete(inode, schema.NameCountsKey()),
				kvclient.Update(inode, schema.AccessKey(), kvclient.SetField(schema.AccessFieldProject, int64(chargedProject))),
				kvclient.Update(inode, schema.StatKey(), kvclient.SetField(schema.StatFieldProject, int64(chargedProject)), kvclient.SetField(schema.StatFieldMaySpanProjects, 1)),
			}))
		}
		require.Len(t, cluster.listProblems(), 2)
		require.NoError(t, client.tryLink(shared, "/before the repair"))
		require.NoError(t, fsck.Repair(t.Context(), cluster.kv, func(string) {}))
		cluster.waitForConversions()
		require.Empty(t, cluster.listProblems())
		require.Equal(t, []uint64{project, 0, project}, []uint64{cluster.readChargedProject(escaped), cluster.readChargedProject(departed), cluster.readChargedProject(shared)})

		require.NoError(t, client.tryLink(shared, "/after the repair"))
		client.unlinkPath("/project/c")
		require.Zero(t, cluster.readChargedProject(shared))
		require.Empty(t, cluster.listProblems())
	})
}
