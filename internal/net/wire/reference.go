package wire

// GetGroup returns the group to which value refers, or 0 if it lacks the field.
func (r *Reference) GetGroup(value *Value) uint64 {
	if fields := value.GetFields(); int64(r.GroupField) < int64(len(fields)) {
		return uint64(fields[r.GroupField])
	}
	return 0
}

// ListReads returns the reads that ReadResult.ReferencedResults answer.
func (r *Reference) ListReads(group uint64) []*Read {
	return []*Read{{Group: group, Key: r.Key}, {Group: group, Key: r.HeaderKey}}
}
