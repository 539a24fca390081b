package node

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/storage/wal"
)

// externalWriteTimeout is how long a sync of the log waits for the marker on a stalled system disk.
const externalWriteTimeout = 100 * time.Millisecond

// externalMarker is the marker in Config.MarkerDirectory. Its name survives a restore of files, and its
// markerFile a power loss. Its errors are only logged, because a full system disk must not stop a node.
type externalMarker struct {
	*marker
	filePath, keyPath string

	// writeLock is held during each write, and guards file. A sync of the log
	// never waits for it, so a stalled system disk delays only the first sync that meets it.
	writeLock chan struct{}
	// file is nil until activate, and if it cannot be created.
	file *markerFile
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
func (m *externalMarker) readLastFrame() wal.PendingFrame {
	originals, copies, err := m.listNames()
	if err != nil {
		m.logError(err)
	}
	last, err := readMarkerFile(m.fileSystem, m.filePath, m.keyPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.logError(err)
	}
	for _, name := range slices.Concat(originals, copies) {
		if name.position > last.End {
			last = wal.PendingFrame{End: name.position}
		}
	}
	return last
}

// activate makes position durable in the name before it empties the file.
func (m *externalMarker) activate(position wal.Position) {
	m.writeLock <- struct{}{}
	err := m.marker.activate(position)
	if err == nil && m.file == nil {
		m.file, err = createMarkerFile(m.fileSystem, m.filePath, m.keyPath)
	}
	<-m.writeLock
	if err != nil {
		m.logError(err)
	}
}

// startWrite makes frame.End durable in the background. isDurable means that the log has synced frame, whose
// Content is then nil. The result receives whether the file was written. It is nil if an
// earlier write is still running, or if the log must sync frame first.
func (m *externalMarker) startWrite(frame wal.PendingFrame, isDurable bool) <-chan bool {
	select {
	case m.writeLock <- struct{}{}:
	default:
		return nil
	}
	if !isDurable && (m.file == nil || !m.file.canHold(frame)) {
		<-m.writeLock
		return nil
	}
	if m.file != nil {
		m.file.encodeRecord(frame)
	}
	result := make(chan bool, 1)
	go func() {
		isWritten := m.writeFile()
		if isWritten {
			m.advanceTo(frame.End)
		} else if isDurable && m.advanceTo(frame.End) != 0 {
			m.syncName() // A rename needs no free space.
		}
		<-m.writeLock
		result <- isWritten
	}()
	return result
}

func (m *externalMarker) writeFile() (isWritten bool) {
	if m.file == nil {
		return false
	}
	err := m.file.writeRecord()
	if err != nil {
		m.logError(err)
	}
	return err == nil
}

// waitForWrite returns the value of result, which is the result of startWrite, or false after externalWriteTimeout.
func waitForWrite(result <-chan bool) bool {
	if result == nil {
		return false
	}
	if len(result) > 0 {
		return <-result
	}
	select {
	case isWritten := <-result:
		return isWritten
	case <-time.After(externalWriteTimeout):
		return false
	}
}

// close waits for a running write. Later ones have no effect.
func (m *externalMarker) close() error {
	m.writeLock <- struct{}{}
	if m.file == nil {
		return nil
	}
	return m.file.file.Close()
}
