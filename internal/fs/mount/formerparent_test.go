package mount_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBindMountSurvivesLocalRemovalOfFormerParent(t *testing.T) {
	mounts := startMountPair(t)
	for name, removeParent := range map[string]func(path string) error{
		"rmdir":                    func(path string) error { return unix.Rmdir(path + "/parent") },
		"rename of sibling":        func(path string) error { return unix.Rename(path+"/empty", path+"/parent") },
		"rename from other parent": func(path string) error { return unix.Rename(path+"/other/empty", path+"/parent") },
	} {
		localPath, remotePath := mounts.getPaths(name)
		bindMarker(t, localPath+"/parent/old", name)
		require.NoError(t, errors.Join(os.Mkdir(localPath+"/empty", 0o755), os.MkdirAll(localPath+"/other/empty", 0o755)))
		require.ErrorIs(t, removeParent(localPath), unix.ENOTEMPTY, name)
		require.NoError(t, unix.Rename(remotePath+"/parent/old", remotePath+"/other/new"))
		var err error
		waitUntil(t, "the call has a result", func() bool {
			err = removeParent(localPath)
			return !errors.Is(err, unix.ESTALE)
		})
		require.NoError(t, err, name)
		requireContent(t, localPath+"/other/new/marker", []byte(name))
	}
}
