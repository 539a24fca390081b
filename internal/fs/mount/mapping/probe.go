package mapping

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// ProbeSupport reports whether the kernel lets mainConnection, which has offered FUSE_PASSTHROUGH, have mapping inodes.
func ProbeSupport(mainConnection *fusedev.Connection) (bool, error) {
	s, err := Start(Config{MainConnection: mainConnection, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return false, err
	}
	defer s.Close(context.Background())
	backingID, err := mainConnection.RegisterBackingFile(s.connection, s.findOrAddFile(1, "probe", 0).path)
	switch {
	case err == nil:
		return true, mainConnection.UnregisterBackingFile(backingID)
	// These mean no such ioctl, no CONFIG_FUSE_PASSTHROUGH, and before Linux 6.12, no backing file with O_PATH.
	case errors.Is(err, unix.ENOTTY), errors.Is(err, unix.EOPNOTSUPP), errors.Is(err, unix.EBADF):
		return false, nil
	}
	return false, fmt.Errorf("probe FUSE passthrough: %w", err)
}
