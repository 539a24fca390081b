package runner

import (
	"fmt"
	"regexp"
	"strconv"
)

// minCoverageSeedCount is the number of seeds from which a run must include each of requiredEvents.
const minCoverageSeedCount = 40

// requiredEvents are the steps of write delegations and of erasure coding.
// A change of policy could disable one without failing a seed.
var requiredEvents = []string{
	"grants", "records", "checkpoints", "returns", "revocations", "logchanges",
	"coded", "fallback", "recoded", "reconstructions", "moves", "relocated",
}

// seedClassEvents are required only of the seeds that enable them, from minClassSeedCount such seeds on.
var seedClassEvents = map[string]func(seed uint64) bool{"snapshots": TakesSnapshots, "merges": MergesRanges}

const (
	minClassSeedCount = 10
	// seedCountSuffix follows the name of an event in the counter of the seeds that enable it.
	seedCountSuffix = "-seeds"
)

var counterPattern = regexp.MustCompile(` ([a-z]+)=([0-9]{1,18})\b`)

// Coverage sums the counters of the summaries of a run, by name.
type Coverage map[string]int

// AddResult adds the counters of one seed.
func (c Coverage) AddResult(result Result) {
	for _, match := range counterPattern.FindAllStringSubmatch(result.Summary, -1) {
		count, _ := strconv.Atoi(match[2]) // The pattern admits only numbers.
		c[match[1]] += count
	}
	for name, isEnabled := range seedClassEvents {
		if isEnabled(result.Seed) {
			c[name+seedCountSuffix]++
		}
	}
}

// CheckEvents fails a run of runCount seeds in which a required event never occurred.
func (c Coverage) CheckEvents(runCount int) error {
	for _, name := range requiredEvents {
		if c[name] == 0 && runCount >= minCoverageSeedCount {
			return fmt.Errorf("%d seeds had no %s", runCount, name)
		}
	}
	for name := range seedClassEvents {
		if seedCount := c[name+seedCountSuffix]; c[name] == 0 && seedCount >= minClassSeedCount {
			return fmt.Errorf("%d seeds had no %s during their faults", seedCount, name)
		}
	}
	return nil
}
