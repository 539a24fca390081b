package kvserver

import (
	"bytes"
	"iter"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// skipSnapshotVersions advances the resume key of a collection past the versions that named snapshots need,
// so that they cost no log entry. It reads none of them unless a hold or a deleted snapshot has left others.
func skipSnapshotVersions(source engine.Reader, descriptor *wire.RangeDescriptor, state *wire.RangeState, resumeKey []byte) ([]byte, error) {
	start, end := engine.GetGroupSpan(engine.TableHistory, descriptor.FirstGroup, descriptor.LastGroup)
	switch {
	case len(state.NamedSnapshots.GetSnapshots()) == 0 || bytes.Compare(resumeKey, end) >= 0:
		return resumeKey, nil
	case state.HistoryGarbageTimestamp == 0:
		return end, nil
	case resumeKey != nil:
		start = resumeKey
	}
	reader := mvcc.NewReader(source, 0)
	for engineKey, encoded := range reader.ScanEngine(start, end) {
		if version := reader.DecodeSupersededVersion(engineKey, encoded); !state.NamedSnapshots.HasSnapshotWithin(version.Timestamp, version.SupersededTimestamp) {
			return bytes.Clone(engineKey), reader.Err()
		}
	}
	return end, reader.Err()
}

// measureRows calls addRow for the current and the superseded versions of a range, in the order of their groups.
// It returns the size of the superseded ones.
func measureRows(reader *mvcc.Reader, descriptor *wire.RangeDescriptor, addRow func(group uint64, sizeBytes int64)) (historyBytes int64) {
	getNextRow, stop := iter.Pull2(reader.ScanEngine(engine.GetGroupSpan(engine.TableHistory, descriptor.FirstGroup, descriptor.LastGroup)))
	defer stop()
	engineKey, encoded, hasRow := getNextRow()
	addHistory := func(lastGroup uint64) {
		for ; hasRow; engineKey, encoded, hasRow = getNextRow() {
			if group, _ := engine.DecodeKey(engineKey); group > lastGroup {
				return
			}
			version := reader.DecodeSupersededVersion(engineKey, encoded)
			addRow(version.Group, version.SizeBytes)
			historyBytes += version.SizeBytes
		}
	}
	for row := range reader.Scan(mvcc.Span{FirstGroup: descriptor.FirstGroup, LastGroup: descriptor.LastGroup}) {
		addHistory(row.Group)
		addRow(row.Group, mvcc.GetRowSize(row.Key, row.Value))
	}
	addHistory(descriptor.LastGroup)
	return historyBytes
}
