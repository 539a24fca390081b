package soak

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
)

const (
	recoveryTimeout = 3 * time.Minute
	// reconnectTime follows a fault that cut a client off, and still counts as part of it.
	reconnectTime = 2 * time.Second
	// minOutageRunDuration is the shortest run that has room for a fault that outlasts the request timeout.
	minOutageRunDuration = 3 * time.Minute
)

// disruption is a way to make members unusable, and to undo that.
type disruption struct {
	name           string
	inject, repair func(indexes ...int) error
}

// nemesis injects one fault at a time, and waits for the recovery from each.
// The seed fixes the order of the faults.
type nemesis struct {
	*run
	random    *rand.Rand
	nodeCount int
	// voters holds the last observed voters of each range.
	voters map[string][]string
}

// injectFaults runs until the load ends, and leaves a healthy cluster.
func (n *nemesis) injectFaults() error {
	for {
		faults := n.listFaults()
		n.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
		for _, inject := range faults {
			if !sleep(n.load, drawLogUniform(n.random, 500*time.Millisecond, 2*time.Second)) {
				return nil
			}
			if err := inject(); err != nil {
				return err
			}
		}
	}
}

func (n *nemesis) bindVerb(verb string) func(...int) error {
	return func(indexes ...int) error { return n.cluster.controlMembers(verb, indexes...) }
}

func (n *nemesis) healNetwork(...int) error { return n.cluster.RunControl("heal") }

func (n *nemesis) listNodeDisruptions() []disruption {
	return []disruption{
		{"kill", n.bindVerb("kill-node"), n.bindVerb("start-node")},
		{"pause", n.bindVerb("pause-node"), n.bindVerb("resume-node")},
		{"isolate", n.bindVerb("isolate-node"), n.healNetwork},
	}
}

// listFaults returns one cycle of faults.
func (n *nemesis) listFaults() []func() error {
	signalMount := func(signal unix.Signal) func(...int) error {
		return func(indexes ...int) error {
			processID, err := n.cluster.GetProcessID("mount-" + strconv.Itoa(indexes[0]))
			if err != nil {
				return err
			}
			return unix.Kill(processID, signal)
		}
	}
	nodeDisruptions := n.listNodeDisruptions()
	mountDisruptions := []disruption{
		{"kill", n.bindVerb("kill-mount"), func(indexes ...int) error { return n.cluster.restartMount(indexes[0]) }},
		{"pause", signalMount(unix.SIGSTOP), signalMount(unix.SIGCONT)},
		{"isolate", n.bindVerb("isolate-mount"), n.healNetwork},
	}

	faults := []func() error{n.wipeNode, n.addNode, n.checkUnderLoad}
	for _, d := range nodeDisruptions {
		disruptOne := func() error { return n.disruptNodes(d, 1) }
		faults = append(faults, disruptOne, disruptOne, disruptOne, disruptOne,
			func() error { return n.disruptNodes(d, 2+n.random.IntN(n.nodeCount-1)) })
	}
	for _, d := range mountDisruptions {
		faults = append(faults, func() error { return n.disruptMount(d) })
	}
	faults = append(faults, func() error { return n.disruptNodes(nodeDisruptions[0], n.nodeCount) })
	if n.config.Duration >= minOutageRunDuration && n.random.IntN(2) == 0 {
		faults = append(faults, func() error { return n.causeOutage(nodeDisruptions[n.random.IntN(len(nodeDisruptions))]) })
	}
	if n.config.CutsLinks {
		faults = append(faults, n.listLinkFaults()...)
	}
	return faults
}

// drawMembers returns up to count of memberCount indexes. While memory is
// measured, member 0 is never killed, because a restart would hide a leak.
func (n *nemesis) drawMembers(d disruption, count, memberCount int) []int {
	indexes := n.random.Perm(memberCount)
	if d.name == "kill" && n.isMeasuringMemory() {
		indexes = slices.DeleteFunc(indexes, func(index int) bool { return index == 0 })
	}
	return indexes[:min(count, len(indexes))]
}

// applyFault records fault from before inject until the cluster is healthy again.
func (n *nemesis) applyFault(fault faultInterval, indexes []int, inject func() error) error {
	fault.start = n.getTime()
	n.timeline.beginFault(fault)
	n.report.addCount("faults: "+fault.name, 1)
	n.config.Logger.Info("fault", "at", fault.start, "name", fault.name, "indexes", indexes)
	if err := inject(); err != nil {
		return fmt.Errorf("%s %v: %w", fault.name, indexes, err)
	}
	repairTime := n.getTime()
	if err := n.waitUntilHealthy(); err != nil {
		return fmt.Errorf("after %s %v: %w", fault.name, indexes, err)
	}
	n.report.raiseMaximum("longest recovery from "+fault.name, n.getTime()-repairTime)
	if fault.breaksMajority || fault.mountIndex != noMount {
		sleep(n.lifetime, reconnectTime)
	}
	n.timeline.endFault(n.getTime())
	return nil
}

