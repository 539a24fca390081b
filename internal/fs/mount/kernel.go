package mount

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// minKernelVersion is the oldest Linux that the mount is tested on. Earlier ones lack O_TMPFILE in FUSE.
var minKernelVersion = []int{6, 1}

func checkKernel() error {
	var system unix.Utsname
	if err := unix.Uname(&system); err != nil {
		return fmt.Errorf("get the kernel release: %w", err)
	}
	return checkKernelRelease(unix.ByteSliceToString(system.Release[:]))
}

func checkKernelRelease(release string) error {
	var major, minor int
	if _, err := fmt.Sscanf(release, "%d.%d", &major, &minor); err != nil {
		return fmt.Errorf("parse kernel release %q: %w", release, err)
	}
	if slices.Compare([]int{major, minor}, minKernelVersion) < 0 {
		return fmt.Errorf("a mount needs Linux %d.%d or later, and this kernel is %s", minKernelVersion[0], minKernelVersion[1], release)
	}
	return nil
}
