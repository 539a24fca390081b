package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// VerifyTables reads every block of the current tables from the disk, bypassing
// the block cache, and reports damage to Config.OnCorruption. It calls pace
// before each table, and stops if that returns an error.
func (e *Engine) VerifyTables(pace func(tableBytes int64) error) error {
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if err := pace(int64(table.Size)); err != nil {
			return err
		}
		path := e.config.FS.PathJoin(e.config.Directory, table.BackingSSTNum.String()+".sst")
		err := e.verifyTable(path)
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			continue // A compaction may have deleted the table.
		}
		if isCorruption(err) {
			e.reportCorruption(path, err)
		}
		return fmt.Errorf("verify %s: %w", path, err)
	}
	return nil
}

func (e *Engine) verifyTable(path string) error {
	file, err := e.config.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, e.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
