package treecopy

import (
	"context"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func startCluster(t *testing.T) Cluster {
	fileSystem, err := fs.Open(t.Context(), fs.Config{KV: testcluster.Start(t, testcluster.Config{}).NewClient()})
	require.NoError(t, err)
	t.Cleanup(fileSystem.Close)
	return Cluster{FileSystem: fileSystem}
}

// createSource returns a private directory with a small file, a large one and two links, which were modified at unixSeconds.
func createSource(t *testing.T, unixSeconds int64) Location {
	path := t.TempDir()
	for name, size := range map[string]int{"/small": 1, "/large": 2 * fs.MaxImportedFileSize, "/first": 1} {
		require.NoError(t, os.WriteFile(path+name, []byte(strings.Repeat("x", size)), 0o644))
		require.NoError(t, os.Chtimes(path+name, time.Time{}, time.Unix(unixSeconds, 0)))
	}
	require.NoError(t, os.Link(path+"/first", path+"/second"))
	require.NoError(t, os.Chmod(path, 0o700))
	return openLocal(t, path)
}

func openLocal(t *testing.T, path string) Location {
	location, err := OpenLocal(path, 0)
	require.NoError(t, err)
	t.Cleanup(location.Close)
	return location
}

func assertCopy(t *testing.T, source, destination Location, keepsNewer bool) {
	options := Options{JobCount: 1, ShardCount: 1, KeepsNewer: keepsNewer, ReportFailure: func(path string, err error) { t.Log(path, err) }}
	assert.NoError(t, Copy(t.Context(), source, destination, options, &Progress{}))
}

// observedDirectory calls beforeFile when the copy of a file begins, which is after the listing of the destination.
type observedDirectory struct {
	directory
	beforeFile func(name string)
}

func (d observedDirectory) openDirectory(ctx context.Context, child *entry) (directory, error) {
	opened, err := d.directory.openDirectory(ctx, child)
	return observedDirectory{opened, d.beforeFile}, err
}

func (d observedDirectory) openFile(ctx context.Context, child *entry) (file, error) {
	d.beforeFile(child.name)
	return d.directory.openFile(ctx, child)
}

func TestUpdateKeepsFilesThatAppearAfterTheListing(t *testing.T) {
	clusterRoot, err := startCluster(t).OpenDestination(t.Context(), "/", true)
	require.NoError(t, err)
	for _, destination := range []Location{clusterRoot, openLocal(t, t.TempDir())} {
		source, newer := createSource(t, 1), createSource(t, 2)
		var createdNames []string
		source.parent = observedDirectory{source.parent, func(name string) {
			if linkName, isLinked := map[string]string{"first": "second", "second": "first"}[name]; isLinked {
				name = linkName
			}
			createdNames = append(createdNames, name)
			assertCopy(t, Location{parent: newer.parent, name: name}, Location{parent: destination.parent, name: name}, false)
		}}
		assertCopy(t, source, destination, true)
		entries, err := destination.parent.listEntries(t.Context())
		require.NoError(t, err)
		require.Len(t, entries, 4)
		require.Len(t, createdNames, 3)
		for _, name := range createdNames {
			assert.EqualValues(t, 2, entries[name].ModifyTime.Unix(), name)
		}
	}
}

func TestExistingDestinationExposesNoFileOfAPrivateSource(t *testing.T) {
	source, destinationPath := createSource(t, 1), t.TempDir()
	require.NoError(t, os.Chmod(destinationPath, 0o755))
	var modes []uint32
	source.parent = observedDirectory{source.parent, func(string) {
		var status syscall.Stat_t
		assert.NoError(t, syscall.Stat(destinationPath, &status))
		modes = append(modes, status.Mode&0o777)
	}}
	assertCopy(t, source, openLocal(t, destinationPath), false)
	assert.Equal(t, []uint32{0o700, 0o700, 0o700}, modes)
}

func TestListingKeepsANameWhoseInodeWasReplaced(t *testing.T) {
	root := liveDirectory{startCluster(t), fs.RootInode}
	replacement, err := root.FileSystem.MakeNode(t.Context(), root.Credentials, root.number, "replaced", 0o644, 0)
	require.NoError(t, err)
	absentInode := replacement.Inode + 1
	entries, err := root.describeNames(t.Context(), []fs.Entry{{Name: "replaced", Inode: absentInode}, {Name: "removed", Inode: absentInode + 1}})
	require.NoError(t, err)
	require.Len(t, entries, 1)
	assert.Equal(t, replacement.Inode, entries["replaced"].Inode)
}
