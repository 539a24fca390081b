package mount

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// minKernelVersion is the oldest Linux that the mount is tested on. Earlier ones lack O_TMPFILE in FUSE.
var minKernelVersion = []int{6, 1}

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
