package mount_test

import (
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// updateObserver runs beforeUpdate for each SETATTR request.
type updateObserver struct {
	fuse.RawFileSystem
	beforeUpdate func(*fuse.SetAttrIn)
}

func (o updateObserver) SetAttr(cancel <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	o.beforeUpdate(input)
	return o.RawFileSystem.SetAttr(cancel, input, out)
}

func hasThreadInMmap(threadID uint32) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", threadID))
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path)
		return strings.HasPrefix(string(content), fmt.Sprint(unix.SYS_MMAP, " "))
	})
}

// mmap holds the mmap_lock, which the search of the ring needs, and waits for a writeback that the truncation holds back.
func TestRingTruncationEndsDuringMmapOfItsDirtyFile(t *testing.T) {
	const opcodeTruncate, size = 55, 5000
	if !isKernelAtLeast(6, 9) {
		t.Skip("needs IORING_OP_FTRUNCATE")
	}
	// The subprocess learns of the request by a signal, and reports the return of mmap by its name.
	delayUntilMmap := func(input *fuse.SetAttrIn) {
		if input.Size != size {
			return
		}
		processID := caller.FindProcessID(input.Pid)
		if !assert.NotZero(t, processID) || !assert.NoError(t, unix.Kill(int(processID), unix.SIGUSR1)) {
			return
		}
		waitUntil(t, "the submitter has reached mmap", func() bool {
			name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", processID))
			return hasThreadInMmap(processID) || string(name) == "mapped\n"
		})
	}
	start := mount.NewInterceptedStart(func(handler fuse.RawFileSystem) fuse.RawFileSystem { return updateObserver{handler, delayUntilMmap} })
	runOnMountsWith(t, start, func(mounts mountPair) {
		writeFile(t, mounts[0]+"/file", []byte{0})
		descriptor, mapping := mapForWriting(t, mounts[0]+"/file", 1)
		requests, results := make(chan os.Signal, 1), make(chan int, 1)
		signal.Notify(requests, unix.SIGUSR1)
		mapping[0] = 1
		go func() {
			results <- runIOURing(t, asyncRequest{data: []byte{0}, editSubmission: func(submission *ringSubmission, _ []byte) { //nolint:testifylint // A failure ends the test by its timeout.
				*submission = ringSubmission{Opcode: opcodeTruncate, Descriptor: int32(descriptor), Offset: size}
			}})
		}()
		<-requests
		mapFile(t, descriptor, 1, unix.PROT_READ, unix.MAP_SHARED)
		require.NoError(t, os.WriteFile("/proc/self/comm", []byte("mapped"), 0))
		require.Zero(t, <-results)
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		requireContent(t, mounts[1]+"/file", append([]byte{1}, make([]byte, size-1)...))
	})
}
