package statuspage

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

const (
	// sampleInterval is the duration of a point in the plots, and maxSampleCount makes 15 minutes.
	sampleInterval = 2 * time.Second
	maxSampleCount = 450
	// A status transfers every route, so a large cluster is asked less often: every 11 s at 90,000 ranges.
	statusIntervalPerRange = 100 * time.Microsecond
	statusTimeout          = 20 * time.Second
	// rowLimit bounds the ranges and the clients on the page.
	rowLimit = 10
	// learnedAddressCount live nodes are asked besides the configured ones, which may all be gone.
	learnedAddressCount = 8
)

// sample is one point of the plots.
type sample struct {
	Time time.Time `json:"time"`
	// Rates is nil if no node answered.
	*monitor.Rates
	// ErrorsPerSecond hides that of Rates, and is nil if it is unknown.
	ErrorsPerSecond *float64 `json:"errors_per_second,omitempty"`
	// IsUnavailable marks an outage.
	IsUnavailable bool `json:"is_unavailable"`
}

// state is the response to /state. Its pointers lead to immutable values.
type state struct {
	// Status is the last one that succeeded, without its ranges. It is nil before the first.
	Status     *monitor.Status `json:"status"`
	StatusTime time.Time       `json:"status_time"`
	RangeCount int             `json:"range_count"`
	// StatusError is empty unless the latest attempt failed.
	StatusError string `json:"status_error"`
	// Activity is nil unless the latest attempt succeeded.
	Activity *monitor.Activity `json:"activity"`
	History  []sample          `json:"history"`
}

// Page holds what the page shows.
type Page struct {
	client              *rpc.Client
	configuredAddresses []string

	mutex sync.Mutex
	state state
}

// New returns a page about the cluster that has a node at one of addresses.
func New(client *rpc.Client, addresses []string) *Page {
	return &Page{client: client, configuredAddresses: addresses, state: state{History: []sample{}}}
}

// Run polls the cluster until ctx ends.
func (p *Page) Run(ctx context.Context) {
	var polls sync.WaitGroup
	defer polls.Wait()
	polls.Go(func() {
		for ctx.Err() == nil {
			if !p.updateActivity(ctx) {
				clock.Sleep(ctx, sampleInterval)
			}
		}
	})
	for ctx.Err() == nil {
		p.updateStatus(ctx)
		clock.Sleep(ctx, sampleInterval+time.Duration(p.getState().RangeCount)*statusIntervalPerRange)
	}
}

func (p *Page) getState() state {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state
}

func (p *Page) listAddresses() []string {
	addresses := slices.Clone(p.configuredAddresses)
	if status := p.getState().Status; status != nil {
		for _, member := range status.Nodes {
			if len(addresses) < len(p.configuredAddresses)+learnedAddressCount && member.IsLive() && !slices.Contains(addresses, member.Address) {
				addresses = append(addresses, member.Address)
			}
		}
	}
	return addresses
}

func (p *Page) updateStatus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := monitor.GetStatus(ctx, p.client, p.listAddresses())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil {
		p.state.StatusError = err.Error()
		return
	}
	p.state.Status, p.state.StatusTime, p.state.RangeCount, p.state.StatusError = status, time.Now(), len(status.Ranges), ""
	status.Ranges = nil
}

// updateActivity takes sampleInterval if it succeeds.
func (p *Page) updateActivity(ctx context.Context) (hasSucceeded bool) {
	activity, err := monitor.MeasureActivity(ctx, p.client, p.listAddresses(), sampleInterval, rowLimit)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state.Activity = activity
	added := sample{Time: time.Now(), IsUnavailable: err != nil || p.state.Status != nil && p.state.Status.Health == monitor.Unavailable}
	if err == nil {
		added.Rates = new(activity.Rates)
		if activity.ErrorsPerSecond > 0 || !activity.OmitsErrors {
			added.ErrorsPerSecond = new(activity.ErrorsPerSecond)
		}
	}
	p.state.History = append(p.state.History, added)
	p.state.History = p.state.History[max(0, len(p.state.History)-maxSampleCount):]
	return err == nil
}
