package soak

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// overloadFactor is the offered load, as a multiple of the sustainable load.
	overloadFactor = 10
	// minUsefulRatePercent is the least useful rate under overload, relative to the peak.
	minUsefulRatePercent = 80
	// A load saturates the cluster if it reaches saturationPercent of the peak rate.
	saturationPercent = 90
	// maxSustainableLoad ends a search on a machine where the node limits saturate nothing.
	maxSustainableLoad = 32

	// Each step of the search measures for stepDuration, after stepWarmUp.
	stepWarmUp   = 5 * time.Second
	stepDuration = 20 * time.Second
)

// overloadWorkloads is one unit of load: each runs one round after another, with no interval.
var overloadWorkloads = []workloadSchedule{
	{name: "small-file", execute: fileWorkload{maxBlockLength: 2 * kibibyte, maxPause: 100 * time.Millisecond}.execute},
	{name: "stream", execute: executeStream},
	{name: "small-handoff", execute: handoffWorkload{minLength: 64, maxLength: 256 * kibibyte}.execute},
	{name: "large-handoff", execute: handoffWorkload{minLength: mebibyte, maxLength: 48 * mebibyte}.execute},
}

// loadGenerator runs a growing number of units of overloadWorkloads until the load ends.
type loadGenerator struct {
	run *run
	// active counts each worker, and unfinished each round until its last verification.
	active, unfinished *sync.WaitGroup
	unitCount          int
}

func (g *loadGenerator) raiseLoad(unitCount int) {
	for ; g.unitCount < unitCount; g.unitCount++ {
		for _, schedule := range overloadWorkloads {
			prefix := fmt.Sprintf("%s-%d-", schedule.name, g.unitCount)
			g.active.Go(func() {
				for index := 0; g.run.load.Err() == nil; index++ {
					g.unfinished.Go(g.run.newRound(fmt.Sprint(prefix, index)).execute(schedule))
				}
			})
		}
	}
}

// measureRate returns the bytes per second that successful calls read and write while wait runs.
func (g *loadGenerator) measureRate(phase string, wait func()) float64 {
	countBytes := func() int64 { return g.run.report.GetCount("bytes read") + g.run.report.GetCount("bytes written") }
	startTime, startBytes := time.Now(), countBytes()
	wait()
	rate := float64(countBytes()-startBytes) / time.Since(startTime).Seconds()
	g.run.config.Logger.Info("useful rate", "phase", phase, "load_units", g.unitCount, "kib_per_second", int(rate/kibibyte))
	return rate
}

// findSustainableLoad returns the least load that reaches saturationPercent of the peak rate. It doubles
// the load until two further steps confirm that, because the rate of a single step is noisy.
func (g *loadGenerator) findSustainableLoad() (unitCount int, peakRate float64, err error) {
	const confirmingFactor = 4
	var rates []float64
	for load := 1; load <= confirmingFactor*maxSustainableLoad; load *= 2 {
		g.raiseLoad(load)
		sleep(g.run.load, stepWarmUp)
		rates = append(rates, g.measureRate("search", func() { sleep(g.run.load, stepDuration) }))
		peakRate = slices.Max(rates)
		unitCount = 1 << slices.IndexFunc(rates, func(rate float64) bool { return 100*rate >= saturationPercent*peakRate })
		if load >= confirmingFactor*unitCount {
			return unitCount, peakRate, context.Cause(g.run.load)
		}
	}
	return 0, 0, fmt.Errorf("%d units of load do not saturate the cluster", maxSustainableLoad)
}

// applyOverload limits the nodes and offers overloadFactor times the sustainable
// load for config.Duration. In the second half, one node at a time fails.
func (n *nemesis) applyOverload(active, unfinished *sync.WaitGroup) (err error) {
	defer func() { err = errors.Join(err, n.cluster.removeNodeLimits()) }()
	if err := n.cluster.limitNodes(); err != nil {
		return err
	}
	generator := &loadGenerator{run: n.run, active: active, unfinished: unfinished}
	sustainableLoad, peakRate, err := generator.findSustainableLoad()
	if err != nil {
		return err
	}
	generator.raiseLoad(overloadFactor * sustainableLoad)
	checkRate := func(phase string, wait func()) {
		percent := int(100 * generator.measureRate(phase, wait) / peakRate)
		n.report.addCount("percent of the peak rate: "+phase, percent)
		if percent < minUsefulRatePercent {
			n.addFinding(Availability, fmt.Errorf("%s: the useful rate is %d%% of its peak, expected at least %d%%", phase, percent, minUsefulRatePercent))
		}
	}
	checkRate("overload", func() { sleep(n.load, n.config.Duration/2) })
	checkRate("overload with faults", func() { err = n.disruptSingleNodes(n.config.Duration / 2) })
	return err
}

// disruptSingleNodes injects faults that leave every range a majority, and leaves a healthy cluster.
func (n *nemesis) disruptSingleNodes(duration time.Duration) error {
	ctx, cancel := context.WithTimeout(n.load, duration)
	defer cancel()
	disruptions := n.listNodeDisruptions()
	for index := 0; sleep(ctx, drawLogUniform(n.random, 5*time.Second, 20*time.Second)); index++ {
		d := disruptions[index%len(disruptions)]
		repair := d.repair
		// A restarted node is a new process, outside its control group.
		d.repair = func(indexes ...int) error {
			return errors.Join(repair(indexes...), n.cluster.assignControlGroup(indexes[0]))
		}
		if err := n.disruptNodes(d, 1); err != nil {
			return err
		}
	}
	return nil
}
