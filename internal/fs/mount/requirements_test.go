package mount_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/mount/kernelprobe"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestKernelThatFailsAProbeIsRefused(t *testing.T) {
	requireFUSE(t)
	config := mount.Config{FileSystem: openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3})), MountPoint: t.TempDir()}
	for expectedMessage, removeFeature := range map[string]func(*kernelprobe.Behavior, *mount.Config){
		"FUSE_NOTIFY_STORE":       func(behavior *kernelprobe.Behavior, _ *mount.Config) { behavior.RaisesSize = false },
		"FUSE_HANDLE_KILLPRIV_V2": func(behavior *kernelprobe.Behavior, _ *mount.Config) { behavior.MarksPrivilegeRemoval = false },
	} {
		assert.ErrorContains(t, getError(mount.NewAdaptedStart(removeFeature, nil)(t.Context(), config)), expectedMessage)
	}
}
