package mount

import (
	"fmt"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// FileID identifies a file. BirthTime tells apart the files of two clusters that have the same inode number.
type FileID struct {
	Inode     uint64
	BirthTime time.Time
}

// IdentifyFile returns the file at the local path, which is in a Nereid mount. It follows symbolic links.
func IdentifyFile(path string) (FileID, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return FileID{}, fmt.Errorf("stat %q: %w", path, err)
	}
	fileID := FileID{Inode: stat.Ino}
	// Kernels before 6.6 pass no birth time through FUSE.
	if stat.Mask&unix.STATX_BTIME != 0 {
		fileID.BirthTime = time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec))
	}
	return fileID, nil
}

// ContainsFile reports whether the file at the local path is in a Nereid mount. For a mount point it sends no request.
func ContainsFile(path string) (bool, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &stat); err != nil {
		return false, fmt.Errorf("stat %q: %w", path, err)
	}
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		return mount.FSType != "fuse."+fusedev.FilesystemSubtype || mount.Major != int(stat.Dev_major) || mount.Minor != int(stat.Dev_minor), false
	})
	return len(mounts) > 0, err
}
