package pageguard

import (
	"log/slog"
	"os"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
)

type fixedSubscription struct{ expiry clock.Instant }

func (s *fixedSubscription) GetExpiry() clock.Instant { return s.expiry }

func TestOnlyMappedPagesOfSubscribedInodesExpire(t *testing.T) {
	table, err := NewTable(slog.Default())
	require.NoError(t, err)
	defer table.Close()
	listExpiredIDs := func() (nodeIDs []uint64) {
		for _, expired := range selectExpiredRecords(readRecords(table.file), readBootTime()) {
			nodeIDs = append(nodeIDs, expired.nodeID)
		}
		return nodeIDs
	}
	subscription := &fixedSubscription{}
	spliced, mapped, unread := table.NewEntry(MainInode, 1), table.NewEntry(MappingInode, 2), table.NewEntry(MappingInode, 3)
	for _, entry := range []*Entry{spliced, mapped, unread} {
		entry.Subscribe(subscription)
	}
	spliced.RecordPages(1, false)
	mapped.RecordPages(1, true)
	require.Equal(t, []uint64{2}, listExpiredIDs())

	mapped.Unsubscribe()
	require.Len(t, readRecords(table.file), 2)
	mapped.Subscribe(subscription)
	require.Equal(t, []uint64{2}, listExpiredIDs(), "the kernel keeps the pages of a closed file")
	require.EqualValues(t, 3, table.slotCount)

	subscription.expiry = clock.Now().Add(time.Hour)
	mapped.RecordPages(1, true)
	require.Empty(t, listExpiredIDs())
}

func TestOnlyFilesWithoutStoresExpireEarly(t *testing.T) {
	const deadline = time.Minute
	readOnly := record{nodeID: 1, endOffset: 1 << 30, deadline: deadline, role: MappingInode}
	writable := record{nodeID: 2, endOffset: 1 << 30, deadline: deadline, role: MappingInode, isWritable: true}
	records := []record{readOnly, writable}
	require.Empty(t, selectExpiredRecords(records, deadline-maxEarlyDropDuration-1))
	require.Equal(t, []record{readOnly}, selectExpiredRecords(records, deadline-1))
	require.Equal(t, records, selectExpiredRecords(records, deadline))
}

func TestAvailableThreadsFollowTheTightestLimit(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("RLIMIT_NPROC applies too")
	}
	root := fstest.MapFS{}
	for _, step := range []struct {
		files         map[string]string
		expectedCount int
	}{
		{map[string]string{"proc/loadavg": "0.1 0.2 0.3 2/768 4321", "proc/sys/kernel/pid_max": "32768"}, 32000},
		{map[string]string{"proc/self/cgroup": "8:pids:/old\n0::/pod/container", "sys/fs/cgroup/pod/container/pids.max": "max"}, 32000},
		{map[string]string{"sys/fs/cgroup/pod/pids.max": "1024", "sys/fs/cgroup/pod/pids.current": "24"}, 1000},
		{map[string]string{"sys/fs/cgroup/pids/old/pids.max": "100", "sys/fs/cgroup/pids/old/pids.current": "60"}, 40},
	} {
		for name, content := range step.files {
			root[name] = &fstest.MapFile{Data: []byte(content + "\n")}
		}
		require.Equal(t, step.expectedCount, countAvailableThreads(root))
	}
}
