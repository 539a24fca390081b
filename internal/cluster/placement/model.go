package placement

import (
	"math"
	"slices"
	"strconv"

	"github.com/nereidfs/nereid/internal/base/quorum"
	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// minBaseWeight is the least that a replica weighs in addition to its size.
	minBaseWeight = 1 << 20
	// minMetadataBaseWeight is higher, because a move suspends the read leases of its range for about a second.
	minMetadataBaseWeight = 32 << 20
)

// space is a set of ranges that is balanced by itself. The few system ranges would
// otherwise stay on the nodes where they split, with the heartbeats of all sessions.
type space int

const (
	metadataSpace space = iota
	dataSpace
	codedSpace
	systemSpace
	spaceCount
)

func (s space) holdsPayloads() bool { return s == dataSpace || s == codedSpace }

func getSpace(descriptor *wire.RangeDescriptor) space {
	switch wire.GetSpace(descriptor.FirstGroup) {
	case wire.SpaceReplicated:
		return dataSpace
	case wire.SpaceCoded:
		return codedSpace
	case wire.SpaceMetadata:
		return metadataSpace
	default:
		return systemSpace
	}
}

// nodeModel is a node as it will be once the running and planned actions are complete.
type nodeModel struct {
	id             uint64
	domain         string
	liveness       gossip.Liveness
	mode           wire.NodeMode_Value
	isSaturated    bool
	isStraggler    bool
	availableBytes int64
	// retiredBytes becomes available as the ranges of file bytes regain their voters.
	retiredBytes int64
	// usableBytes is the used and the available space. replicaBytes is the size of the ranges with a voter here.
	usableBytes, replicaBytes int64
	// sharesDisk is true if another node uses the same filesystem.
	sharesDisk bool
	// ranges holds the ranges that had a voter here, or were given one. It may hold ranges that have since left.
	ranges      [spaceCount][]*rangeModel
	weight      [spaceCount]int64
	fairWeight  [spaceCount]int64
	tolerance   [spaceCount]int64
	voterCount  [spaceCount]int
	leaderCount [spaceCount]int
	load        nodeLoad
	// These count the running and planned actions that involve the node.
	incomingCopyCount, outgoingCopyCount, transferCount int
}

func (n *nodeModel) isLive() bool { return n.liveness == gossip.Live }

func (n *nodeModel) isServing() bool { return n.isLive() && n.mode == wire.NodeMode_SERVING }

func (n *nodeModel) getExcessWeight(s space) int64 { return n.weight[s] - n.fairWeight[s] }

func (n *nodeModel) countLeaders() int {
	return n.leaderCount[metadataSpace] + n.leaderCount[dataSpace] + n.leaderCount[codedSpace] + n.leaderCount[systemSpace]
}

// rangeModel is a range as it will be once its action, if it has one, is complete.
type rangeModel struct {
	descriptor *wire.RangeDescriptor
	space      space
	sizeBytes  int64
	// isSizeKnown is false until a leader has reported sizeBytes.
	isSizeKnown bool
	weight      int64
	voters      []*nodeModel
	// load is nil until a leader has reported it.
	load *wire.RangeLoad
	// leader is nil unless it is a live voter.
	leader *nodeModel
	// isChangeable is false for a range that has an action, is deferred, is in
	// joint consensus, is frozen, or has no live leader or majority.
	isChangeable bool
}

func (r *rangeModel) hasVoter(node *nodeModel) bool { return slices.Contains(r.voters, node) }

func (r *rangeModel) countLiveVoters() int {
	liveCount := 0
	for _, voter := range r.voters {
		if voter.isLive() {
			liveCount++
		}
	}
	return liveCount
}

// isBalanceable reports whether the range may be changed for a reason other than repair.
func (r *rangeModel) isBalanceable() bool {
	return r.isChangeable && !r.descriptor.IsSealed && len(r.descriptor.Replicas) == r.countLiveVoters()
}

// countDomainVoters counts the voters other than excluded in the domain of node.
func (r *rangeModel) countDomainVoters(node, excluded *nodeModel) (voterCount int) {
	for _, voter := range r.voters {
		if voter != excluded && voter.domain == node.domain {
			voterCount++
		}
	}
	return voterCount
}

// getCopyset returns the XOR of the voters' IDs, which are random.
func (r *rangeModel) getCopyset() uint64 {
	var copyset uint64
	for _, voter := range r.voters {
		copyset ^= voter.id
	}
	return copyset
}

