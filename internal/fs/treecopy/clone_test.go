package treecopy

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

// clonedDirectory opens actual for any entry.
type clonedDirectory struct {
	directory
	actual *entry
}

func (d clonedDirectory) openDirectory(ctx context.Context, _ *entry) (directory, error) {
	return d.directory.openDirectory(ctx, d.actual)
}

func (d clonedDirectory) openInode(ctx context.Context, _ *entry) (inode, error) {
	return d.directory.openInode(ctx, d.actual)
}

// T554: a directory of a clone has the inode number and the birth time of its original.
func TestUpdateFromCloneCreatesHardLinks(t *testing.T) {
	cluster, sourcePath := startCluster(t), t.TempDir()
	original, err := cluster.FileSystem.MakeDirectory(t.Context(), cluster.Credentials, fs.RootInode, "project", 0o700)
	require.NoError(t, err)
	destination, err := cluster.OpenDestination(t.Context(), "/project", true)
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(sourcePath+"/directory", 0o755))
	require.NoError(t, os.WriteFile(sourcePath+"/directory/first", nil, 0o644))
	require.NoError(t, os.Link(sourcePath+"/directory/first", sourcePath+"/second"))
	// In either order of the visits, one name precedes the smallest name of its file.
	require.NoError(t, os.WriteFile(sourcePath+"/a", nil, 0o644))
	require.NoError(t, os.Link(sourcePath+"/a", sourcePath+"/directory/b"))

	source := openLocal(t, sourcePath)
	actual, err := source.findEntry(t.Context())
	require.NoError(t, err)
	source.parent, source.resolved = clonedDirectory{source.parent, actual}, new(*actual)
	source.resolved.Attributes = new(*actual.Attributes)
	source.resolved.Inode, source.resolved.BirthTime = original.Inode, original.BirthTime

	assertCopy(t, source, destination, true)
	for _, name := range []string{"a", "second"} {
		assert.EqualValues(t, 2, getEntry(t, destination, name).LinkCount, name)
	}
}
