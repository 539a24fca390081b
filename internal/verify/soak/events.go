package soak

import (
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
)

// requiredEvent is a step of a protocol that every run of minDuration or more must include.
type requiredEvent struct {
	name string
	// series is the metric that counts the event, or empty if the nemesis does.
	series      string
	minDuration time.Duration
}

const (
	codedMoveEvent = "coded replicas moved"
	// codedVoterCount exceeds the voters of every range without a code.
	codedVoterCount = 6
	// faultCycleDuration is enough for a fault of each kind.
	faultCycleDuration = 5 * time.Minute
)

var requiredEvents = []requiredEvent{
	{"delegation grants", "nereid_delegation_grants_total", 0},
	{"delegation records", "nereid_delegation_records_total", 0},
	{"delegation checkpoints", "nereid_delegation_checkpoints_total", 0},
	{"delegation returns", "nereid_delegation_returns_total", 0},
	{"delegation revocations", "nereid_delegation_revocations_total", 0},
	{"coded bytes", `nereid_mount_staged_bytes_total{space="coded"}`, 0},
	{"fallback bytes", "nereid_mount_fallback_bytes_total", faultCycleDuration},
	{"recoded bytes", `nereid_recoded_bytes_total{from="replicated"}`, faultCycleDuration},
	{"reconstructed fragments", "nereid_payload_reconstructions_total", faultCycleDuration},
	{codedMoveEvent, "", faultCycleDuration},
}

// countEvents adds the counters of every member to the report until the load ends.
func (r *run) countEvents() {
	runConcurrently(mountCount+maxNodeCount, func(index int) {
		if index < mountCount {
			r.countMemberEvents(fmt.Sprint("mount-", index))
		} else {
			r.countMemberEvents(fmt.Sprint("node-", index-mountCount))
		}
	})
}

// countMemberEvents scrapes often, because a member that is killed loses its counters.
func (r *run) countMemberEvents(memberName string) {
	lastValues := map[string]float64{}
	for sleep(r.load, time.Second) {
		exposition, scrapeError := r.cluster.ScrapeMetrics(memberName)
		for _, event := range requiredEvents {
			if value, err := clusterdriver.FindSeriesValue(exposition, event.series); err == nil && scrapeError == nil {
				r.report.addCount(event.name, int(max(value-lastValues[event.name], 0)))
				lastValues[event.name] = value
			}
		}
	}
}
