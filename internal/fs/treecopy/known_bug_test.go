package treecopy

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

func TestCopyIntoClusterRemovesTemporaryFileOfMount(t *testing.T) {
	const temporaryName = ".nereid-cp-1-killed"
	leftoverPath := t.TempDir()
	require.NoError(t, os.WriteFile(leftoverPath+"/"+temporaryName, nil, 0o600))
	destination, err := startCluster(t).OpenDestination(t.Context(), "/", true)
	require.NoError(t, err)
	assertCopy(t, openLocal(t, leftoverPath), destination, false)
	getEntry(t, destination, temporaryName)

	assertCopy(t, createSource(t, 1), destination, false)
	knownbug.ExpectFailure(t, "T555", func() error {
		if _, err := destination.parent.findEntry(t.Context(), temporaryName); err == nil {
			return fmt.Errorf("%q still exists", temporaryName)
		}
		return nil
	})
}

func TestRepeatedUpdateRestoresModeOfReadOnlyDirectory(t *testing.T) {
	const expectedMode = 0o500
	cluster, sourcePath := startCluster(t), t.TempDir()
	cluster.Credentials = fs.Credentials{UserID: 1000, GroupID: 1000}
	for _, name := range []string{"/first", "/second"} {
		require.NoError(t, os.WriteFile(sourcePath+name, []byte(name), 0o600))
		require.NoError(t, os.Chown(sourcePath+name, 1000, 1000))
	}
	require.NoError(t, os.Chown(sourcePath, 1000, 1000))
	directory, err := cluster.FileSystem.MakeDirectory(t.Context(), cluster.Credentials, fs.RootInode, "directory", expectedMode)
	require.NoError(t, err)
	destination, err := cluster.OpenDestination(t.Context(), "/directory", true)
	require.NoError(t, err)

	// A repetition from within the copy finds what a SIGKILL before its second file would leave.
	source, fileCount, repeatedMode := openLocal(t, sourcePath), 0, uint32(0)
	source.parent = observedDirectory{source.parent, func(string) {
		if fileCount++; fileCount == 2 {
			assertCopy(t, openLocal(t, sourcePath), destination, true)
			if attributes, err := cluster.FileSystem.GetAttributes(t.Context(), directory.Inode); err == nil {
				repeatedMode = attributes.Mode & 0o777
			}
		}
	}}
	assertCopy(t, source, destination, true)
	require.NotZero(t, repeatedMode)
	knownbug.ExpectFailure(t, "T556", func() error {
		if repeatedMode != expectedMode {
			return fmt.Errorf("the mode is %#o, expected %#o", repeatedMode, expectedMode)
		}
		return nil
	})
}
