package diskcache

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

const (
	probationaryMode = 0o600
	protectedMode    = probationaryMode | os.ModeSticky
	// lockTimeout outlasts the exit of a process that has just been unmounted.
	lockTimeout       = 10 * time.Second
	lockRetryInterval = 50 * time.Millisecond
	sectorBytes       = 512
)

// directory does the disk I/O of a Cache, so each method can block for any duration. It is safe for concurrent use.
type directory struct {
	config Config
	root   *os.Root
	// lockedFile is the directory itself.
	lockedFile        *os.File
	getAvailableBytes func(*os.File) (int64, error)
	index             index
	limitBytes        atomic.Int64
}

func openDirectory(config Config) (*directory, error) {
	if err := os.MkdirAll(config.Path, 0o700); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(config.Path)
	if err != nil {
		return nil, err
	}
	d := &directory{config: config, root: root, getAvailableBytes: getAvailableBytes, index: index{entries: map[window]*indexEntry{}}}
	if d.lockedFile, err = root.Open("."); err == nil {
		err = errors.Join(checkOwner(d.lockedFile), lockDirectory(d.lockedFile))
	}
	if err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

// checkOwner refuses a directory in which another user could forge the bytes of a stream.
func checkOwner(file *os.File) error {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return err
	}
	if int(status.Uid) != os.Geteuid() || status.Mode&0o022 != 0 {
		return fmt.Errorf("it has owner %d and mode %#o, but must be writable only by user %d", status.Uid, status.Mode&^unix.S_IFMT, os.Geteuid())
	}
	return nil
}

func lockDirectory(file *os.File) error {
	for startTime := time.Now(); time.Since(startTime) < lockTimeout; time.Sleep(lockRetryInterval) {
		if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
	}
	return errors.New("another process uses it")
}

func getAvailableBytes(file *os.File) (int64, error) {
	var status unix.Statfs_t
	err := unix.Fstatfs(int(file.Fd()), &status)
	return int64(status.Bavail) * status.Frsize, err
}

func (d *directory) close() {
	_, _ = d.lockedFile.Close(), d.root.Close()
}

func getAllocatedBytes(info fs.FileInfo) int64 {
	return info.Sys().(*syscall.Stat_t).Blocks * sectorBytes
}

// loadIndex lists the files of earlier processes. It ignores every file with another kind of name.
func (d *directory) loadIndex() error {
	infos, err := d.lockedFile.Readdir(-1)
	slices.SortFunc(infos, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for _, info := range infos {
		if listed, isValid := parseFileName(info.Name()); isValid {
			d.index.recordFile(listed, getAllocatedBytes(info), info.Mode() == protectedMode)
		}
	}
	return err
}

// readBytes returns length bytes at offset of source, or nil if they are absent. The caller must release them.
func (d *directory) readBytes(source window, offset, length int) (*buffer.Buffer, error) {
	file, err := openWindowFile(d.root, d.config.Namespace, source, os.O_RDONLY)
	if err != nil {
		return nil, ignoreAbsence(err)
	}
	defer file.Close()
	data, dataOffset, err := file.readBlocks(offset, offset+length)
	if err != nil {
		return nil, ignoreAbsence(err)
	}
	if now := time.Now(); d.index.recordUse(source, now) {
		err = errors.Join(file.Chmod(protectedMode), ignoreAbsence(d.root.Chtimes(source.getFileName(), now, now)))
	}
	data.Trim(offset-dataOffset, length)
	return data, err
}

func ignoreAbsence(err error) error {
	if errors.Is(err, errAbsent) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *directory) writeBytes(destination window, offset int, data []byte) error {
	file, err := openWindowFile(d.root, d.config.Namespace, destination, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	defer file.Close()
	writeError := file.writeBytes(offset, data)
	info, err := file.Stat()
	if err == nil {
		d.index.recordFile(destination, getAllocatedBytes(info), false)
	}
	return errors.Join(writeError, err, d.evictExcess())
}

// evictExcess leaves at least as much of the disk available as the cache uses.
func (d *directory) evictExcess() error {
	availableBytes, err := d.getAvailableBytes(d.lockedFile)
	limitBytes := (availableBytes + d.index.getByteCount()) / 2
	if d.config.MaxBytes > 0 {
		limitBytes = min(limitBytes, d.config.MaxBytes)
	}
	d.limitBytes.Store(limitBytes)
	for _, evicted := range d.index.removeExcess(limitBytes) {
		if removeError := ignoreAbsence(d.root.Remove(evicted.getFileName())); removeError != nil {
			err = removeError
		}
	}
	return err
}
