package treecopy

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestDeletionOfTheSourceSnapshotEndsTheCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, kv := t.Context(), testcluster.Start(t, testcluster.Config{RunsMaintenance: true}).NewClient()
		fileSystem, err := fs.Open(ctx, fs.Config{KV: kv})
		require.NoError(t, err)
		defer fileSystem.Close()
		cluster, catalog := Cluster{FileSystem: fileSystem}, namedsnapshot.NewCatalog(kv)
		root, err := cluster.OpenDestination(ctx, "/", true)
		require.NoError(t, err)
		assertCopy(t, createSource(t, 1), root, false)
		_, err = catalog.Create(ctx, "deleted")
		require.NoError(t, err)
		source, err := cluster.OpenSource(ctx, "/.snapshots/deleted")
		require.NoError(t, err)
		deleteSnapshot := sync.OnceFunc(func() { assert.NoError(t, catalog.Delete(ctx, "deleted")) })
		source.parent = observedDirectory{source.parent, func(string) { deleteSnapshot() }}

		var progress Progress
		options := Options{JobCount: 1, ShardCount: 1, ReportFailure: func(path string, err error) { t.Log(path, err) }}
		assert.ErrorContains(t, Copy(ctx, source, openLocal(t, t.TempDir()), options, &progress), "snapshot was deleted")
		assert.EqualValues(t, 1, progress.FailedCount.Load())
	})
}
