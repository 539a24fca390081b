package replication

import "github.com/nereidfs/nereid/internal/net/wire"

// HandoverParticipant is a StateMachine whose leader passes unreplicated state to the leader that a transfer or a
// split creates. A handover can be lost. The methods run under the mutex of a replica, and must not block.
type HandoverParticipant interface {
	// BuildHandover is called on the leader of term. With endsTerm, the successor can lead while this replica
	// still confirms reads, so the result must stay true for the rest of term. Otherwise the range is splitting.
	BuildHandover(term uint64, endsTerm bool) *wire.LeaderHandover
	// AcceptHandover receives the state that applies if this replica leads in term.
	AcceptHandover(term uint64, handover *wire.LeaderHandover)
}

// buildHandover returns nil unless the replica leads.
func (r *Replica) buildHandover(endsTerm bool) *wire.LeaderHandover {
	if participant, participates := r.stateMachine.(HandoverParticipant); participates && r.leader != nil {
		return participant.BuildHandover(r.leader.term, endsTerm)
	}
	return nil
}

func (r *Replica) acceptHandover(term uint64, handover *wire.LeaderHandover) {
	if participant, participates := r.stateMachine.(HandoverParticipant); participates && handover != nil {
		participant.AcceptHandover(term, handover)
	}
}
