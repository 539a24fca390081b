package engine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

func (e *Engine) listTables() (tables []pebble.TableInfo, err error) {
	levels, err := e.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		tables = append(tables, table.TableInfo)
	}
	return tables, err
}

func (e *Engine) getTableFile(table pebble.TableInfo) tableFile {
	return tableFile{e.ballast, e.config.FS.PathJoin(e.config.Directory, table.FileNum.String()+tableSuffix)}
}

// checkTable returns the error of check, unless a compaction has replaced table meanwhile.
func (e *Engine) checkTable(table pebble.TableInfo, check func(file tableFile, expectedBytes uint64) error) error {
	checkErr := check(e.getTableFile(table), table.Size)
	if checkErr == nil {
		return nil
	}
	tables, err := e.listTables()
	if slices.ContainsFunc(tables, func(live pebble.TableInfo) bool { return live.FileNum == table.FileNum }) {
		return checkErr
	}
	return err
}

// checkTableSizes finds the absent and the truncated tables without reading any.
func (e *Engine) checkTableSizes() error {
	tables, err := e.listTables()
	for _, table := range tables {
		err = errors.Join(err, e.checkTable(table, tableFile.checkSize))
	}
	return err
}

// VerifyTables reads every block of the current tables from the disk, reports damage to
// Config.OnCorruption, and rewrites the parity files that are absent or wrong. It
// continues after a failure. It calls pace before each table, and stops if pace returns an error.
func (e *Engine) VerifyTables(pace func(tableBytes int64) error) error {
	tables, failures := e.listTables()
	for _, table := range tables {
		if err := pace(int64(table.Size)); err != nil {
			return err
		}
		path := e.getTableFile(table).path
		err := e.checkTable(table, tableFile.verifyContent)
		if err == nil {
			err = e.checkTable(table, func(file tableFile, _ uint64) error { return file.refreshParity() })
		} else if isCorruption(err) {
			e.reportCorruption(path, err)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("verify %s: %w", path, err))
		}
	}
	return failures
}
