package acceptance

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

func TestRestartOfKilledMountNeverExposesTheLocalDirectory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	var isDone, wasExposed atomic.Bool
	var observer sync.WaitGroup
	defer observer.Wait()
	defer isDone.Store(true)
	observer.Go(func() {
		for !isDone.Load() {
			var status unix.Statx_t
			if unix.Statx(unix.AT_FDCWD, c.getMountPath(0, ""), unix.AT_STATX_DONT_SYNC, 0, &status) == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
				wasExposed.Store(true)
			}
		}
	})
	c.control("kill-mount", "0")
	c.control("start-mount", "0")
	writeFile(t, c.getMountPath(0, "file"), nil)
	assert.False(t, wasExposed.Load())
}
