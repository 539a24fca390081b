package acceptance

import (
	"fmt"
	"math/rand/v2"

	"golang.org/x/sys/unix"
)

// chooseLength covers inline writes, staged writes and calls that the kernel splits.
func (g *callGenerator) chooseLength() int64 {
	return g.Int64N(chooseOption[int64](g, 3, 50, 50, 5000, 5000, 5000, 200_000, 200_000, 5*mebibyte))
}

func (g *callGenerator) generateData(length int64) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(g.Uint32()), byte(g.Uint32())}).Read(data)
	return data
}

// newSlotCall returns a call on the descriptor of a random slot, made from the mount of that slot.
func (g *callGenerator) newSlotCall(run func(descriptor int) (any, error), format string, arguments ...any) modelCall {
	slot := g.IntN(modelSlotCount)
	g.mountIndex = g.slotMounts[slot]
	return modelCall{fmt.Sprintf("slot %d: ", slot) + fmt.Sprintf(format, arguments...),
		func(descriptors *descriptorTable) (any, error) { return run(descriptors[slot]) }}
}

func (g *callGenerator) generateOpen() modelCall {
	path, mode, slot := chooseOption(g, g.choosePath(g.files), g.choosePath(g.paths), g.chooseNewPath()), g.chooseMode(), g.IntN(modelSlotCount)
	flags := chooseOption(g, unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR, unix.O_RDWR, unix.O_RDWR, unix.O_RDWR|unix.O_APPEND) |
		chooseOption(g, 0, 0, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT|unix.O_EXCL, unix.O_CREAT|unix.O_TRUNC, unix.O_TRUNC,
			unix.O_CREAT|unix.O_NOFOLLOW, unix.O_DIRECTORY, unix.O_NOATIME, unix.O_TMPFILE)
	mountIndex := g.mountIndex
	return modelCall{fmt.Sprintf("slot %d: open(%q, %#o, %#o)", slot, path, flags, mode), func(descriptors *descriptorTable) (any, error) {
		descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, mode)
		if err != nil {
			return nil, err
		}
		// A mount releases the locks of a description only after close has returned.
		previous := descriptors[slot]
		_ = unix.Flock(previous, unix.LOCK_UN)
		_ = unix.FcntlFlock(uintptr(previous), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
		_ = unix.Close(previous)
		descriptors[slot], g.slotMounts[slot] = descriptor, mountIndex
		return 0, nil
	}}
}

func (g *callGenerator) generateWrite() modelCall {
	offset, length := g.chooseLength(), g.chooseLength()
	switch g.IntN(6) {
	case 0:
		return g.newSlotCall(func(descriptor int) (any, error) { return 0, unix.Ftruncate(descriptor, length) }, "ftruncate(%d)", length)
	case 1:
		mode := chooseOption[uint32](g, 0, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE)
		return g.newSlotCall(func(descriptor int) (any, error) { return 0, unix.Fallocate(descriptor, mode, offset, length) },
			"fallocate(%d, %d, %d)", mode, offset, length)
	case 2:
		data := g.generateData(length)
		return g.newSlotCall(func(descriptor int) (any, error) {
			// The position after an append is only an estimate on a mount, so it is set again.
			if flags, _ := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0); flags&unix.O_APPEND != 0 {
				defer func() { _, _ = unix.Seek(descriptor, 0, unix.SEEK_SET) }()
			}
			return unix.Writev(descriptor, [][]byte{data[:length/3], data[length/3:]})
		}, "writev(%d)", length)
	case 3:
		return g.generateRangeCopy(offset, length)
	default:
		data := g.generateData(length)
		return g.newSlotCall(func(descriptor int) (any, error) { return unix.Pwrite(descriptor, data, offset) }, "pwrite(%d, %d)", length, offset)
	}
}

func (g *callGenerator) generateRangeCopy(offset, length int64) modelCall {
	sourcePath := g.choosePath(g.files)
	return g.newSlotCall(func(descriptor int) (any, error) {
		source, err := unix.Open(sourcePath, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, err
		}
		defer unix.Close(source)
		return unix.CopyFileRange(source, new(int64(0)), descriptor, new(offset), int(length), 0)
	}, "copy_file_range(%q, %d, %d)", sourcePath, offset, length)
}

func (g *callGenerator) generateRead() modelCall {
	// An offset of -1 reads at the file position.
	offset, length := chooseOption(g, -1, 0, g.chooseLength()), g.chooseLength()
	return g.newSlotCall(func(descriptor int) (any, error) {
		data := make([]byte, length)
		readLength, err := unix.Preadv2(descriptor, [][]byte{data}, offset, 0)
		return describeBytes(data[:max(readLength, 0)]), err
	}, "preadv2(%d, %d)", length, offset)
}

func (g *callGenerator) generateDescriptorCall() modelCall {
	switch g.IntN(5) {
	case 0:
		offset, whence := g.chooseLength()-20, chooseOption(g, unix.SEEK_SET, unix.SEEK_CUR, unix.SEEK_END)
		return g.newSlotCall(skipDirectory(func(descriptor int) (any, error) { return unix.Seek(descriptor, offset, whence) }), "lseek(%d, %d)", offset, whence)
	case 1:
		mode := g.chooseMode()
		return g.newSlotCall(func(descriptor int) (any, error) { return 0, unix.Fchmod(descriptor, mode) }, "fchmod(%#o)", mode)
	case 2:
		// The kernel applies fs.protected_hardlinks to its cached mode and owner, except for the superuser.
		g.user = modelUser{}
		path := g.chooseNewPath()
		return g.newSlotCall(func(descriptor int) (any, error) {
			return 0, unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", descriptor), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
		}, "linkat(%q)", path)
	default:
		return g.newSlotCall(func(descriptor int) (any, error) {
			var status unix.Stat_t
			err := unix.Fstat(descriptor, &status)
			return describeStatus(&status), err
		}, "fstat()")
	}
}

func (g *callGenerator) generateLockCall() modelCall {
	if g.IntN(2) == 0 {
		operation := chooseOption(g, unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN) | unix.LOCK_NB
		return g.newSlotCall(skipDirectory(func(descriptor int) (any, error) { return 0, unix.Flock(descriptor, operation) }), "flock(%d)", operation)
	}
	lock := unix.Flock_t{Type: chooseOption[int16](g, unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK), Start: g.Int64N(10), Len: g.Int64N(10)}
	return g.newSlotCall(skipDirectory(func(descriptor int) (any, error) {
		return 0, unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &lock)
	}),
		"fcntl(F_OFD_SETLK, %+v)", lock)
}

// skipDirectory omits run on a directory. Its offsets are opaque, and the kernel does not pass its locks to FUSE.
func skipDirectory(run func(descriptor int) (any, error)) func(descriptor int) (any, error) {
	return func(descriptor int) (any, error) {
		flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
		// A directory is read-only, and a stat of any other descriptor would refresh the size that the call must not trust.
		var status unix.Stat_t
		if err == nil && flags&unix.O_ACCMODE == unix.O_RDONLY && unix.Fstat(descriptor, &status) == nil && status.Mode&unix.S_IFMT == unix.S_IFDIR {
			return "directory", nil
		}
		return run(descriptor)
	}
}
