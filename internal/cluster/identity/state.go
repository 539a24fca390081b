package identity

import "github.com/nereidfs/nereid/internal/net/wire"

// The values of wire.StoreState.
const (
	Active     = wire.StoreState_STORE_ACTIVE
	Unverified = wire.StoreState_STORE_UNVERIFIED
	Fenced     = wire.StoreState_STORE_FENCED
)

// Event is an input of ComputeNextState.
type Event int

const (
	// EventSuspicion says that the store may be a copy.
	EventSuspicion Event = iota
	// EventConfirmation says that all range peers have confirmed the store, or that the operator trusts it.
	EventConfirmation
	// EventProof says that the store lacks acknowledged state, or that an operator has discarded its history.
	EventProof
	// EventRestore is the operator's command, which also changes the cluster ID.
	EventRestore
)

// ComputeNextState returns the state of a store after event.
func ComputeNextState(state wire.StoreState, event Event) wire.StoreState {
	switch {
	case event == EventRestore:
		return Unverified
	case event == EventProof || state == Fenced:
		return Fenced
	case event == EventSuspicion:
		return Unverified
	default:
		return Active
	}
}
