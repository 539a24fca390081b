package snapshotdiff_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/snapshotdiff"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

var superuser fs.Credentials

type fixture struct {
	t          *testing.T
	fileSystem *fs.FileSystem
	catalog    *namedsnapshot.Catalog
}

func (f fixture) resolveParent(path string) (uint64, string) {
	parent, name, err := f.fileSystem.ResolveParent(f.t.Context(), superuser, path)
	require.NoError(f.t, err)
	return parent, name
}

func (f fixture) makeDirectory(path string) {
	parent, name := f.resolveParent(path)
	_, err := f.fileSystem.MakeDirectory(f.t.Context(), superuser, parent, name, 0o700)
	require.NoError(f.t, err)
}

// writeFile keeps the modification time, as a user can.
func (f fixture) writeFile(path string, offset int64, data []byte) {
	ctx := f.t.Context()
	file, attributes, err := f.fileSystem.OpenPath(ctx, superuser, path, syscall.O_WRONLY|syscall.O_CREAT, 0o644)
	require.NoError(f.t, err)
	defer file.Close(ctx)
	require.NoError(f.t, file.Write(ctx, superuser, bytes.NewReader(data), offset, int64(len(data))))
	_, err = f.fileSystem.SetAttributes(ctx, superuser, attributes.Inode, fs.AttributeChanges{ModifyTime: &attributes.ModifyTime})
	require.NoError(f.t, err)
}

func (f fixture) renamePath(oldPath, newPath string) {
	oldParent, oldName := f.resolveParent(oldPath)
	newParent, newName := f.resolveParent(newPath)
	_, err := f.fileSystem.Rename(f.t.Context(), superuser, oldParent, oldName, newParent, newName, 0)
	require.NoError(f.t, err)
}

func (f fixture) createSnapshot(name string) *fs.Snapshot {
	_, err := f.catalog.Create(f.t.Context(), name)
	require.NoError(f.t, err)
	snapshot, err := f.fileSystem.OpenSnapshot(f.t.Context(), name)
	require.NoError(f.t, err)
	return snapshot
}

func TestListChangesClassifiesEachPath(t *testing.T) {
	client := testcluster.Start(t, testcluster.Config{NodeCount: 3, RunsMaintenance: true}).StartClient()
	fileSystem, err := fs.Open(t.Context(), fs.Config{KV: client.KV})
	require.NoError(t, err)
	defer fileSystem.Close()
	f, content := fixture{t, fileSystem, namedsnapshot.NewCatalog(client.KV)}, make([]byte, 200_000)
	_, _ = rand.Read(content)
	const holeBytes = 1 << 50
	f.makeDirectory("staging")
	for _, path := range []string{"unchanged", "overwritten", "rewritten", "filled", "zeroed", "left", "right", "edited", "retyped", "victim", "staging/file"} {
		f.writeFile(path, holeBytes, content)
	}
	comparison := snapshotdiff.Comparison{Old: f.createSnapshot("old")}
	f.writeFile("overwritten", holeBytes+100_000, []byte{^content[100_000]})
	f.writeFile("rewritten", holeBytes+7, content[7:])
	f.writeFile("filled", 5, []byte{1})
	f.writeFile("zeroed", 5, []byte{0})
	f.writeFile("edited", 0, content)
	for _, paths := range [][2]string{{"left", "spare"}, {"right", "left"}, {"spare", "right"}, {"edited", "edited2"}, {"retyped", "victim"}, {"staging", "retyped"}} {
		f.renamePath(paths[0], paths[1])
	}
	comparison.New = f.createSnapshot("new")

	changes, err := comparison.ListChanges(t.Context(), "/")
	require.NoError(t, err)
	var descriptions []string
	for _, change := range changes {
		descriptions = append(descriptions, strings.TrimSpace(fmt.Sprintln(change.Kind, change.Path, change.OldPath)))
	}
	assert.Equal(t, []string{
		"metadata .", "removed edited", "added edited2", "modified filled", "renamed left right", "modified overwritten", "added retyped",
		"renamed retyped/file staging/file", "metadata rewritten", "renamed right left", "removed staging", "renamed victim retyped", "metadata zeroed",
	}, descriptions)
	removedPaths, changedPaths := snapshotdiff.ListFiles(changes)
	assert.Equal(t, []string{"edited", "retyped", "staging/file"}, removedPaths)
	assert.Equal(t, []string{"edited2", "filled", "left", "overwritten", "retyped/file", "rewritten", "right", "victim", "zeroed"}, changedPaths)

	changes, err = comparison.ListChanges(t.Context(), "/staging")
	require.NoError(t, err)
	removedPaths, _ = snapshotdiff.ListFiles(changes)
	assert.Equal(t, []string{"file"}, removedPaths)
	comparison.Credentials.UserID = 1000
	_, err = comparison.ListChanges(t.Context(), "/")
	assert.ErrorIs(t, err, syscall.EACCES)
}
