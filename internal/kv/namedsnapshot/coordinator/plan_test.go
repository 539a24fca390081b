package coordinator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// testCatalog runs the rules without a cluster.
type testCatalog struct {
	*wire.SnapshotCatalog
	planInputs
	version int64
}

// newTestCatalog starts on a Saturday.
func newTestCatalog(schedule *wire.SnapshotSchedule) *testCatalog {
	return &testCatalog{SnapshotCatalog: &wire.SnapshotCatalog{Schedule: schedule}, planInputs: planInputs{now: time.Date(2027, 1, 9, 11, 30, 0, 0, time.UTC)}}
}

// runPasses runs enough passes for every period. Each attempt ends with failure.
func (c *testCatalog) runPasses(failure error) {
	for range 2*len(periods) + 1 {
		c.version += 2
		advanceCatalog(c.SnapshotCatalog, c.version, c.planInputs)
		if request := beginAttempt(c.SnapshotCatalog, c.version+1, c.now); request != nil {
			finishAttempt(c.SnapshotCatalog, request, cut{timestamp: c.version}, failure, c.now)
		}
		finishReconciliation(c.SnapshotCatalog, c.CloneVT(), &wire.SnapshotStepResponse{})
	}
}

func (c *testCatalog) addManual(t *testing.T, name string) *wire.NamedSnapshot {
	c.version++
	request, err := namedsnapshot.AddRequest(c.SnapshotCatalog, c.version, name, wire.NamedSnapshot_MANUAL)
	require.NoError(t, err)
	return request
}

func (c *testCatalog) listNames() (names []string) {
	for _, snapshot := range c.Snapshots {
		if snapshot.IsReadable() {
			names = append(names, snapshot.Name)
		}
	}
	return names
}

func (c *testCatalog) runHours(hourCount int) {
	for range hourCount {
		c.now = c.now.Add(time.Hour)
		c.runPasses(nil)
	}
}

func TestScheduleKeepsTheNewestOfEachPeriod(t *testing.T) {
	c := newTestCatalog(&wire.SnapshotSchedule{HourlyCount: 2, DailyCount: 1, WeeklyCount: 2})
	c.addManual(t, "manual")
	c.runHours(10 * 24)
	expected := []string{"manual", "weekly-2027-01-11", "weekly-2027-01-18", "daily-2027-01-19", "hourly-2027-01-19T10", "hourly-2027-01-19T11"}
	require.Equal(t, expected, c.listNames())

	c.FindSnapshot("hourly-2027-01-19T11").State = wire.NamedSnapshot_DELETING
	c.runPasses(nil)
	require.Equal(t, expected[:5], c.listNames(), "a deleted snapshot is not created again")
	c.Schedule = nil
	c.runHours(48)
	require.Equal(t, expected[:5], c.listNames())
}

func TestLargestScheduleNeverFails(t *testing.T) {
	c := newTestCatalog(&wire.SnapshotSchedule{HourlyCount: namedsnapshot.MaxCount - 3, DailyCount: 1, WeeklyCount: 1})
	for range 10 * 24 {
		c.runHours(1)
		require.Empty(t, c.ScheduleFailure)
	}
	require.Len(t, c.listNames(), namedsnapshot.MaxCount-1)
}

func TestFailingScheduleDeletesNothingAndTriesAgain(t *testing.T) {
	c := newTestCatalog(&wire.SnapshotSchedule{HourlyCount: 1})
	c.runPasses(nil)
	for _, duration := range []time.Duration{time.Hour, creationTimeout} {
		c.now = c.now.Add(duration)
		c.runPasses(errors.New("range is unavailable"))
	}
	require.Equal(t, "hourly-2027-01-09T12 was not created: range is unavailable", c.ScheduleFailure)
	require.Equal(t, []string{"hourly-2027-01-09T11"}, c.listNames())
	c.now = c.now.Add(failureLifetime)
	c.runPasses(nil)
	require.Empty(t, c.ScheduleFailure)
	require.Equal(t, []string{"hourly-2027-01-09T12"}, c.listNames())

	for index := range namedsnapshot.MaxCount - 1 {
		c.addManual(t, fmt.Sprint(index))
		c.runPasses(nil)
	}
	c.runHours(1)
	require.Contains(t, c.ScheduleFailure, "the limit is 64")
}

func TestLackOfSpaceDeletesNoSnapshot(t *testing.T) {
	c := newTestCatalog(&wire.SnapshotSchedule{HourlyCount: 3})
	c.addManual(t, "manual")
	c.runHours(3)
	c.lacksSpace = true
	c.runHours(48)
	require.Equal(t, []string{"manual", "hourly-2027-01-09T12", "hourly-2027-01-09T13", "hourly-2027-01-09T14"}, c.listNames())
	c.lacksSpace = false
	c.runPasses(nil)
	require.Equal(t, []string{"manual", "hourly-2027-01-09T13", "hourly-2027-01-09T14", "hourly-2027-01-11T14"}, c.listNames())
}

func TestEndedAttemptDoesNotBecomeReady(t *testing.T) {
	c := newTestCatalog(nil)
	snapshot := c.addManual(t, "manual")
	deposed := beginAttempt(c.SnapshotCatalog, 10, c.now).CloneVT()
	current := beginAttempt(c.SnapshotCatalog, 20, c.now).CloneVT()
	finishAttempt(c.SnapshotCatalog, deposed, cut{timestamp: 1}, nil, c.now)
	require.Equal(t, wire.NamedSnapshot_CREATING, snapshot.State)

	reconciled := c.CloneVT()
	snapshot.State = wire.NamedSnapshot_DELETING
	finishAttempt(c.SnapshotCatalog, current, cut{timestamp: 2}, nil, c.now)
	finishReconciliation(c.SnapshotCatalog, reconciled, &wire.SnapshotStepResponse{})
	require.Equal(t, wire.NamedSnapshot_DELETING, c.FindSnapshot("manual").GetState(), "the ranges have yet to drop it")
	require.Empty(t, buildListing(c.SnapshotCatalog, 30).Snapshots)
}

func TestGapsOmitOverlappingResponses(t *testing.T) {
	const first, last = wire.FirstMetadataGroup, wire.FirstDataGroup - 1
	covered := []*wire.GroupInterval{{FirstGroup: first + 20, LastGroup: last - 1}, {FirstGroup: first, LastGroup: first + 9}, {FirstGroup: first + 2, LastGroup: first + 4}}
	gaps := listGaps(covered)
	require.Equal(t, []*wire.GroupInterval{{FirstGroup: first + 10, LastGroup: first + 19}, {FirstGroup: last, LastGroup: last}}, gaps)
	require.Empty(t, listGaps(append(covered, gaps...)))
}
