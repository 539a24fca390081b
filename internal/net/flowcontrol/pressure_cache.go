package flowcontrol

import (
	"context"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// saturationLifetime outlasts the interval between two responses to a waiting sender.
	saturationLifetime = 2 * maxPollDuration
	// stallLifetime is short, because no transfer goes to a stalled node and reports its recovery.
	stallLifetime = 2 * time.Second
	// minProbeInterval applies to a node that is not known to be saturated.
	minProbeInterval = 200 * time.Millisecond
	// minRefreshInterval is about the time in which a node becomes saturated and gossip spreads its pressure.
	minRefreshInterval = 2 * time.Second
	// widespreadDivisor is the inverse of the largest share of saturated nodes whose load the others can take.
	widespreadDivisor = 4
	// widespreadLifetime is how long a saturation counts toward that share unless a response refutes it.
	// A client that waits in the queue of one node hears nothing of the others, which is no sign of their recovery.
	widespreadLifetime = time.Minute
)

// PressureCache holds the latest pressure that a client has heard of each node address. It is safe for concurrent use.
type PressureCache struct {
	mutex   sync.Mutex
	reports map[string]pressureReport
	// refreshTime is when BeginRefresh last returned true.
	refreshTime time.Time
}

type pressureReport struct {
	pressure    *wire.Pressure
	arrivalTime time.Time
	isProbing   bool
}

// NewPressureCache returns an empty cache.
func NewPressureCache() *PressureCache {
	return &PressureCache{reports: map[string]pressureReport{}}
}

// RecordPressure replaces the pressure of address. pressure may be nil.
func (c *PressureCache) RecordPressure(address string, pressure *wire.Pressure) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reports[address] = pressureReport{pressure, time.Now(), c.reports[address].isProbing}
}

// GetPressure returns nil unless address has recently been saturated or stalled.
func (c *PressureCache) GetPressure(address string) *wire.Pressure {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reports[address].getCurrentPressure()
}

// IsSaturationWidespread reports whether more than one address, and more than one in widespreadDivisor, is saturated.
func (c *PressureCache) IsSaturationWidespread() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	saturatedCount := 0
	for _, report := range c.reports {
		if report.pressure.IsSaturated() && time.Since(report.arrivalTime) < widespreadLifetime {
			saturatedCount++
		}
	}
	return saturatedCount > max(1, len(c.reports)/widespreadDivisor)
}

// BeginRefresh reports whether the caller should fetch the pressure of many nodes, because a widespread saturation may be unknown.
func (c *PressureCache) BeginRefresh() bool {
	if c.IsSaturationWidespread() {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.refreshTime) < minRefreshInterval {
		return false
	}
	c.refreshTime = time.Now()
	return true
}

// getCurrentPressure returns nil once the report has expired.
func (report pressureReport) getCurrentPressure() *wire.Pressure {
	lifetime := saturationLifetime
	if report.pressure.GetIsStalled() {
		lifetime = stallLifetime
	}
	if report.pressure == nil || time.Since(report.arrivalTime) >= lifetime {
		return nil
	}
	return report.pressure
}

// ProbePressure asks address for its pressure, unless the pressure is known well enough or another call is asking.
// A saturated node is asked rarely, so that probes do not rise with its delay.
func (c *PressureCache) ProbePressure(ctx context.Context, client *rpc.Client, address string) {
	if !c.beginProbe(address) {
		return
	}
	response := &wire.PressureResponse{}
	_, err := client.Call(ctx, address, methodGetPressure, &wire.PressureRequest{}, response, nil)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	report := c.reports[address]
	if report.isProbing = false; err == nil {
		report.pressure, report.arrivalTime = response.Pressure, time.Now()
	}
	c.reports[address] = report
}

func (c *PressureCache) beginProbe(address string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	report, interval := c.reports[address], minProbeInterval
	if report.pressure.IsSaturated() && !report.pressure.IsStalled {
		interval = min(max(report.pressure.GetQueueDelay(), interval), saturationLifetime)
	}
	if report.isProbing || time.Since(report.arrivalTime) < interval {
		return false
	}
	report.isProbing = true
	c.reports[address] = report
	return true
}
