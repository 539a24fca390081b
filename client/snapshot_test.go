package client_test

import (
	"fmt"
	"io/fs"
	"path"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/cluster/connection"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
)

func openCatalog(t *testing.T) *namedsnapshot.Catalog {
	opened, err := connection.Open(t.Context(), administratorConfig, connection.Options{OmitsSession: true})
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return namedsnapshot.NewCatalog(opened.KV)
}

func TestSnapshotOutlastsRemovalUntilItsDeletion(t *testing.T) {
	writer, reader, directory := setUpTest(t)
	ctx, catalog, name, content := t.Context(), openCatalog(t), path.Base(directory), generateBytes(5<<20)
	const linkCount = 2100 // A listing has pages of 2,048 entries.
	require.NoError(t, writer.MkdirAll(ctx, directory+"/tree/inner", 0o755))
	require.NoError(t, writer.WriteFile(ctx, directory+"/tree/inner/file", []byte("content"), 0o644))
	require.NoError(t, writer.Symlink(ctx, "inner/file", directory+"/tree/link"))
	require.NoError(t, writer.WriteFile(ctx, directory+"/large", content, 0o644))
	var creations errgroup.Group
	creations.SetLimit(64)
	for index := range linkCount {
		creations.Go(func() error { return writer.Symlink(ctx, directory+"/large", fmt.Sprint(directory, "/", index)) })
	}
	require.NoError(t, creations.Wait())
	_, err := catalog.Create(ctx, name)
	require.NoError(t, err)
	require.NoError(t, writer.RemoveAll(ctx, directory))

	snapshot, err := reader.OpenSnapshot(ctx, name)
	require.NoError(t, err)
	require.NoError(t, fstest.TestFS(snapshot.FS(ctx, directory+"/tree"), "inner/file", "link"))
	entries, err := snapshot.ReadDir(ctx, directory)
	require.NoError(t, err)
	assert.Len(t, entries, linkCount+2)
	actual, err := snapshot.ReadFile(ctx, directory+"/0")
	require.NoError(t, err)
	assert.True(t, string(content) == string(actual))

	file, err := snapshot.Open(ctx, directory+"/large")
	require.NoError(t, err)
	require.NoError(t, catalog.Delete(ctx, name))
	_, err = file.Read(make([]byte, 1))
	assert.ErrorIs(t, err, syscall.ESTALE)
	_, err = snapshot.Stat(ctx, directory)
	assert.ErrorIs(t, err, syscall.ESTALE)
	_, err = reader.OpenSnapshot(ctx, name)
	assert.ErrorIs(t, err, fs.ErrNotExist)
}
