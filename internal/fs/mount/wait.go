package mount

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// IoctlWaitForEntry, _IOW('N', 0x84, char[256]), returns when a directory has the entry that its argument names.
// It also returns after a signal, and after entryWaitTimeout, so that its caller notices a replacement of the directory.
const IoctlWaitForEntry = 0x41004e84

const entryWaitTimeout = 2 * time.Second

func (s *server) waitForEntry(interrupted <-chan struct{}, header *fuse.InHeader, argument []byte) fuse.Status {
	return s.serveNode(header, func(_ context.Context, directory *node) error {
		// The context of the request would count the wait as a stall.
		ctx, cancel := context.WithTimeout(s.ctx, entryWaitTimeout)
		defer cancel()
		go func() {
			select {
			case <-interrupted:
				cancel()
			case <-ctx.Done():
			}
		}()
		// The kernel checks no permission for an ioctl.
		if err := s.fileSystem.WaitForEntry(ctx, getUncheckedCredentials(header), directory.Inode, unix.ByteSliceToString(argument)); ctx.Err() == nil {
			return err
		}
		return nil
	})
}
