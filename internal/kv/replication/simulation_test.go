package replication

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seed-count", 12, "number of seeds of TestRandomFaults")
)

const (
	simulatedGroupCount = 8
	simulatedFaultCount = 30
)

// registerCall is a swap, or a read if value is empty. Its output is the previous value, or nil if that is unknown.
type registerCall struct {
	group uint64
	value string
}

var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		call := input.(registerCall)
		if call.value == "" {
			return output == state, state
		}
		return output == nil || output == state, call.value
	},
}

// simulation runs clients, splits and membership changes during faults.
type simulation struct {
	*testCluster
	isStopped atomic.Bool
	// logicalTime orders calls and returns that share an instant of simulated time.
	logicalTime atomic.Int64

	mutex   sync.Mutex
	history []porcupine.Operation
}

// chooseLeader returns any replica that claims to lead a random group, a deposed one included, or nil.
func (s *simulation) chooseLeader(random *rand.Rand) (*Replica, uint64) {
	group := random.Uint64N(simulatedGroupCount) * groupsPerRange / 4
	for _, index := range random.Perm(len(s.nodes)) {
		if replica := s.findReplica(index, group); replica != nil && replica.IsLeader() {
			return replica, group
		}
	}
	return nil, 0
}

// runLoop calls action with a leader, at random intervals below maxInterval.
func (s *simulation) runLoop(workers *sync.WaitGroup, maxInterval time.Duration, action func(*rand.Rand, *Replica, uint64)) {
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	workers.Go(func() {
		for !s.isStopped.Load() {
			if leader, group := s.chooseLeader(random); leader != nil {
				action(random, leader, group)
			}
			time.Sleep(time.Duration(random.Int64N(int64(maxInterval))))
		}
	})
}

