package lifecycle_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// runWithResizableDisks starts six nodes with 2 MiB of coded files. resizeDisks changes the disks of the first four.
func runWithResizableDisks(t *testing.T, test func(f *fixture, files []*chunkFile, resizeDisks func(byteCount uint64))) {
	var totalBytes atomic.Uint64
	totalBytes.Store(payloadDiskBytes)
	config := testcluster.Config{NodeCount: 6, CodedRangeCount: 1, RunsPlacement: true, RunsMaintenance: true, ConfigureNode: func(index int, config *node.Config) {
		if config.RepairDelay = 5 * time.Second; index < 4 {
			config.FS = emptyDisk{config.FS, &totalBytes}
		}
	}}
	runWithConfig(t, config, func(_ *testing.T, f *fixture) {
		files := f.createChunkFiles(4)
		test(f, files, totalBytes.Store)
		totalBytes.Store(payloadDiskBytes)
		f.waitForExpansion(files, 3)
		f.verifyChunkFiles(files)
	})
}

func (f *fixture) hasSealedRange() bool {
	return slices.ContainsFunc(f.GetStatus().Ranges, func(r monitor.RangeStatus) bool { return r.IsSealed })
}

func TestOneLargeDiskDoesNotStartTheRewriteAsCopies(t *testing.T) {
	runWithResizableDisks(t, func(f *fixture, files []*chunkFile, resizeDisks func(uint64)) {
		resizeDisks(16 << 20)
		f.CrashNode(5)
		time.Sleep(40 * time.Second)
		require.False(f.t, f.hasSealedRange())
		require.Equal(f.t, 1, f.countCodedRanges())
		require.EqualValues(f.t, len(files), f.GetStatus().Chunks.DegradedCount)
	})
}

func TestRewriteAsCopiesWaitsForSpaceAndIsReported(t *testing.T) {
	runWithResizableDisks(t, func(f *fixture, files []*chunkFile, resizeDisks func(uint64)) {
		resizeDisks(16 << 20)
		f.CrashNode(5)
		time.Sleep(detectionDelay)
		f.WaitUntil("the coded range is sealed, as before a loss of space", func() bool {
			leader, _ := f.FindLeader(wire.FirstCodedGroup)
			return leader != nil && leader.SetCode(f.t.Context(), leader.GetDescriptor().Generation, leader.GetDescriptor().Code, true) == nil
		})
		time.Sleep(40 * time.Second)
		status, err := monitor.GetStatus(f.t.Context(), f.Admin, f.ListAddresses())
		require.NoError(f.t, err)
		require.EqualValues(f.t, len(files), status.Chunks.DegradedCount)
		require.Contains(f.t, fmt.Sprint(status.Problems), "waiting for the space")
		require.NotContains(f.t, fmt.Sprint(status.Problems), "needs no action")
	})
}
