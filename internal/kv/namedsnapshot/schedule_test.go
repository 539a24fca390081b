package namedsnapshot_test

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const diskBytes = 16 << 30

// meteredFS reports freeBytes, whatever it stores.
type meteredFS struct {
	vfs.FS
	freeBytes *atomic.Uint64
}

func (f meteredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: f.freeBytes.Load()}, nil
}

func runWithFreeBytes(t *testing.T, test func(t *testing.T, f *fixture, freeBytes *atomic.Uint64)) {
	freeBytes := &atomic.Uint64{}
	freeBytes.Store(diskBytes)
	config := testcluster.Config{ConfigureNode: func(_ int, config *node.Config) { config.FS = meteredFS{config.FS, freeBytes} }}
	runWithFixture(t, config, func(t *testing.T, f *fixture) { test(t, f, freeBytes) })
}

// fillDisks leaves a quarter of the reserve, at which a range ends its holds.
func (f *fixture) fillDisks(freeBytes *atomic.Uint64) {
	freeBytes.Store(256 << 20)
	f.WaitUntil("the coordinator sees the full disks", func() bool { return f.readCatalog().LacksSpace })
}

func (f *fixture) advanceClocks(duration time.Duration) {
	for index := range f.CountNodes() {
		f.GetClock(index).StepWall(duration)
	}
}

func (f *fixture) waitForSnapshots(expectedNames ...string) {
	f.t.Helper()
	f.WaitUntil("the catalog has the expected snapshots", func() bool {
		return slices.EqualFunc(f.readCatalog().Snapshots, expectedNames, func(snapshot *wire.NamedSnapshot, name string) bool {
			return snapshot.Name == name && snapshot.IsReadable()
		})
	})
}

func (f *fixture) hasProblem(kind string) bool {
	return slices.ContainsFunc(monitor.Diagnose(*f.GetStatus()).Problems, func(problem monitor.Problem) bool { return problem.Kind == kind })
}

func (f *fixture) readMetrics() string {
	recorder := httptest.NewRecorder()
	metrics.NewHandler(f.GetNode(f.WaitForLeader(wire.SnapshotCatalogGroup)).WriteMetrics).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return recorder.Body.String()
}

func TestFullDisksEndNoSnapshotAndAdmitItsDeletion(t *testing.T) {
	runWithFreeBytes(t, func(t *testing.T, f *fixture, freeBytes *atomic.Uint64) {
		files := []*testFile{f.createFile("inline", 100_000), f.createFile("staged", stagedLength)}
		snapshot := f.createSnapshot("snapshot")
		f.fillDisks(freeBytes)
		_, err := f.catalog.Create(t.Context(), "refused")
		require.ErrorContains(t, err, "less than 10% of the cluster's space is available")
		for _, file := range files {
			file.closeAndUnlink()
		}
		f.waitForRetainedRecords(1)
		for _, file := range files {
			f.requireContent(snapshot, file.GetInode(), file.expected)
		}
		f.deleteSnapshot("snapshot")
		f.waitUntilSpaceReturns(0)
	})
}

// deletionRecorder is a log that keeps the lines about the deletions of the schedule.
type deletionRecorder chan string

func (r deletionRecorder) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("the schedule deletes")) {
		r <- string(line)
	}
	return len(line), nil
}

func TestScheduleLogsEachDeletion(t *testing.T) {
	lines := make(deletionRecorder, 100)
	runWithFixture(t, testcluster.Config{Logger: slog.New(slog.NewTextHandler(lines, nil))}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.catalog.SetSchedule(t.Context(), &wire.SnapshotSchedule{HourlyCount: 1}))
		f.waitForSnapshots("hourly-2000-01-01T00")
		require.Empty(t, lines)
		f.advanceClocks(time.Hour)
		f.waitForSnapshots("hourly-2000-01-01T01")
		require.Len(t, lines, 1)
		require.Contains(t, <-lines, "name=hourly-2000-01-01T00")
	})
}

func TestScheduleRotatesAndFullDisksDeleteNoSnapshot(t *testing.T) {
	runWithFreeBytes(t, func(t *testing.T, f *fixture, freeBytes *atomic.Uint64) {
		f.createFile("file", stagedLength)
		f.createSnapshot("manual")
		require.NoError(t, f.catalog.SetSchedule(t.Context(), &wire.SnapshotSchedule{HourlyCount: 2}))
		f.waitForSnapshots("manual", "hourly-2000-01-01T00")
		f.advanceClocks(time.Hour)
		f.waitForSnapshots("manual", "hourly-2000-01-01T00", "hourly-2000-01-01T01")
		f.advanceClocks(time.Hour)
		f.waitForSnapshots("manual", "hourly-2000-01-01T01", "hourly-2000-01-01T02")
		require.Equal(t, 3, f.GetStatus().Snapshots.Count)

		f.fillDisks(freeBytes)
		f.advanceClocks(time.Hour)
		time.Sleep(5 * time.Minute)
		f.waitForSnapshots("manual", "hourly-2000-01-01T01", "hourly-2000-01-01T02")
		require.Contains(t, f.readCatalog().ScheduleFailure, "hourly-2000-01-01T03 was not created: less than 10%")
		require.True(t, f.hasProblem("snapshot_schedule_failing") && f.hasProblem("snapshots_lack_space"))
		require.Contains(t, f.readMetrics(), "snapshots_schedule_failing 1")

		freeBytes.Store(diskBytes)
		f.waitForSnapshots("manual", "hourly-2000-01-01T02", "hourly-2000-01-01T03")
		f.WaitUntil("the schedule reports no failure", func() bool { return f.readCatalog().ScheduleFailure == "" })
		require.False(t, f.hasProblem("snapshot_schedule_failing") || f.hasProblem("snapshots_lack_space"))
	})
}
