package simulation

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	outageCheckInterval = 100 * time.Millisecond
	// recoveryDuration bounds the election, the reconnection and the report of free space that follow the end of a fault.
	recoveryDuration = 5 * time.Second
)

// availability holds the observations that decide whether a call may fail.
type availability struct {
	// descriptors holds the newest descriptor of each range, also while all of its replicas are down.
	descriptors map[uint64]*wire.RangeDescriptor
	// pauseEndTimes holds, by process, the end of its last pause.
	pauseEndTimes map[int]time.Time
	// generalFaultCount counts the active faults that can stop any link or process.
	generalFaultCount int
	lastFullDiskTime  time.Time
	// mayHaveEndedSession is true once a client has tried to end the live session of another.
	mayHaveEndedSession bool
}

// monitorOutages updates client.lastOutageTime until ctx ends.
func (s *simulation) monitorOutages(ctx context.Context) {
	for clock.Sleep(ctx, outageCheckInterval) {
		workingNames := s.inspectNodes()
		for _, c := range s.clients {
			if s.availability.generalFaultCount > 0 || s.isPaused(c.process) || !s.hasEveryMajority(c, workingNames) {
				c.lastOutageTime = time.Now()
			}
		}
	}
}

// runGeneralOutage is runOutage for a fault under which no client is assured of a majority.
func (f *faultInjector) runGeneralOutage(begin, end func()) {
	f.runOutage(func() {
		f.simulation.availability.generalFaultCount++
		begin()
	}, func() {
		end()
		f.simulation.availability.generalFaultCount--
	})
}

func (s *simulation) isPaused(process int) bool {
	return time.Now().Before(s.availability.pauseEndTimes[process])
}

// inspectNodes updates availability.descriptors, and returns the name of each node without a fault, by its ID.
func (s *simulation) inspectNodes() map[uint64]string {
	f, names := &s.faults, map[uint64]string{}
	for index := range s.cluster.CountNodes() {
		if s.isPaused(getNodeProcess(index)) || f.stalledDisk != nil && f.stalledDisk.nodeIndex == index {
			continue
		}
		running := s.findReadableNode(index)
		if running == nil {
			continue
		}
		isComplete := !f.hasCorruptPayloads || index != f.victimIndex
		for _, replica := range running.GetStore().GetHost().ListReplicas() {
			isComplete = isComplete && !replica.LacksRows()
			if descriptor := replica.GetDescriptor(); descriptor.GetGeneration() >= s.availability.descriptors[descriptor.GetRangeId()].GetGeneration() {
				s.availability.descriptors[descriptor.GetRangeId()] = descriptor
			}
		}
		if isComplete && !slices.Contains(f.crashingIndexes, index) {
			names[running.GetID()] = s.cluster.GetNodeName(index)
		}
	}
	return names
}

// hasEveryMajority reports whether each range has a possible leader with a majority of working nodes, all of which c reaches.
func (s *simulation) hasEveryMajority(c *client, workingNames map[uint64]string) bool {
	isConnected := func(name string, member *wire.ReplicaDescriptor) bool {
		memberName, isWorking := workingNames[member.NodeId]
		return isWorking && s.cluster.Network.IsConnected(name, memberName)
	}
	for _, descriptor := range s.availability.descriptors {
		if !slices.ContainsFunc(descriptor.Replicas, func(leader *wire.ReplicaDescriptor) bool {
			return isConnected(c.Name, leader) && descriptor.HasMajority(func(member *wire.ReplicaDescriptor) bool {
				return isConnected(c.Name, member) && isConnected(workingNames[leader.NodeId], member)
			})
		}) {
			return false
		}
	}
	return true
}

// mayLoseSession reports whether c has had an outage at any time, or another cause for the end of its session.
func (s *simulation) mayLoseSession(c *client) bool {
	return s.scenario.permitsErrors() && (!c.lastOutageTime.IsZero() || s.availability.mayHaveEndedSession || s.scenario.CallTimeout < kvclient.DefaultTimeout)
}

// checkError is checkCallError for a sequence of calls, of which the failed one began within two timeouts.
func (s *simulation) checkError(c *client, call any, err error) {
	s.checkCallError(c, call, time.Now().Add(-2*kvclient.DefaultTimeout), err)
}

// checkCallError reports a violation unless err is nil, or is an EIO or an ENOSPC that a fault since startTime justifies.
func (s *simulation) checkCallError(c *client, call any, startTime time.Time, err error) {
	errno, earliestFaultTime := fs.GetErrno(err), startTime.Add(-recoveryDuration)
	switch {
	case err == nil:
	case errno == syscall.ENOSPC:
		if s.faults.fullUsages == nil && s.availability.lastFullDiskTime.Before(earliestFaultTime) {
			s.reportViolation("availability", "%s: %v failed although no disk was full: %v", c.Name, call, err)
		}
	case errno != syscall.EIO:
		s.reportViolation("error codes", "%s: %v failed: %v", c.Name, call, err)
	case !s.scenario.permitsErrors():
		s.reportViolation("availability", "%s: %v failed without a fault: %v", c.Name, call, err)
	// A failover can exceed a timeout below the default.
	case c.ctx.Err() != nil, s.scenario.CallTimeout < kvclient.DefaultTimeout:
	case errors.Is(err, fs.ErrSessionExpired) && s.mayLoseSession(c):
	case c.lastOutageTime.Before(earliestFaultTime):
		s.reportViolation("availability", "%s: %v failed although it had a majority of every range: %v", c.Name, call, err)
	}
}
