package quorum

// GetMajorityCount returns the size of the smallest majority of memberCount members.
func GetMajorityCount(memberCount int) int { return memberCount/2 + 1 }

// IsMajority reports whether includedCount of memberCount members are a majority. An empty set has none.
func IsMajority(includedCount, memberCount int) bool {
	return includedCount >= GetMajorityCount(memberCount)
}

// GetToleratedFailureCount returns the most of memberCount members whose failure leaves a majority.
func GetToleratedFailureCount(memberCount int) int {
	return memberCount - GetMajorityCount(memberCount)
}

// Voter is one member of a configuration. Outside a joint configuration, it is in both sets.
type Voter struct {
	// IsIncoming means that it is only in the new set, and IsOutgoing that it is only in the old set.
	IsIncoming, IsOutgoing bool
}

// Tally counts the voters of one configuration, and a subset of them. The zero value has no voter.
type Tally struct {
	oldCount, oldIncludedCount int
	newCount, newIncludedCount int
}

// AddVoter adds voter to the configuration, and to the subset if isIncluded is true.
func (t *Tally) AddVoter(voter Voter, isIncluded bool) {
	includedCount := 0
	if isIncluded {
		includedCount = 1
	}
	if !voter.IsIncoming {
		t.oldCount, t.oldIncludedCount = t.oldCount+1, t.oldIncludedCount+includedCount
	}
	if !voter.IsOutgoing {
		t.newCount, t.newIncludedCount = t.newCount+1, t.newIncludedCount+includedCount
	}
}

// HasMajority reports whether the subset is a majority of the old voters and of the new voters.
func (t *Tally) HasMajority() bool {
	return IsMajority(t.oldIncludedCount, t.oldCount) && IsMajority(t.newIncludedCount, t.newCount)
}
