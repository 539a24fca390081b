package treecopy

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestShardsSeparateLinksThatTheSourceHasSplit(t *testing.T) {
	const pairCount, shardCount = 40, 3
	sourcePath, destinationPath, outsidePath := t.TempDir(), t.TempDir(), t.TempDir()
	createLinkedFile := func(path, linkPath string) {
		require.NoError(t, os.WriteFile(path, nil, 0o644))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		require.NoError(t, os.Link(path, linkPath))
	}
	for index := range pairCount {
		first, second := fmt.Sprint("/first", index), fmt.Sprint("/second", index)
		createLinkedFile(sourcePath+first, outsidePath+first)
		createLinkedFile(sourcePath+second, outsidePath+second)
		createLinkedFile(destinationPath+first, destinationPath+second)
	}
	destination, err := startCluster(t).OpenDestination(t.Context(), "/", true)
	require.NoError(t, err)
	assertCopy(t, openLocal(t, destinationPath), destination, false)
	copyInShards := func() (copiedCount, skippedCount int64) {
		for index := range shardCount {
			var progress Progress
			options := Options{JobCount: 4, ShardIndex: index, ShardCount: shardCount, ReportFailure: func(path string, err error) { t.Log(path, err) }}
			require.NoError(t, Copy(t.Context(), openLocal(t, sourcePath), destination, options, &progress))
			copiedCount += progress.CopiedCount.Load()
			skippedCount += progress.SkippedCount.Load()
		}
		return copiedCount, skippedCount
	}
	copiedCount, skippedCount := copyInShards()
	assert.EqualValues(t, 2*pairCount, copiedCount+skippedCount)
	for index := range pairCount {
		require.EqualValues(t, 1, getEntry(t, destination, fmt.Sprint("first", index)).LinkCount, "pair %d", index)
	}
	copiedCount, _ = copyInShards()
	assert.Zero(t, copiedCount)
}

func TestLargeFileIsCopiedOnceWhileShardsMakeItsDirectoryReadOnly(t *testing.T) {
	const size = 2 * fs.MaxImportedFileSize
	sourcePath, cluster := t.TempDir(), startCluster(t)
	require.NoError(t, os.WriteFile(sourcePath+"/large", make([]byte, size), 0o644))
	expected := metadata{Attributes: getEntry(t, openLocal(t, sourcePath), "large").Attributes}
	expected.UserID, expected.GroupID, cluster.Credentials = 1000, 1000, fs.Credentials{UserID: 1000, GroupID: 1000}
	parent, err := cluster.FileSystem.MakeDirectory(t.Context(), cluster.Credentials, fs.RootInode, "parent", 0o755)
	require.NoError(t, err)
	setParentMode := func(mode uint32) error {
		return cluster.newInode(parent.Inode).setAttributes(t.Context(), fs.AttributeChanges{Mode: &mode})
	}
	target := targetName{name: "large", unlockParent: func() error { return setParentMode(0o755) }}
	_, err = liveDirectory{cluster, parent.Inode}.createEntry(t.Context(), target, expected, func(writeFunction) error { return setParentMode(0o555) })
	require.NoError(t, err)
	assert.EqualValues(t, size, getEntry(t, Location{parent: liveDirectory{cluster, parent.Inode}}, "large").Size)
}
