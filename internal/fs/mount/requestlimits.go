package mount

import (
	"errors"
	"log/slog"
	"os"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/kernelprobe"
)

const (
	// maxWholeCallLength is the longest call that arrives as one request where the kernel permits that.
	maxWholeCallLength = 32 << 20
	// smallRequestLength is the kernel's fixed limit before Linux 6.13.
	smallRequestLength = 1 << 20
)

// largeRequestLimits has one page more than maxWholeCallLength, so that a call of that length cannot have been split.
var largeRequestLimits = caller.NewRequestLimits(maxWholeCallLength + os.Getpagesize())

// probeKernel first lets the kernel grant largeRequestLimits, if this process may do that.
func probeKernel(logger *slog.Logger) (kernelprobe.Behavior, error) {
	raiseError := fusedev.RaiseSysctl("fs.fuse.max_pages_limit", largeRequestLimits.MaxPageCount, logger)
	behavior, err := kernelprobe.Run(largeRequestLimits.MaxPageCount, logger)
	// Kernels before Linux 6.13 lack the sysctl.
	if err == nil && raiseError != nil && !errors.Is(raiseError, os.ErrNotExist) {
		logger.Warn("AIO and io_uring calls are atomic only per request", "max_request_bytes", chooseRequestLimits(behavior.MaxPageCount).MaxLength, "error", raiseError)
	}
	return behavior, err
}

// chooseRequestLimits returns the limits for a kernel that grants maxPageCount pages.
func chooseRequestLimits(maxPageCount int) caller.RequestLimits {
	if maxPageCount >= largeRequestLimits.MaxPageCount {
		return largeRequestLimits
	}
	limits := caller.NewRequestLimits(min(smallRequestLength, maxPageCount*os.Getpagesize()))
	limits.MaxPageCount = min(limits.MaxPageCount, maxPageCount)
	return limits
}