func (s *simulation) callRegister(random *rand.Rand, leader *Replica, group uint64) {
	callTime := s.logicalTime.Add(1)
	call := registerCall{group: group}
	var output string
	var err error
	if random.IntN(3) == 0 {
		call.value = fmt.Sprint(callTime)
		output, err = swapValue(leader, group, call.value)
	} else {
		output, err = readValue(leader, group)
	}
	operation := porcupine.Operation{Input: call, Output: output, Call: callTime, Return: s.logicalTime.Add(1)}
	if err != nil {
		if call.value == "" || errors.Is(err, ErrNotLeader) || errors.Is(err, errWrongRange) {
			return
		}
		operation.Output, operation.Return = nil, 1<<62
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.history = append(s.history, operation)
}

// checkDelegation verifies at the end of a delegation that no other replica has led and the descriptor is unchanged.
func (s *simulation) checkDelegation(_ *rand.Rand, leader *Replica, _ uint64) {
	duration := time.Duration(float64(leader.DelegateLease()) / s.nodes[getNodeIndex(leader)].clockRate)
	if duration <= time.Millisecond {
		return
	}
	route := leader.GetRoute()
	time.Sleep(duration - time.Millisecond)
	for index := range s.nodes {
		if replica := s.findReplica(index, route.Range.FirstGroup); replica != nil && replica.rangeID == leader.rangeID {
			assert.LessOrEqual(s.t, replica.GetDescriptor().Generation, route.Range.Generation)
			assert.False(s.t, replica.IsLeader() && replica.GetRoute().Term > route.Term, "node %d leads during a delegation", index)
		}
	}
}

// writeMirroredRow ignores failures: requireConvergence checks whatever was committed.
func (s *simulation) writeMirroredRow(random *rand.Rand, leader *Replica, group uint64) {
	name := fmt.Append(nil, random.Uint64())
	_, err := proposeCommand(leader, encodeCommand(codePutMirroredRow, group, name))
	if err == nil && random.IntN(3) > 0 {
		_, _ = proposeCommand(leader, encodeCommand(codeDeleteMirroredRow, group, name))
	}
}

// reconfigure ignores failures, which faults and concurrent changes cause.
func (s *simulation) reconfigure(random *rand.Rand, leader *Replica, group uint64) {
	ctx, cancel := newRequestContext()
	defer cancel()
	descriptor := leader.GetDescriptor()
	nodeID := getNodeID(random.IntN(len(s.nodes)))
	var voters []*wire.ReplicaDescriptor
	for _, member := range descriptor.Replicas {
		if member.Role == roleVoter {
			voters = append(voters, member)
		}
	}
	switch member, choice := descriptor.FindReplica(nodeID), random.IntN(6); {
	case choice == 0:
		_ = leader.Split(ctx, group)
	case member == nil:
		_ = leader.AddLearner(ctx, descriptor.Generation, nodeID, 0)
	case member.Role == roleLearner && choice == 1:
		_ = leader.PromoteLearner(ctx, descriptor.Generation, nodeID)
	case member.Role == roleLearner && choice < 5:
		_ = leader.ReplaceVoter(ctx, descriptor.Generation, voters[random.IntN(len(voters))].NodeId, nodeID)
	case member.Role == roleLearner || len(voters) > 3:
		_ = leader.RemoveReplica(ctx, descriptor.Generation, nodeID)
	default:
		_ = leader.TransferLeadership(ctx, nodeID)
	}
}

func (s *simulation) injectFault() {
	index := s.random.IntN(len(s.nodes))
	name, otherName := s.nodes[index].name, s.nodes[s.random.IntN(len(s.nodes))].name
	switch s.random.IntN(12) {
	case 0, 1:
		s.crashNode(index)
	case 2:
		s.crashNode(index)
		s.startNode(index)
	case 3:
		s.isolateNode(index)
	case 4:
		s.network.Block(name, otherName)
	case 5:
		s.network.SetMessageFaults(memnet.MessageFaults{
			DropRequestProbability: s.random.Float64() / 5, DropResponseProbability: 0.05,
			DelayProbability: 0.2, DuplicateProbability: 0.1, MaxDelay: time.Duration(s.random.Int64N(int64(2 * time.Second))),
		})
	case 6:
		s.network.ResetConnections(name)
	case 7:
		if replica := s.findReplica(index, s.random.Uint64N(2*groupsPerRange)); replica != nil {
			resume := freezeReplica(replica)
			time.Sleep(time.Duration(s.random.Int64N(int64(3 * time.Second))))
			resume()
		}
	case 8:
		for index := range s.nodes {
			s.crashNode(index)
		}
		s.removeFaults()
	default:
		s.removeFaults()
	}
}

func (s *simulation) removeFaults() {
	s.healNetwork()
	for index := range s.nodes {
		if s.getProcess(index) == nil {
			s.startNode(index)
		}
	}
}

// shareDescriptors does what the range directory does for a node.
func (s *simulation) shareDescriptors() {
	for source := range s.nodes {
		for _, replica := range s.getProcess(source).ListReplicas() {
			for destination := range s.nodes {
				s.getProcess(destination).ObserveDescriptor(replica.GetDescriptor())
			}
		}
	}
}

func (s *simulation) checkHistory(group uint64) {
	finalValue, err := readValue(s.waitForLeader(group), group)
	require.NoError(s.t, err)
	observedValues := map[any]bool{finalValue: true}
	for _, operation := range s.history {
		observedValues[operation.Output] = true
	}
	endTime := s.logicalTime.Add(2)
	incarnations := []porcupine.Operation{{Input: registerCall{group: group}, Output: finalValue, Call: endTime - 1, Return: endTime}}
	for _, operation := range s.history {
		// An unknown swap whose value nobody saw can be placed last, so it is left out.
		if call := operation.Input.(registerCall); call.group == group && (operation.Output != nil || observedValues[call.value]) {
			incarnations = append(incarnations, operation)
		}
	}
	require.True(s.t, porcupine.CheckOperations(registerModel, incarnations), "history of group %d is not linearizable", group)
}

func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 5, rangeCount: 2, seed: seed, clockDrift: 0.04}, func(t *testing.T, c *testCluster) {
				s := &simulation{testCluster: c}
				var workers sync.WaitGroup
				for range 6 {
					s.runLoop(&workers, 100*time.Millisecond, s.callRegister)
				}
				s.runLoop(&workers, time.Second, s.checkDelegation)
				s.runLoop(&workers, 300*time.Millisecond, s.writeMirroredRow)
				s.runLoop(&workers, 500*time.Millisecond, s.reconfigure)
				s.runLoop(&workers, time.Second, s.reconfigure)
				for range simulatedFaultCount {
					s.injectFault()
					time.Sleep(time.Duration(c.random.ExpFloat64() * float64(1500*time.Millisecond)))
				}
				s.removeFaults()
				s.isStopped.Store(true)
				workers.Wait()
				time.Sleep(10 * time.Second)
				s.shareDescriptors()
				c.requireConvergence()
				for i := range uint64(simulatedGroupCount) {
					s.checkHistory(i * groupsPerRange / 4)
				}
				require.Greater(t, len(s.history), 100)
				t.Logf("%d calls, generation %d", len(s.history), c.waitForLeader(0).GetDescriptor().Generation)
			})
		})
	}
}
