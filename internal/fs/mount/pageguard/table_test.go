package pageguard

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// sendsHeartbeat runs one round of RunHeartbeat, and reports whether that has restarted the guard's timer.
func sendsHeartbeat(t *testing.T, table *Table) bool {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	descriptor, timer := int(table.heartbeatTimer.Fd()), unix.ItimerSpec{}
	require.NoError(t, unix.TimerfdSettime(descriptor, 0, &timer, nil))
	table.RunHeartbeat(ctx)
	require.NoError(t, unix.TimerfdGettime(descriptor, &timer))
	return timer.Interval != unix.Timespec{}
}

// U6
func TestHeartbeatStopsUntilExpiredPagesAreDropped(t *testing.T) {
	table, err := NewTable(slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer table.Close()
	addEntry := func(expiry clock.Instant) *Entry {
		entry := table.NewEntry(MappingInode, 1)
		entry.Subscribe(&fixedSubscription{expiry})
		entry.RecordPages(1, false)
		return entry
	}
	addEntry(clock.Now().Add(time.Hour))
	require.True(t, sendsHeartbeat(t, table))

	expiry := clock.Now().Add(-time.Millisecond)
	expired := addEntry(expiry)
	require.False(t, sendsHeartbeat(t, table))
	expired.RecordDrop(expiry.Add(-time.Nanosecond))
	require.False(t, sendsHeartbeat(t, table), "pages can be read after an early drop")
	expired.RecordDrop(expiry)
	require.True(t, sendsHeartbeat(t, table))
}
