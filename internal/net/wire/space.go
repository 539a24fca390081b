package wire

// The spaces of groups. Each ends where the next begins.
const (
	// FirstSystemGroup begins the cluster's own records and the client sessions.
	FirstSystemGroup uint64 = 0
	// FirstCodedGroup begins the groups whose values are erasure-coded payloads.
	FirstCodedGroup uint64 = 1 << 61
	// FirstMetadataGroup begins the groups whose values are stored in the engine.
	FirstMetadataGroup uint64 = 1 << 62
	// FirstDataGroup begins the groups whose values are replicated payloads.
	FirstDataGroup uint64 = 1 << 63
)

// LocalityBits is the number of low bits in which related groups differ. A range
// splits between such groups only when its size leaves no other choice.
const LocalityBits = 46

// Space is an interval of groups that hold one kind of value.
type Space int

// The spaces, in the order of their groups.
const (
	SpaceSystem Space = iota
	SpaceCoded
	SpaceMetadata
	SpaceReplicated
)

// GetSpace returns the space of group. The space of a range is the space of its first group.
func GetSpace(group uint64) Space {
	switch {
	case group < FirstCodedGroup:
		return SpaceSystem
	case group < FirstMetadataGroup:
		return SpaceCoded
	case group < FirstDataGroup:
		return SpaceMetadata
	default:
		return SpaceReplicated
	}
}

// HoldsPayloads reports whether the values of the space are payloads.
func (s Space) HoldsPayloads() bool {
	return s == SpaceCoded || s == SpaceReplicated
}

// OverfillRatio is the part of other nodes' free share below which a node is overfilled.
const OverfillRatio = 0.75