// disrupt keeps the members unusable while wait runs.
func (d disruption) disrupt(indexes []int, wait func()) error {
	if err := d.inject(indexes...); err != nil {
		return err
	}
	wait()
	return d.repair(indexes...)
}

// drawWait returns a wait of up to limit, which ends early with the load.
func (n *nemesis) drawWait(limit time.Duration) func() {
	duration := drawLogUniform(n.random, limit/30, limit)
	return func() { sleep(n.load, duration) }
}

// drawLongWait returns a wait that can outlast a session and the request timeout.
func (n *nemesis) drawLongWait() func() { return n.drawWait(min(35*time.Second, n.config.Duration/3)) }

// disruptNodes sometimes outlasts the repair delay, so that replicas move.
func (n *nemesis) disruptNodes(d disruption, count int) error {
	indexes := n.drawMembers(d, count, n.nodeCount)
	fault := faultInterval{name: d.name + " one node", mountIndex: noMount, breaksMajority: len(indexes) > 1}
	if len(indexes) == n.nodeCount {
		fault.name = d.name + " all nodes"
	} else if fault.breaksMajority {
		fault.name = d.name + " several nodes"
	}
	return n.applyFault(fault, indexes, func() error { return d.disrupt(indexes, n.drawWait(10*time.Second)) })
}

// disruptMount sometimes outlasts the session of the mount, and its request timeout.
func (n *nemesis) disruptMount(d disruption) error {
	indexes := n.drawMembers(d, 1, mountCount)
	wait := n.drawLongWait()
	fault := faultInterval{name: d.name + " a mount", mountIndex: indexes[0], killsMount: d.name == "kill"}
	return n.applyFault(fault, indexes, func() error { return d.disrupt(indexes, wait) })
}

// wipeNode restarts a node with an empty disk. Every range has all its replicas beforehand, so one loss is tolerable.
func (n *nemesis) wipeNode() error {
	indexes := n.drawMembers(disruption{name: "kill"}, 1, n.nodeCount)
	return n.applyFault(faultInterval{name: "wipe one node", mountIndex: noMount}, indexes, func() error {
		before, err := n.cluster.GetStatus()
		if err != nil {
			return err
		}
		if err := errors.Join(
			n.cluster.controlMembers("kill-node", indexes...),
			os.RemoveAll(n.cluster.GetPath("node", strconv.Itoa(indexes[0]))),
			n.cluster.controlMembers("start-node", indexes...),
		); err != nil {
			return err
		}
		// Until the new member is known, the status can still be the healthy one from before.
		return n.waitForStatus("the wiped node has joined", func(status clusterdriver.Status) bool {
			return slices.ContainsFunc(status.ListLiveNodeIDs(), func(id string) bool { return !slices.Contains(before.ListLiveNodeIDs(), id) })
		})
	})
}

func (n *nemesis) addNode() error {
	if n.nodeCount == maxNodeCount {
		return nil
	}
	n.nodeCount++
	return n.applyFault(faultInterval{name: "add a node", mountIndex: noMount}, nil, func() error {
		return n.cluster.getDriver(kindNode, n.nodeCount-1).RunControl("add-node")
	})
}

func (n *nemesis) checkUnderLoad() error {
	n.checkFilesystem()
	return nil
}

func (n *nemesis) waitUntilHealthy() error {
	return n.waitForStatus("the cluster is healthy", func(status clusterdriver.Status) bool {
		return len(status.ListLiveNodeIDs()) == n.nodeCount && status.UnavailableRangeCount == 0 && status.UnderReplicatedRangeCount == 0
	})
}

func (n *nemesis) waitForStatus(description string, condition func(clusterdriver.Status) bool) error {
	ctx, cancel := context.WithTimeout(n.lifetime, recoveryTimeout)
	defer cancel()
	for {
		status, err := n.cluster.GetStatus()
		if err == nil && condition(status) {
			n.countPlacementChanges(status)
			return nil
		}
		if !sleep(ctx, retryDelay) {
			return errors.Join(fmt.Errorf("wait until %s: %w; the nodes are %v, with %d ranges unavailable and %d under-replicated",
				description, context.Cause(ctx), status.Nodes, status.UnavailableRangeCount, status.UnderReplicatedRangeCount), err)
		}
	}
}

// countPlacementChanges measures how much the ranges split and move during the run.
func (n *nemesis) countPlacementChanges(status clusterdriver.Status) {
	isFirstStatus := len(n.voters) == 0
	for _, current := range status.Ranges {
		previousVoters, isKnown := n.voters[current.ID]
		if !isKnown && !isFirstStatus {
			n.report.addCount("ranges split", 1)
		}
		for _, voter := range current.Voters {
			if isKnown && !slices.Contains(previousVoters, voter) {
				n.report.addCount("replicas moved", 1)
				if len(previousVoters) >= codedVoterCount {
					n.report.addCount(codedMoveEvent, 1)
				}
			}
		}
		n.voters[current.ID] = current.Voters
	}
}
