package monitor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestLackOfSpaceNamesTheSnapshotsThatRetainTheMost(t *testing.T) {
	catalog := &wire.SnapshotCatalog{LacksSpace: true, RetainedBytes: 19 << 20, Snapshots: []*wire.NamedSnapshot{
		{Name: "smallest", State: wire.NamedSnapshot_READY, RetainedBytes: 1 << 20},
		{Name: "second", State: wire.NamedSnapshot_READY, RetainedBytes: 3 << 20},
		{Name: "deleted", State: wire.NamedSnapshot_DELETING, RetainedBytes: 9 << 20},
		{Name: "first", State: wire.NamedSnapshot_READY, RetainedBytes: 4 << 20},
		{Name: "third", State: wire.NamedSnapshot_READY, RetainedBytes: 2 << 20},
	}}
	problems := findSnapshotProblems(&Status{Observation: Observation{Snapshots: new(BuildSnapshotStatus(catalog))}})
	require.Len(t, problems, 1)
	require.Equal(t, "Less than 10% of the space is available, and snapshots retain 19 MiB. The largest: first (4.0 MiB), second (3.0 MiB), third (2.0 MiB)", problems[0].Summary)

	catalog.Snapshots = []*wire.NamedSnapshot{{Name: "unchanged", State: wire.NamedSnapshot_READY}}
	problems = findSnapshotProblems(&Status{Observation: Observation{Snapshots: new(BuildSnapshotStatus(catalog))}})
	require.NotContains(t, problems[0].Action, "delete", "a deletion would free no file bytes")
}
