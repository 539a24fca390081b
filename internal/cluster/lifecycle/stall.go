package lifecycle

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// stallTimeout covers several passes of the recoder, and the reclamation of what they have rewritten.
	stallTimeout = 90 * time.Second
	// minProgressBytes exceeds the changes of an idle engine's size.
	minProgressBytes = 4 << 20
	// A node can lack the space for a replica if it has less than minSpareBytes, or than its capacity divided by spareDivisor.
	minSpareBytes = 256 << 20
	spareDivisor  = 1000
)

// stallDetector finds a decommission that waits for space. The check at its start cannot rule
// that out: a replica is indivisible, and the files can grow meanwhile. The zero value is ready.
type stallDetector struct {
	// last is the assessment at progressTime.
	last         *wire.NodeAssessment
	progressTime time.Time
}

func (d *stallDetector) checkProgress(assessment *wire.NodeAssessment) error {
	if assessment.BlockingSnapshotCount > 0 {
		return fmt.Errorf("%s: add a node or delete the snapshots, which lets the decommission continue, or cancel it with 'nereid node resume'", describeBlockingSnapshots(assessment))
	}
	fullest := assessment.FullestNode
	if d.last == nil || fullest == nil || fullest.AvailableBytes >= max(minSpareBytes, fullest.CapacityBytes/spareDivisor) ||
		assessment.ReplicaCount < d.last.ReplicaCount || assessment.Node.UsedBytes+minProgressBytes <= d.last.Node.UsedBytes {
		d.last, d.progressTime = assessment, time.Now()
	}
	if time.Since(d.progressTime) < stallTimeout {
		return nil
	}
	return fmt.Errorf("%d replicas have not moved for %v, and %s has only %s available: add a node or delete files, "+
		"which lets the decommission continue, or cancel it with 'nereid node resume'",
		assessment.ReplicaCount, stallTimeout, fullest.Address, humanize.IBytes(fullest.AvailableBytes))
}

func describeBlockingSnapshots(assessment *wire.NodeAssessment) string {
	return fmt.Sprintf("too few nodes would remain for the erasure code, and the chunks of %s cannot be rewritten as copies",
		english.Plural(int(assessment.BlockingSnapshotCount), "snapshot", ""))
}
