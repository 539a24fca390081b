package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// upgradedFileName exists once no table has a SingleDelete tombstone. The payload index of disk formats 1 and 2 has
// them, and a compaction of Pebble 2.1.7 panics if a read fails directly after one.
const upgradedFileName = "NEREID-UPGRADED"

// removeSingleDeletions verifies the tables of the payload index and then compacts them, unless that has been done.
func (e *Engine) removeSingleDeletions() error {
	names, err := e.config.FS.List(e.config.Directory)
	if err != nil || slices.Contains(names, upgradedFileName) {
		return err
	}
	if hasTables(names) {
		if err = e.openFilesWithoutBackgroundReads(); err == nil {
			err = errors.Join(e.compactPayloadIndex(), e.db.Close(), e.log.Close())
		}
	}
	if err == nil {
		err = ReplaceFile(e.config.FS, e.config.FS.PathJoin(e.config.Directory, upgradedFileName), nil)
	}
	if IsFullDiskError(err) {
		return nil // A full disk must start, so that files can be deleted. The next start tries again.
	}
	return err
}

func (e *Engine) compactPayloadIndex() error {
	if err := e.checkTableSizes(); err != nil {
		return err
	}
	tables, err := e.listTables()
	if err != nil {
		return err
	}
	for _, table := range tables {
		if file := e.getTableFile(table); !isReplicatedKey(table.Smallest.UserKey) {
			if err := file.verifyContent(table.Size); isCorruption(err) {
				return corruptFileError{path: file.path, cause: err}
			} else if err != nil {
				return err
			}
		}
	}
	return e.Compact(context.Background(), GetPrefixSpan([]byte{byte(TablePayload)}))
}

// replaceSingleDeletions turns the single deletions of a logged batch into ordinary deletions, whose encoding differs only in the first byte.
func replaceSingleDeletions(representation []byte) error {
	for reader := batchrepr.Read(representation); len(reader) > 0; {
		if pebble.InternalKeyKind(reader[0]) == pebble.InternalKeyKindSingleDelete {
			reader[0] = byte(pebble.InternalKeyKindDelete)
		}
		if _, _, _, _, err := reader.Next(); err != nil {
			return err
		}
	}
	return nil
}

// ReadOlderLogState returns "" unless config.Directory has an engine of an older disk format, which it leaves
// as it is. The result then changes with each start of any release. It returns ErrDirectoryInUse while a node runs.
func ReadOlderLogState(config Config) (state string, err error) {
	version, err := readFormatVersion(config.FS, config.Directory)
	if err != nil || version == 0 || version == FormatVersion {
		return "", nil //nolint:nilerr // Open reports the error.
	}
	lock, err := lockDirectory(config.FS, config.Directory)
	if err != nil {
		return "", err
	}
	names, err := config.FS.List(config.Directory)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") })
	slices.Sort(names)
	return fmt.Sprint(version, names), errors.Join(err, lock.Close())
}
