package testcluster

import (
	"errors"
	"path"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

// ListStoreFiles returns, in order, the paths on a node's disk that match pattern, such as "engine/*.sst".
func (c *Cluster) ListStoreFiles(index int, pattern string) (paths []string) {
	disk := c.GetDisk(index)
	directory, pattern := path.Split(path.Join(disk.Directory, "store", pattern))
	names, _ := disk.FS.List(directory) // The directory is absent while the node replaces a stale store.
	slices.Sort(names)
	for _, name := range names {
		matches, err := path.Match(pattern, name)
		require.NoError(c.t, err)
		if matches {
			paths = append(paths, directory+name)
		}
	}
	return paths
}

// EditFile replaces the content of a file on a node's disk, or removes the file if edit returns nil.
// A file that keeps its size is changed in place, so a running node sees that through its open descriptors.
func (c *Cluster) EditFile(index int, path string, edit func(content []byte) []byte) {
	c.t.Helper()
	disk := c.GetDisk(index).FS
	content, err := engine.ReadFile(disk, path)
	require.NoError(c.t, err)
	switch edited := edit(content); {
	case edited == nil:
		require.NoError(c.t, disk.Remove(path))
	case len(edited) != len(content):
		require.NoError(c.t, engine.ReplaceFile(disk, path, edited))
	default:
		file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(c.t, err)
		_, err = file.WriteAt(edited, 0)
		require.NoError(c.t, errors.Join(err, file.Sync(), file.Close()))
	}
}
