package replication

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A probe takes the median of its peers, so that one slow peer does not count. It cannot tell that with a single one.
	minProbedPeerCount = 2
	maxProbedPeerCount = 3
)

// methodProbeLink shares the connection of the log messages, whose queue the heartbeats bypass.
var methodProbeLink = rpc.Method{ID: 21, Name: "replication.ProbeLink", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}

// probePadding makes a round trip slow below about 300 kB/s.
var probePadding [32 << 10]byte

func newLinkProbe(isPadded bool) *wire.LinkProbe {
	if !isPadded {
		return &wire.LinkProbe{}
	}
	return &wire.LinkProbe{Padding: probePadding[:]}
}

func handleLinkProbe(_ context.Context, probe *wire.LinkProbe, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	return newLinkProbe(len(probe.Padding) > 0), nil, nil
}

// linkProber gives monitor the node's round trips and load, from which monitor decides whether the node's link is slow.
type linkProber struct {
	host    *Host
	monitor liveness.LinkMonitor
}

func (l *linkProber) runLinkProbes() {
	h := l.host
	for delay, isPadded := l.monitor.PlanProbe(); clock.Sleep(h.ctx, delay); delay, isPadded = l.monitor.PlanProbe() {
		l.monitor.BeginProbe(h.readClock())
		roundTrip := l.measureRoundTrip(isPadded)
		l.monitor.RecordProbe(roundTrip, l.listPeerRoundTrips(), h.readClock())
	}
}

// listPeerRoundTrips returns the round trip that each live peer reports, or 0 for one that avoids leadership.
func (l *linkProber) listPeerRoundTrips() (roundTrips []time.Duration) {
	for _, p := range l.host.listLivePeers() {
		roundTrip := l.monitor.InterpretReport(time.Duration(p.roundTrip.Load()), getMinSendTime(*p.state.Load()))
		if p.avoidsLeadership.Load() {
			roundTrip = 0
		}
		roundTrips = append(roundTrips, roundTrip)
	}
	return roundTrips
}

func (h *Host) listLivePeers() []*peer {
	return slices.DeleteFunc(h.listPeers(), func(p *peer) bool { return !p.state.Load().IsLive() })
}

// measureRoundTrip returns the time within which half of some random live peers answer, or 0 if too few can be called.
func (l *linkProber) measureRoundTrip(isPadded bool) time.Duration {
	h := l.host
	peers := h.listLivePeers()
	if len(peers) < minProbedPeerCount {
		return 0
	}
	var maxPeerRoundTrip time.Duration
	for _, p := range peers {
		maxPeerRoundTrip = max(maxPeerRoundTrip, time.Duration(p.roundTrip.Load()))
	}
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	peers = peers[:min(len(peers), maxProbedPeerCount)]
	var calls sync.WaitGroup
	defer calls.Wait()
	startTime, isSlowOrAnswered := time.Now(), make(chan bool, len(peers))
	timeout := liveness.ChooseProbeTimeout(maxPeerRoundTrip)
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	for _, p := range peers {
		calls.Go(func() {
			isSlowOrAnswered <- h.callPeer(ctx, p.nodeID, methodProbeLink, newLinkProbe(isPadded), nil) == nil || ctx.Err() != nil
		})
	}
	resultCount := 0
	for range peers {
		if <-isSlowOrAnswered {
			resultCount++
		}
		if 2*resultCount >= len(peers) {
			return min(max(time.Since(startTime), time.Nanosecond), timeout)
		}
	}
	return 0
}
