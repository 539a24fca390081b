package identity

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

var (
	// ErrSuperseded is the proof that an announced restore has replaced the cluster of a store.
	ErrSuperseded = errors.New("'nereid node restore' has replaced its cluster")
	// ErrDiscarded is the proof that a store got the restore ID of a backup to which it does not belong.
	ErrDiscarded = errors.New("it is later than the backup from which the restored cluster serves")
	// ErrUnrelatedCluster reports a peer whose cluster is neither this one nor related to it by a restore.
	ErrUnrelatedCluster = errors.New("node belongs to another cluster")
)

// Counters gives access to the write counters of a member. Its methods must not block.
type Counters interface {
	GetOwnCounter() *wire.WriteCounter
	// CheckOwnCounter returns the proof that the disk is outdated, if it never had counter, which the node senderID holds.
	CheckOwnCounter(senderID uint64, counter *wire.WriteCounter) error
	// GetPeerCounter returns nil for an unknown node.
	GetPeerCounter(nodeID uint64) *wire.WriteCounter
	ObservePeerCounter(nodeID uint64, counter *wire.WriteCounter)
}

// RunningNode is what the handshake needs of a node that runs in a cluster.
type RunningNode struct {
	Counters       Counters
	ResolveAddress func(nodeID uint64) (address string, isKnown bool)
}

// Greeter performs both sides of a node's handshakes. Between two members of one cluster the handshakes have four messages:
//
//	client: cluster ID, node ID and address
//	server: the same, and the counter that it holds for the client
//	client: the counter that it holds for the server, and its own
//	server: its own counter
//
// Each side sends its own counter only after it has checked the one that the peer holds. An
// outdated disk could otherwise overwrite the evidence against it.
type Greeter struct {
	Store *Store
	// Self has the node ID and the advertised address.
	Self *wire.NodeRecord
	// FindNode returns nil on an empty or a fenced node. It waits while the member starts.
	FindRunningNode func() *RunningNode
	// OnProof must stop the node's replicas and lead to Store.Fence. It must not block.
	OnProof func(error)
}

func (g *Greeter) buildGreeting(runningNode *RunningNode) *wire.Greeting {
	greeting := &wire.Greeting{ClusterId: g.Store.GetClusterID()}
	if runningNode != nil {
		greeting.NodeId, greeting.Address = g.Self.NodeId, g.Self.Address
		greeting.IsRestored, greeting.IsRestoring = g.Store.GetRecord().Restore != nil, g.Store.IsRestoring()
	}
	return greeting
}

// GreetServer implements rpc.ClientConfig.Greet.
func (g *Greeter) GreetServer(exchange rpc.Exchange) error {
	runningNode := g.FindRunningNode()
	greeting := g.buildGreeting(runningNode)
	answer, err := exchange(greeting)
	switch originalID := answer.GetOriginalClusterId(); {
	case answer.GetIsSuperseded() && g.Store.GetState() != Fenced:
		g.OnProof(fmt.Errorf("%w %016x", ErrSuperseded, greeting.ClusterId))
		return err
	case err != nil && originalID != 0 && originalID != GetOriginalClusterID(g.Store.GetRecord().Manifest):
		return fmt.Errorf("%w: %w", ErrUnrelatedCluster, err)
	case err != nil:
		return err
	case answer.IsForeignTo(g.Store.GetClusterID()):
		return fmt.Errorf("this node has joined another cluster than %016x during the handshake", answer.ClusterId)
	case answer.ClusterId == 0 && g.Store.GetRecord().Manifest.GetIsClone():
		return errors.New("a clone calls no empty node, because that may replace a node of the original")
	case !answer.ExpectsGreeting || runningNode == nil:
		return nil
	}
	if err := g.checkEvidence(runningNode, answer); err != nil {
		return err
	}
	runningNode.describeReceiver(greeting, answer.NodeId)
	greeting.SenderCounter = runningNode.Counters.GetOwnCounter()
	if answer, err = exchange(greeting); err == nil {
		runningNode.Counters.ObservePeerCounter(answer.NodeId, answer.SenderCounter)
	} else if answer.GetIsDiscarded() {
		g.OnProof(ErrDiscarded)
	}
	return err
}

