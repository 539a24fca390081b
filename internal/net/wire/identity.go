package wire

// IsForeignTo reports whether the sender belongs to another cluster than clusterID. An ID of 0 conflicts with none.
func (g *Greeting) IsForeignTo(clusterID uint64) bool {
	return g.ClusterId != 0 && clusterID != 0 && g.ClusterId != clusterID
}
