package mount

import (
	"context"
	"log/slog"
	"os"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs/mount/kernelprobe"
)

// MaxWholeCallLength is the longest call of one request on a kernel that HasLargeRequests.
const MaxWholeCallLength = maxWholeCallLength

// ProbeKernel returns the behavior of the running kernel.
var ProbeKernel = sync.OnceValues(func() (kernelprobe.Behavior, error) { return probeKernel(slog.New(slog.DiscardHandler)) })

// HasLargeRequests reports whether the running kernel sends a call of MaxWholeCallLength as one request.
func HasLargeRequests() bool {
	behavior, _ := ProbeKernel()
	return chooseRequestLimits(behavior.MaxPageCount) == largeRequestLimits
}

// NewAdaptedStart returns a replacement of Start that passes the behavior of the kernel to adapt, and its handler to intercept. Both may be nil.
func NewAdaptedStart(adapt func(*kernelprobe.Behavior, *Config), intercept func(fuse.RawFileSystem) fuse.RawFileSystem) func(context.Context, Config) (*Mount, error) {
	if intercept == nil {
		intercept = func(handler fuse.RawFileSystem) fuse.RawFileSystem { return handler }
	}
	return func(ctx context.Context, config Config) (*Mount, error) {
		behavior, err := ProbeKernel()
		if adapt != nil {
			adapt(&behavior, &config)
		}
		return startMount(ctx, config, func(*slog.Logger) (kernelprobe.Behavior, error) { return behavior, err }, intercept)
	}
}

// LimitRequests selects the requests of 1 MiB or 256 pages that kernels before Linux 6.13 have.
func LimitRequests(behavior *kernelprobe.Behavior, _ *Config) {
	behavior.MaxPageCount = min(behavior.MaxPageCount, smallRequestLength/os.Getpagesize())
}

// StartWithSmallRequests is Start with LimitRequests.
var StartWithSmallRequests = NewAdaptedStart(LimitRequests, nil)

// StartAsOnOldestKernel is Start with the adaptations to Linux 6.1 that work on every kernel.
var StartAsOnOldestKernel = NewAdaptedStart(func(behavior *kernelprobe.Behavior, config *Config) {
	LimitRequests(behavior, config)
	behavior.HasMappingInodes, behavior.DetachesOnLookupError = false, true
}, nil)

// NewInterceptedStart is NewAdaptedStart with LimitRequests. intercept may hide the callers.
func NewInterceptedStart(intercept func(fuse.RawFileSystem) fuse.RawFileSystem) func(context.Context, Config) (*Mount, error) {
	return NewAdaptedStart(func(behavior *kernelprobe.Behavior, config *Config) {
		LimitRequests(behavior, config)
		config.AllowSplitCalls = true
	}, intercept)
}

// SuspendBarrierDeactivation keeps the sync barrier active until resume.
func (m *Mount) SuspendBarrierDeactivation() (resume func()) {
	return m.server.syncBarrier.SuspendDeactivation()
}
