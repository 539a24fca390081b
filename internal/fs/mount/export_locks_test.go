package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// ExtendReleaseTimeouts lets the RELEASE of each open file of handler follow its FLUSH by duration.
func ExtendReleaseTimeouts(handler fuse.RawFileSystem, duration time.Duration) {
	for _, handle := range handler.(*server).files.list() {
		handle.descriptionLocks.extraReleaseTimeout.Store(int64(duration))
	}
}
