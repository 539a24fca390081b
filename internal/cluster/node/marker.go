package node

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

// markerPrefix continues with a position in hexadecimal, a hyphen and a fingerprint.
const markerPrefix = "log-"

// marker records how far the write-ahead log is durable, in a form that restoring
// files cannot roll back: the name of an empty directory, which also holds that
// directory's own inode number and birth time.
//
// A restore either leaves the current name, whose position the restored log does
// not reach, or removes it, or creates an old name on a new inode. Changing owners,
// modes or times does none of these, and a directory has no hard links.
type marker struct {
	fileSystem vfs.FS
	// directory holds the marker of one node.
	directory string
	logger    *slog.Logger
	errorRate rate.Sometimes

	// mutex is never held during a sync.
	mutex sync.Mutex
	// current is nil until activate. Its position was durable before it was named.
	current *markerName
}

type markerName struct {
	position    wal.Position
	fingerprint string
}

func newMarker(config Config, directory string) *marker {
	return &marker{fileSystem: config.FS, directory: directory, logger: config.Logger, errorRate: rate.Sometimes{Interval: copyWarningInterval}}
}

func (m *marker) getPath(name markerName) string {
	return m.directory + "/" + markerPrefix + hex.EncodeToString(binary.BigEndian.AppendUint64(nil, uint64(name.position))) + "-" + name.fingerprint
}

// listNames returns the markers in order of position. originals have the inode on which they were created.
func (m *marker) listNames() (originals, copies []markerName, err error) {
	if err := engine.CreateDirectory(m.fileSystem, m.directory); err != nil {
		return nil, nil, err
	}
	entries, err := m.fileSystem.List(m.directory)
	if err != nil {
		return nil, nil, err
	}
	slices.Sort(entries)
	for _, entry := range entries {
		digits, fingerprint, _ := strings.Cut(strings.TrimPrefix(entry, markerPrefix), "-")
		position, _ := strconv.ParseUint(digits, 16, 64) // The comparison below rejects any other name.
		name := markerName{wal.Position(position), fingerprint}
		if m.getPath(name) != m.directory+"/"+entry {
			continue
		}
		if actual, err := readFingerprint(m.fileSystem, m.getPath(name)); err != nil {
			return nil, nil, err
		} else if actual == fingerprint && actual != unknownFingerprint {
			originals = append(originals, name)
		} else {
			copies = append(copies, name)
		}
	}
	return originals, copies, nil
}

// unknownFingerprint belongs to no original, because a copy can get the inode number that a deletion has freed.
const unknownFingerprint = "unknown"

// readFingerprint returns the inode number and birth time of directory, which a rename or a reboot keeps and a copy does not.
// Without a birth time it uses the file handle, which includes the inode's generation. It is empty on an in-memory disk.
func readFingerprint(fileSystem vfs.FS, directory string) (fingerprint string, err error) {
	file, err := fileSystem.OpenDir(directory)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if file.Fd() == vfs.InvalidFd {
		return "", nil
	}
	var status unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", fmt.Errorf("statx %s: %w", directory, err)
	}
	return formatFingerprint(int(file.Fd()), &status)
}

func formatFingerprint(descriptor int, status *unix.Statx_t) (string, error) {
	if status.Mask&unix.STATX_BTIME != 0 && status.Btime.Sec != 0 {
		return fmt.Sprintf("%d-%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
	}
	handle, _, err := unix.NameToHandleAt(descriptor, "", unix.AT_EMPTY_PATH)
	if errors.Is(err, unix.EOPNOTSUPP) || errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) {
		return unknownFingerprint, nil
	} else if err != nil {
		return "", fmt.Errorf("name_to_handle_at of inode %d: %w", status.Ino, err)
	}
	return fmt.Sprintf("%d-%08x", status.Ino, crc32.ChecksumIEEE(handle.Bytes())), nil
}

// removeNames durably removes the markers in names.
func (m *marker) removeNames(names []markerName) error {
	for _, name := range names {
		if err := m.fileSystem.RemoveAll(m.getPath(name)); err != nil {
			return err
		}
	}
	return engine.SyncDirectory(m.fileSystem, m.directory)
}

// activate leaves one original marker, at position. It creates one only if none exists, so that a full disk can start.
func (m *marker) activate(position wal.Position) error {
	originals, copies, err := m.listNames()
	if err != nil {
		return fmt.Errorf("list the marker in %s: %w", m.directory, err)
	}
	name, previousPath := markerName{position: position}, m.fileSystem.PathJoin(m.directory, "new")
	if len(originals) > 0 {
		name.fingerprint, previousPath, originals = originals[0].fingerprint, m.getPath(originals[0]), originals[1:]
	} else if err = m.fileSystem.MkdirAll(previousPath, 0o700); err == nil {
		name.fingerprint, err = readFingerprint(m.fileSystem, previousPath)
	}
	if surplus := slices.Concat(originals, copies); err == nil && len(surplus) > 0 {
		err = m.removeNames(surplus)
	}
	if err == nil && previousPath != m.getPath(name) {
		err = m.fileSystem.Rename(previousPath, m.getPath(name))
	}
	if err == nil {
		err = engine.SyncDirectory(m.fileSystem, m.directory)
	}
	if err != nil {
		return fmt.Errorf("write the marker in %s: %w", m.directory, err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.current = &name
	return nil
}

// renameTo advances an active marker. It returns the marker's position, which is 0 until activate.
func (m *marker) renameTo(position wal.Position) (wal.Position, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.current == nil {
		return 0, nil
	}
	if position > m.current.position {
		next := markerName{position, m.current.fingerprint}
		if err := m.fileSystem.Rename(m.getPath(*m.current), m.getPath(next)); err != nil {
			return m.current.position, err
		}
		*m.current = next
	}
	return m.current.position, nil
}

// advanceTo is renameTo, but only logs a failure, because some filesystems cannot rename on a full disk.
func (m *marker) advanceTo(position wal.Position) wal.Position {
	named, err := m.renameTo(position)
	if err != nil {
		m.logError(err)
	}
	return named
}

func (m *marker) syncName() {
	if err := engine.SyncDirectory(m.fileSystem, m.directory); err != nil {
		m.logError(err)
	}
}

func (m *marker) logError(err error) {
	m.errorRate.Do(func() {
		m.logger.Error("a write of the marker, which reveals a rollback of this node, has failed", "directory", m.directory, "error", err)
	})
}

// followLog makes the result of getPosition durable in the marker after each interval, and when ctx ends.
func (m *marker) followLog(ctx context.Context, interval time.Duration, getPosition func() wal.Position) {
	var syncedPosition wal.Position
	for isLast := false; !isLast; {
		isLast = !clock.Sleep(ctx, interval)
		if position := m.advanceTo(getPosition()); position != syncedPosition {
			m.syncName()
			syncedPosition = position
		}
	}
}
