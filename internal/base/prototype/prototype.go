// Package prototype selects experimental designs of small writes by $NEREID_PROTOTYPE, a list joined by "+".
// They exist to be measured by scripts/bench_floors.py. See journal/design/small-write-floors.md.
package prototype

import (
	"os"
	"slices"
	"strings"
)

func isEnabled(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("NEREID_PROTOTYPE"), "+"), name)
}

var (
	// RunsToCompletion makes a connection's reader store and sync a record, and the writer poll for its quorum.
	RunsToCompletion = isEnabled("poll")
	// CopiesLongFrames syncs the marker in parallel with frames of up to 256 KiB.
	CopiesLongFrames = isEnabled("marker")
	// CodesRecords sends two halves and their parity, and waits for all three. It is unsafe, because a fence does not decode them.
	CodesRecords = isEnabled("halves")
	// OmitsData sends records without data, as if it had been staged ahead. It is unsafe, because only the checkpoint stages it.
	OmitsData = isEnabled("ahead")
	// SpacesSyncs starts at most one sync of the write-ahead log in 2 ms.
	SpacesSyncs = isEnabled("window")
	// SerializesAppends gives the appends of all clients one command at a time.
	SerializesAppends = isEnabled("serial")
	// LogsLongWrites keeps concurrent writes of up to 1 MiB in their logs.
	LogsLongWrites = isEnabled("long")
)
