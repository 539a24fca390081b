package mount

import (
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// minKernelVersion is the oldest Linux that the mount is tested on. Earlier ones lack O_TMPFILE in FUSE.
var minKernelVersion = []int{6, 1}

// lastSynchronousVersion is the last Linux that is known to run AIO and io_uring calls without O_DIRECT as it runs read and write.
var lastSynchronousVersion = []int{6, 12}

// isAlwaysAsynchronous reports whether the kernel is later than lastSynchronousVersion.
var isAlwaysAsynchronous = sync.OnceValue(func() bool { return compareKernelVersion(lastSynchronousVersion) > 0 })

// isAsynchronous reports whether the kernel sends all requests of an AIO or io_uring call at once, on a file with fileFlags.
func isAsynchronous(fileFlags uint32) bool {
	return fileFlags&unix.O_DIRECT != 0 || isAlwaysAsynchronous()
}

// firstUnlockedExecVersion is the first Linux whose execve is known to wait for AIO requests without exec_update_lock.
var firstUnlockedExecVersion = []int{7, 3}

var isExecLocked = sync.OnceValue(func() bool { return compareKernelVersion(firstUnlockedExecVersion) < 0 })

// firstRingErrorVersion is the first Linux that is known to complete an io_uring call whose asynchronous
// result is EOPNOTSUPP. Linux 6.1 and 6.12 mark it for a reissue that never happens (__io_complete_rw_common).
var firstRingErrorVersion = []int{7, 3}

var getRingRefusal = sync.OnceValue(func() unix.Errno {
	if compareKernelVersion(firstRingErrorVersion) < 0 {
		return unix.EINVAL
	}
	return unix.EOPNOTSUPP
})

func compareKernelVersion(other []int) int {
	version, _ := parseKernelRelease(getKernelRelease()) // checkKernel has accepted it.
	return slices.Compare(version, other)
}

// prepareInspection must precede the inspection of a direct READ or WRITE request on a file with fileFlags.
func prepareInspection(fileFlags uint32) {
	if isExecLocked() && isAsynchronous(fileFlags) {
		caller.RecordExecHazard()
	}
}

func getKernelRelease() string {
	var system unix.Utsname
	_ = unix.Uname(&system) // Only a wrong address fails.
	return unix.ByteSliceToString(system.Release[:])
}

func parseKernelRelease(release string) ([]int, error) {
	var major, minor int
	if _, err := fmt.Sscanf(release, "%d.%d", &major, &minor); err != nil {
		return nil, fmt.Errorf("parse kernel release %q: %w", release, err)
	}
	return []int{major, minor}, nil
}

func checkKernel() error { return checkKernelRelease(getKernelRelease()) }

func checkKernelRelease(release string) error {
	version, err := parseKernelRelease(release)
	if err != nil {
		return err
	}
	if slices.Compare(version, minKernelVersion) < 0 {
		return fmt.Errorf("a mount needs Linux %d.%d or later, and this kernel is %s", minKernelVersion[0], minKernelVersion[1], release)
	}
	return nil
}
