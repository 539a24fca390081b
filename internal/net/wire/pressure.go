package wire

import "time"

// IsSaturated reports whether work queues at the node. p may be nil.
func (p *Pressure) IsSaturated() bool {
	return p.GetResource() != Pressure_NONE
}

// GetQueueDelay returns 0 for a node that is not saturated. p may be nil.
func (p *Pressure) GetQueueDelay() time.Duration {
	return time.Duration(p.GetQueueDelayNanoseconds())
}
