package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

// markerStallTimeout is the duration from which describeFailure reports a write. The write is still awaited.
const markerStallTimeout = time.Second

// externalMarker is the marker in Config.MarkerDirectory. Its name survives a restore of files, and its
// markerFile a power loss. A sync of the log ends only once the marker has its position: a rollback of the
// data disk would otherwise undo an acknowledged write unnoticed. A stalled or failing marker disk
// therefore stalls the log, which the cluster tolerates on a minority of the nodes.
type externalMarker struct {
	*marker
	filePath, keyPath string

	// writeLock is held during each write, and guards file.
	writeLock chan struct{}
	// file is nil until activate, and if it cannot be created.
	file *markerFile
	// writeStartTime is nil between two writes. failure is nil unless the last attempt of a write has failed.
	writeStartTime atomic.Pointer[time.Time]
	failure        atomic.Pointer[error]
}

func newExternalMarker(config Config, name string) *externalMarker {
	directory := config.FS.PathJoin(config.MarkerDirectory, name)
	return &externalMarker{
		marker:    newMarker(config, directory),
		filePath:  config.FS.PathJoin(directory, markerFileName),
		keyPath:   config.FS.PathJoin(getStoreDirectory(config), markerKeyFileName),
		writeLock: make(chan struct{}, 1),
	}
}

// readLastFrame returns the highest position in the names and the file, and the content of that frame if the file has it.
func (m *externalMarker) readLastFrame() (wal.PendingFrame, error) {
	originals, copies, err := m.listNames()
	if err != nil {
		return wal.PendingFrame{}, err
	}
	// A store gets its key before it writes the file. Without one it is from disk format 3 or earlier, and the file from an
	// upgrade that was undone. That release resets the name if it accepts the store, and otherwise the name reveals the rollback.
	var last wal.PendingFrame
	if _, err = m.fileSystem.Stat(m.keyPath); err == nil {
		last, err = readMarkerFile(m.fileSystem, m.filePath, m.keyPath)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return wal.PendingFrame{}, err
	}
	for _, name := range slices.Concat(originals, copies) {
		if name.position > last.End {
			last = wal.PendingFrame{End: name.position}
		}
	}
	return last, nil
}

func (m *externalMarker) lockWrites() {
	m.writeLock <- struct{}{}
	m.writeStartTime.Store(new(time.Now()))
}

func (m *externalMarker) unlockWrites() {
	m.writeStartTime.Store(nil)
	<-m.writeLock
}

func (m *externalMarker) activate(position wal.Position) error {
	m.lockWrites()
	defer m.unlockWrites()
	return m.createEntries(position)
}

// createEntries makes position durable in the name before it empties the file. It also replaces a deleted directory. It requires writeLock.
func (m *externalMarker) createEntries(position wal.Position) (err error) {
	if m.file != nil {
		_ = m.file.file.Close() // Each record was synced, or has reported its error.
		m.file = nil
	}
	if err := m.marker.activate(position); err != nil {
		return err
	}
	// The name alone suffices, and needs no free space.
	if m.file, err = createMarkerFile(m.fileSystem, m.filePath, m.keyPath); err != nil {
		m.logError(err)
	}
	return nil
}

// startFrameWrite writes frame to the file while the log syncs it. The result receives whether the marker has frame.End.
func (m *externalMarker) startFrameWrite(frame wal.PendingFrame) <-chan bool {
	result := make(chan bool, 1)
	m.lockWrites()
	if m.file == nil || !m.file.canHold(frame) {
		m.unlockWrites()
		result <- false
		return result
	}
	m.file.encodeRecord(frame)
	go func() {
		isWritten := m.writeRecord(frame.End)
		m.unlockWrites()
		result <- isWritten
	}()
	return result
}

// writeRecord writes the encoded record, which has position. The rename also finds a file whose
// directory was deleted, and on some filesystems needs free space. It requires writeLock.
func (m *externalMarker) writeRecord(position wal.Position) (isWritten bool) {
	err := m.file.writeRecord()
	if err == nil {
		if _, err = m.renameTo(position); err == nil || engine.IsFullDiskError(err) {
			return true
		}
	}
	m.logError(err)
	return false
}

// writePosition makes position, which the log has synced, durable in an active marker.
func (m *externalMarker) writePosition(position wal.Position) error {
	m.lockWrites()
	defer m.unlockWrites()
	err := m.attemptPositionWrite(position)
	if err != nil {
		m.logError(err)
		m.failure.Store(&err)
	} else {
		m.failure.Store(nil)
	}
	return err
}

func (m *externalMarker) attemptPositionWrite(position wal.Position) error {
	if m.file != nil {
		if m.file.encodeRecord(wal.PendingFrame{End: position}); m.writeRecord(position) {
			return nil
		}
	}
	named, err := m.renameTo(position)
	if err == nil && named != 0 {
		err = engine.SyncDirectory(m.fileSystem, m.directory)
	}
	if err != nil {
		return m.createEntries(position)
	}
	return nil
}

// describeFailure returns "" unless the marker blocks the log. It does not block.
func (m *externalMarker) describeFailure() string {
	if failure := m.failure.Load(); failure != nil {
		return (*failure).Error()
	}
	if startTime := m.writeStartTime.Load(); startTime != nil && time.Since(*startTime) >= markerStallTimeout {
		return fmt.Sprintf("a write to %s has stalled", m.directory)
	}
	return ""
}

// close waits for a running write, and must follow the last one.
func (m *externalMarker) close() error {
	m.writeLock <- struct{}{}
	if m.file == nil {
		return nil
	}
	return m.file.file.Close()
}