// AnswerGreeting implements rpc.ServerConfig.AnswerGreeting.
func (g *Greeter) AnswerGreeting(greeting *wire.Greeting) *wire.Greeting {
	runningNode := g.FindRunningNode()
	answer := g.buildGreeting(runningNode)
	answer.OriginalClusterId = GetOriginalClusterID(g.Store.GetRecord().Manifest)
	answer.IsActive = runningNode != nil && g.Store.IsAdoptable()
	isOwnProcess := greeting.NodeId == g.Self.NodeId && greeting.Address == g.Self.Address
	switch {
	case g.isSuperseded(greeting.ClusterId):
		answer.IsSuperseded, answer.Refusal = true, fmt.Sprintf("'nereid node restore' has replaced cluster %016x", greeting.ClusterId)
	case greeting.IsForeignTo(answer.ClusterId):
		answer.Refusal = fmt.Sprintf("the node at %s belongs to cluster %016x, and the caller to cluster %016x", g.Self.Address, answer.ClusterId, greeting.ClusterId)
	case runningNode == nil || greeting.NodeId == 0 || isOwnProcess:
	case greeting.NodeId == g.Self.NodeId:
		answer.Refusal = fmt.Sprintf("node %016x runs at both %s and %s, so one of them is a copy", g.Self.NodeId, g.Self.Address, greeting.Address)
	case greeting.SenderCounter == nil:
		runningNode.describeReceiver(answer, greeting.NodeId)
		answer.ExpectsGreeting = true
	default:
		if err := g.checkEvidence(runningNode, greeting); err != nil {
			answer.Refusal, answer.IsDiscarded = fmt.Sprintf("the node at %s: %v", g.Self.Address, err), errors.Is(err, errLaterPeer)
			break
		}
		runningNode.Counters.ObservePeerCounter(greeting.NodeId, greeting.SenderCounter)
		answer.SenderCounter = runningNode.Counters.GetOwnCounter()
	}
	return answer
}

// isSuperseded is also true on a node that the restore has fenced, so that its peers learn of the restore without reaching a restored node.
func (g *Greeter) isSuperseded(clusterID uint64) bool {
	record, fence := g.Store.GetRecord(), g.Store.GetFence()
	return record.IsRestoreAnnounced && slices.Contains(record.Manifest.SupersededClusterIds, clusterID) ||
		fence.GetKind() == wire.Fence_SUPERSEDED && fence.ClusterId == clusterID
}

func (m *RunningNode) knowsNode(nodeID uint64) bool {
	_, hasAddress := m.ResolveAddress(nodeID)
	return hasAddress || m.Counters.GetPeerCounter(nodeID) != nil
}

func (m *RunningNode) describeReceiver(greeting *wire.Greeting, receiverID uint64) {
	greeting.ReceiverCounter = m.Counters.GetPeerCounter(receiverID)
	greeting.ReceiverAddress, _ = m.ResolveAddress(receiverID)
}

var errLaterPeer = errors.New("the store of the peer is later than the backup from which this cluster serves")

// checkEvidence returns an error if peer holds a counter that this disk never had.
func (g *Greeter) checkEvidence(runningNode *RunningNode, peer *wire.Greeting) error {
	proof := runningNode.Counters.CheckOwnCounter(peer.NodeId, peer.ReceiverCounter)
	switch {
	case proof != nil && peer.IsRestoring && g.Store.IsAdoptable():
		return errLaterPeer // Its counters are from the history that the operator has discarded.
	case peer.IsRestored && !runningNode.knowsNode(peer.NodeId):
		return fmt.Errorf("node %016x at %s is not in the backup of node %016x: if it joined later, run 'nereid node reset' on it", peer.NodeId, peer.Address, g.Self.NodeId)
	case proof == nil:
		return nil
	case g.mayBelongToCopy(runningNode, peer):
		return fmt.Errorf("node %016x at %s has run with another copy of node %016x, and this node has recorded other addresses", peer.NodeId, peer.Address, g.Self.NodeId)
	default:
		g.OnProof(proof)
		return errors.New(proof.Error()) // Only OnProof may carry the proof, not the errors of the calls that fail.
	}
}

// mayBelongToCopy reports whether peer may be part of a copy of the cluster at other addresses, which must not fence the original.
func (g *Greeter) mayBelongToCopy(runningNode *RunningNode, peer *wire.Greeting) bool {
	if g.Self.Address != g.Store.GetRecord().Address {
		return false // This node is not the original.
	}
	if recordedAddress, isKnown := runningNode.ResolveAddress(peer.NodeId); isKnown {
		return recordedAddress != peer.Address
	}
	return peer.ReceiverAddress != g.Self.Address
}