// model is the state of one call of Plan.
type model struct {
	nodes        map[uint64]*nodeModel
	servingNodes []*nodeModel
	// systemVoterCount is the number of voters to which a system range grows.
	systemVoterCount int
	ranges           []*rangeModel
	// baseWeight is the weight of an empty range.
	baseWeight [spaceCount]int64
	meanWeight [spaceCount]int64
	// loadLimits is the zero value until assignLoads.
	loadLimits loadLimits
	// minFreeShare is the value of nodeModel.getFreeShare below which a node is overfilled.
	minFreeShare float64
	copysets     map[uint64]bool
	coding       Coding
	codingGoal   codingGoal
	actions      []Assignment
}

func buildModel(view View) *model {
	m := &model{nodes: map[uint64]*nodeModel{}, copysets: map[uint64]bool{}, coding: view.Coding}
	var servingRecords []*wire.NodeRecord
	for _, clusterNode := range view.Nodes {
		node := m.getNode(clusterNode.Record.NodeId)
		node.domain, node.liveness, node.availableBytes = capacity.GetFailureDomain(clusterNode.Record), clusterNode.Liveness, int64(clusterNode.Record.AvailableBytes)
		node.retiredBytes, node.isSaturated = int64(clusterNode.Record.RetiredBytes), isSaturated(clusterNode)
		node.isStraggler = slices.Contains(view.StragglerIDs, node.id)
		if node.mode = clusterNode.GetMode(); node.isServing() {
			m.servingNodes, servingRecords = append(m.servingNodes, node), append(servingRecords, clusterNode.Record)
		}
	}
	m.systemVoterCount = getSystemVoterCount(servingRecords)

	var totalBytes, rangeCount [spaceCount]int64
	for _, route := range view.Routes {
		totalBytes[getSpace(route.Range)] += view.SizeBytes[route.Range.RangeId]
		rangeCount[getSpace(route.Range)]++
	}
	getMeanBytes := func(s space) int64 { return totalBytes[s] / max(rangeCount[s], 1) }
	for _, s := range []space{dataSpace, codedSpace} {
		m.baseWeight[s] = max(minBaseWeight, getMeanBytes(s)/8)
		m.meanWeight[s] = m.baseWeight[s] + getMeanBytes(s)
	}
	// While the bytes are mostly data, the size of a metadata range matters less than its requests.
	m.baseWeight[metadataSpace] = max(minMetadataBaseWeight, getMeanBytes(metadataSpace)/8, getMeanBytes(dataSpace), getMeanBytes(codedSpace))
	m.baseWeight[systemSpace], m.meanWeight[systemSpace] = minMetadataBaseWeight, minMetadataBaseWeight
	m.meanWeight[metadataSpace] = m.baseWeight[metadataSpace] + getMeanBytes(metadataSpace)

	for _, route := range view.Routes {
		r := m.addRange(route, view.SizeBytes[route.Range.RangeId])
		_, r.isSizeKnown = view.SizeBytes[route.Range.RangeId]
		r.load = view.Loads[route.Range.RangeId]
		if action := view.RunningActions[route.Range.RangeId]; action != nil {
			m.applyAction(r, action)
		}
		r.isChangeable = r.isChangeable && !view.IsDeferred[route.Range.RangeId]
	}
	for s := range spaceCount {
		m.assignFairWeights(s, servingRecords, view.ShareReductions)
		m.assignTolerances(s, view.ToleratesNoise)
	}
	m.assignUsableBytes(servingRecords)
	m.codingGoal = m.chooseCodingGoal(view)
	return m
}

// getNode returns the model of nodeID. A node that gossip does not know is unreachable.
func (m *model) getNode(nodeID uint64) *nodeModel {
	node := m.nodes[nodeID]
	if node == nil {
		node = &nodeModel{id: nodeID, domain: strconv.FormatUint(nodeID, 16), liveness: gossip.Unreachable}
		m.nodes[nodeID] = node
	}
	return node
}

