package soak

import (
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
)

// delegationEvents are the steps of write delegations, each of which a run must include.
var delegationEvents = []string{"grants", "records", "checkpoints", "returns", "revocations"}

// countDelegationEvents adds the counters of one mount to the report until the load ends.
// It scrapes them often, because a mount that is killed loses them.
func (r *run) countDelegationEvents(mountIndex int) {
	lastValues := map[string]float64{}
	for sleep(r.load, time.Second) {
		exposition, scrapeError := r.cluster.ScrapeMetrics(fmt.Sprint("mount-", mountIndex))
		for _, event := range delegationEvents {
			if value, err := clusterdriver.FindSeriesValue(exposition, "nereid_delegation_"+event+"_total"); err == nil && scrapeError == nil {
				r.report.addCount("delegation "+event, int(max(value-lastValues[event], 0)))
				lastValues[event] = value
			}
		}
	}
}
