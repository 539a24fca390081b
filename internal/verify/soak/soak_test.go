package soak

import (
	"flag"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
)

var (
	durationFlag       = flag.Duration("soak.duration", 45*time.Second, "time under load")
	seedFlag           = flag.Uint64("soak.seed", 1, "seed of the faults and the workloads")
	binaryFlag         = flag.String("soak.binary", "", "`path` of the nereid binary (default: build it)")
	cutsLinksFlag      = flag.Bool("soak.cut-links", false, "also cut single links, which needs a new network namespace")
	isOverloadedFlag   = flag.Bool("soak.overload", false, "overload unequal nodes tenfold, which needs a new network namespace")
	takesSnapshotsFlag = flag.Bool("soak.snapshots", false, "also take snapshots, under skewed clocks")
	isStrictFlag       = flag.Bool("soak.strict", false, "also fail on availability and resource findings, which need an idle machine")
)

func TestSoak(t *testing.T) {
	directory, err := os.MkdirTemp("", "nereid-soak") //nolint:usetesting // a failed run keeps its logs and disks
	require.NoError(t, err)
	t.Logf("the logs, the disks and the details of findings are in %s, which only a passing run removes", directory)
	t.Cleanup(func() {
		if !t.Failed() {
			assert.NoError(t, os.RemoveAll(directory))
		}
	})
	binaryPath := *binaryFlag
	if binaryPath == "" {
		binaryPath, err = clusterdriver.BuildBinary(directory)
		require.NoError(t, err)
	}

	ctx, stop := signal.NotifyContext(t.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	report, err := Run(ctx, Config{
		BinaryPath:     binaryPath,
		Directory:      directory,
		Duration:       *durationFlag,
		Seed:           *seedFlag,
		CutsLinks:      *cutsLinksFlag,
		IsOverloaded:   *isOverloadedFlag,
		TakesSnapshots: *takesSnapshotsFlag,
		ChecksSpace:    *isStrictFlag,
		Logger:         slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	t.Logf("seed %d:\n%v", *seedFlag, report)
	assert.NoError(t, err)
	for _, category := range []Category{Safety, Availability, Resources} {
		findings := report.ListFindings(category)
		if len(findings) > 0 && (category == Safety || *isStrictFlag) {
			t.Errorf("%d %s findings; the first is: %s", report.GetCount("findings: "+string(category)), category, findings[0])
		}
	}
	schedules, faultDuration := listWorkloads(*takesSnapshotsFlag), *durationFlag
	if *isOverloadedFlag { // It has no cycle of all kinds of faults.
		schedules, faultDuration = overloadWorkloads, 0
	}
	for _, event := range requiredEvents {
		if faultDuration >= event.minDuration {
			assert.Positive(t, report.GetCount(event.name), event.name)
		}
	}
	if *cutsLinksFlag && *durationFlag >= faultCycleDuration {
		assert.Positive(t, report.GetCount(droppedPacketEvent), droppedPacketEvent)
	}
	if *takesSnapshotsFlag {
		assert.Positive(t, report.GetCount(snapshotEvent), snapshotEvent)
	}
	for _, schedule := range schedules {
		assert.Positive(t, report.GetCount("rounds: "+schedule.name), "verified rounds of %s", schedule.name)
	}
}
