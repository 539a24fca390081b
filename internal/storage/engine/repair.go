package engine

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A row under lostSpanPrefix records a LostSpan. Its key continues with a random ID,
// so that the replay of an earlier deletion cannot remove it, and the span's start. Its value is the end.
const (
	lostSpanPrefix  = string(TableEngine) + "x"
	lostSpanIDBytes = 16
)

// LostSpan holds replicated rows of which any may be absent or outdated, or be present despite its deletion.
type LostSpan struct {
	Span
	// RecordKey is deleted by the batch that ensures that these rows are not used.
	RecordKey []byte
}

// Repair restores the files of a closed engine from their parity. cause is the
// ErrCorrupt that stopped the engine. If it is nil, every table is read.
//
// A table of replicated rows that is beyond its parity becomes a LostSpan, unless a
// read has failed, which may be temporary. Any other such damage is an error.
func Repair(config Config, cause error) (err error) {
	// If the disk has been unmounted, a new engine would hide that.
	if _, err := config.FS.Stat(config.Directory); err != nil {
		return markCorruption(err)
	}
	config.OnCorruption = func(error) {}
	e, err := lockEngine(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(markCorruption(err), e.lock.Close()) }()
	if err := e.openFilesWithoutBackgroundReads(); err != nil {
		return err
	}
	suspect, _ := errors.AsType[corruptFileError](cause)
	// listTables fails if a file is absent. The version is safe to use, because nothing replaces it yet.
	var tables []pebble.TableInfo
	for _, level := range e.db.DebugCurrentVersion().Levels {
		for table := range level.All() {
			tables = append(tables, table.TableInfo())
		}
	}
	for _, table := range tables {
		file, check := e.getTableFile(table), tableFile.checkSize
		if cause == nil || file.path == suspect.path {
			check = tableFile.verifyContent
		}
		if damage := check(file, table.Size); damage != nil {
			if repairErr := e.repairTable(table, damage); repairErr != nil {
				err = errors.Join(err, fmt.Errorf("repair %s after %w: %w", file.path, damage, repairErr))
			}
		}
	}
	return errors.Join(err, e.log.Repair(), e.db.Close(), e.log.Close())
}

func (e *Engine) repairTable(table pebble.TableInfo, damage error) error {
	file := e.getTableFile(table)
	err := file.restoreFromParity(table.Size)
	if err == nil {
		e.config.Logger.Warn("restored a table from its parity", "path", file.path, "damage", damage.Error())
	}
	if !errors.Is(err, errBeyondParity) || !isReplicatedKey(table.Smallest.UserKey) {
		return err
	}
	// Excising the span would also delete what the other levels hold of it, which may be the last copy.
	id := make([]byte, lostSpanIDBytes)
	rand.Read(id)
	key, end := slices.Concat([]byte(lostSpanPrefix), id, table.Smallest.UserKey), slices.Concat(table.Largest.UserKey, []byte{0})
	if err := errors.Join(e.db.Set(key, end, pebble.NoSync), e.db.Flush()); err != nil {
		return err
	}
	e.config.Logger.Error("a table is lost: its replicas need the rows of their peers", "path", file.path, "damage", damage.Error())
	return file.replaceWithEmptyTable(table.Size, e.options.MakeWriterOptions(0, e.db.TableFormat()))
}

// ListLostSpans returns what Repair could not restore. The owner must handle them before it reads a replicated row.
func (e *Engine) ListLostSpans() (spans []LostSpan, err error) {
	iterator, err := e.NewIterator(GetPrefixSpan([]byte(lostSpanPrefix)))
	if err != nil {
		return nil, err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		key := bytes.Clone(iterator.Key())
		spans = append(spans, LostSpan{Span{Start: key[len(lostSpanPrefix)+lostSpanIDBytes:], End: bytes.Clone(iterator.Value())}, key})
	}
	return spans, iterator.Close()
}
