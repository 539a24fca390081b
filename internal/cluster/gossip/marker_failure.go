package gossip

// PublishMarkerFailure sets wire.NodeRecord.MarkerFailure in the node's record.
func (d *Cache) PublishMarkerFailure(failure string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if self := d.nodes[d.nodeID].record; self.MarkerFailure != failure {
		self = self.CloneVT()
		self.Version++
		self.MarkerFailure = failure
		d.storeRecordLocked(self, 0)
	}
}