func (m *model) addRange(route *wire.Route, sizeBytes int64) *rangeModel {
	s := getSpace(route.Range)
	r := &rangeModel{descriptor: route.Range, space: s, sizeBytes: sizeBytes, weight: sizeBytes + m.baseWeight[s]}
	isJoint := false
	for _, replica := range route.Range.Replicas {
		isJoint = isJoint || replica.Role == wire.ReplicaDescriptor_INCOMING_VOTER || replica.Role == wire.ReplicaDescriptor_OUTGOING_VOTER
		if replica.Role == wire.ReplicaDescriptor_VOTER || replica.Role == wire.ReplicaDescriptor_INCOMING_VOTER {
			r.addVoter(m.getNode(replica.NodeId))
		}
	}
	if leader := m.nodes[route.LeaderNodeId]; r.hasVoter(leader) && leader.isLive() {
		r.setLeader(leader)
	}
	r.isChangeable = !isJoint && !route.Range.IsFrozen() && r.leader != nil && quorum.IsMajority(r.countLiveVoters(), len(r.voters))
	m.copysets[r.getCopyset()] = true
	m.ranges = append(m.ranges, r)
	return r
}

func (r *rangeModel) addVoter(node *nodeModel) {
	if !r.hasVoter(node) {
		r.voters = append(r.voters, node)
		node.ranges[r.space] = append(node.ranges[r.space], r)
		node.weight[r.space] += r.weight
		node.replicaBytes += r.sizeBytes
		node.voterCount[r.space]++
	}
}

func (r *rangeModel) removeVoter(node *nodeModel) {
	if index := slices.Index(r.voters, node); index >= 0 {
		r.voters = slices.Delete(r.voters, index, index+1)
		node.weight[r.space] -= r.weight
		node.replicaBytes -= r.sizeBytes
		node.voterCount[r.space]--
	}
}

func (r *rangeModel) setLeader(node *nodeModel) {
	if r.leader != nil {
		r.leader.leaderCount[r.space]--
	}
	r.leader = node
	node.leaderCount[r.space]++
}

// applyAction changes the model as if action were complete. The route may already show that it is.
func (m *model) applyAction(r *rangeModel, action *wire.PlacementAction) {
	r.isChangeable = false
	m.applyLoadChange(r, action)
	switch action.Kind {
	case wire.PlacementAction_TRANSFER_LEADERSHIP:
		target := m.getNode(action.TargetNodeId)
		if r.leader != nil {
			r.leader.transferCount++
		}
		target.transferCount++
		r.setLeader(target)
	case wire.PlacementAction_MOVE_REPLICA, wire.PlacementAction_ADD_REPLICA:
		target := m.getNode(action.TargetNodeId)
		if r.leader != nil && r.isSentByLeader() {
			r.leader.outgoingCopyCount++
		}
		target.incomingCopyCount++
		target.availableBytes -= r.sizeBytes
		r.removeVoter(m.nodes[action.SourceNodeId])
		r.addVoter(target)
		m.copysets[r.getCopyset()] = true
	case wire.PlacementAction_REMOVE_LEARNER, wire.PlacementAction_REMOVE_VOTER, wire.PlacementAction_SPLIT, wire.PlacementAction_SET_CODE, wire.PlacementAction_MERGE:
		r.removeVoter(m.nodes[action.SourceNodeId])
		if r.leader != nil {
			r.leader.transferCount++
		}
	}
}

// assignFairWeights divides the weight of s among m.servingNodes, whose records are given in the
// same order. Data is divided by capacity. The other spaces cost CPU, and are divided equally.
func (m *model) assignFairWeights(s space, records []*wire.NodeRecord, reductions map[uint64]float64) {
	var rangeWeight, replicaWeight int64
	for _, r := range m.ranges {
		if r.space == s {
			rangeWeight += r.weight
		}
	}
	for _, node := range m.servingNodes {
		replicaWeight += node.weight[s]
	}
	proportions := slices.Repeat([]float64{1}, len(records))
	if s.holdsPayloads() {
		proportions = capacity.ListCapacities(records)
	}
	for index, share := range capacity.ComputeShares(records, reduceProportions(records, proportions, reductions), float64(replicaWeight)/float64(max(rangeWeight, 1))) {
		m.servingNodes[index].fairWeight[s] = int64(math.Round(share * float64(rangeWeight)))
	}
}

// reduceProportions applies View.ShareReductions to proportions, which is parallel to records, and returns it.
func reduceProportions(records []*wire.NodeRecord, proportions []float64, reductions map[uint64]float64) []float64 {
	for index, record := range records {
		proportions[index] *= 1 - reductions[record.NodeId]
	}
	return proportions
}
