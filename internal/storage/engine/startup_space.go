package engine

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nereidfs/nereid/internal/storage/wal"
)

// freeStartupSpace lets an engine start on a disk that has neither space nor a ballast left. A segment of
// the log is released only after a flush, which needs space, and only with all earlier ones. This instead
// returns the blocks that nothing names to the filesystem, and writes nothing.
func (e *Engine) freeStartupSpace() {
	freeBytes := e.GetFreeBytes()
	if _, err := e.config.FS.Stat(e.ballast.path); err == nil || e.GetSurplusBytes() >= 0 {
		return
	}
	// The start then proceeds as usual, and reports or repairs any damage.
	err := e.punchUnusedLogBlocks()
	e.config.Logger.Warn("the disk is full: freed the unused parts of the log", "freed_bytes", e.GetFreeBytes()-freeBytes, "error", err)
}

func (e *Engine) punchUnusedLogBlocks() error {
	description, err := pebble.Peek(e.config.Directory, e.config.FS)
	if err != nil || !description.Exists {
		return err
	}
	if err := syncCurrentManifest(e.config.FS, description.ManifestFilename); err != nil {
		return err
	}
	options := e.options.Clone()
	options.FS, options.ReadOnly, options.DisableTableStats = e.config.FS, true, true
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	if e.db, err = pebble.Open(e.config.Directory, options); err != nil {
		return err
	}
	var used usedAttachments
	flushed, err := e.readFlushedCheckpoint()
	if used.start, used.end = flushed.getLogStart(), flushed.replayStart; err == nil {
		err = used.searchLocalRows(e.db)
	}
	if err = errors.Join(err, e.db.Close()); err != nil {
		return err
	}
	log, err := wal.Open(wal.Config{FS: e.config.FS, Directory: e.config.Directory, Logger: e.config.Logger})
	if err != nil {
		return err
	}
	if _, err := log.VisitRecords(flushed.replayStart, func(_ wal.Position, record []byte) error {
		if len(record) > 0 && record[0] != attachmentTag {
			used.searchBytes(record)
		}
		return nil
	}); err != nil {
		return err
	}
	return log.PunchHoles(flushed.replayStart, used.spans)
}

// syncCurrentManifest returns nil if every later start will find at least the records that the manifest at path has now.
func syncCurrentManifest(fileSystem vfs.FS, path string) error {
	manifest := readManifest(fileSystem, path)
	if manifest.err != nil || readManifest(fileSystem, path+mirrorSuffix).validBytes > manifest.validBytes {
		return errors.Join(manifest.err, fmt.Errorf("%s must be restored from its mirror", path))
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), SyncDirectory(fileSystem, fileSystem.PathDir(path)))
}

// usedAttachments collects the attachments in [start, end) that a local row or a logged batch names.
// Their owners define the formats of the rows, so it takes all bytes that could encode one. A false match only keeps blocks.
type usedAttachments struct {
	start, end wal.Position
	spans      []wal.Span
}

func (u *usedAttachments) searchBytes(content []byte) {
	for ; len(content) >= encodedAttachmentBytes; content = content[1:] {
		if position := wal.Position(binary.LittleEndian.Uint64(content)); position < u.start || position >= u.end {
			continue
		}
		if attachment, err := DecodeAttachment(content[:encodedAttachmentBytes]); err == nil {
			u.spans = append(u.spans, wal.Span{Start: attachment.Position, Length: int64(attachment.length)})
		}
	}
}

func (u *usedAttachments) searchLocalRows(db *pebble.DB) error {
	iterator, err := db.NewIter(&pebble.IterOptions{UpperBound: []byte{firstReplicatedTable}})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		u.searchBytes(iterator.Value())
	}
	return iterator.Close()
}
