package memnet

import (
	"time"

	"github.com/nereidfs/nereid/internal/net/rpc"
)

// MessageFaults gives the independent probabilities, from 0 to 1, with which
// each request and one-way message suffers each part of an rpc.Fault.
type MessageFaults struct {
	DropRequestProbability  float64
	DropResponseProbability float64
	DelayProbability        float64
	DuplicateProbability    float64
	// MinDelay and MaxDelay bound the random delay of a delayed message and of a duplicate.
	MinDelay, MaxDelay time.Duration
	// Matches restricts the faults to some messages, given the name of the sending
	// endpoint and the destination address. nil matches all. It must not call the Network.
	Matches func(source, address string, method rpc.Method) bool
}

// SetMessageFaults replaces the faults of later messages. The zero value removes them.
func (n *Network) SetMessageFaults(faults MessageFaults) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.messageFaults = faults
}

// DrawFault implements rpc.FaultInjector.
func (e *Endpoint) DrawFault(address string, method rpc.Method) rpc.Fault {
	network := e.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	faults := network.messageFaults
	if faults.Matches != nil && !faults.Matches(e.name, address, method) {
		return rpc.Fault{}
	}
	drawBool := func(probability float64) bool { return probability > 0 && network.random.Float64() < probability }
	drawDelay := func(probability float64) time.Duration {
		if !drawBool(probability) {
			return 0
		}
		return faults.MinDelay + network.drawDurationLocked(faults.MaxDelay-faults.MinDelay) + time.Nanosecond
	}
	return rpc.Fault{
		DropsRequest:   drawBool(faults.DropRequestProbability),
		DropsResponse:  drawBool(faults.DropResponseProbability),
		Delay:          drawDelay(faults.DelayProbability),
		DuplicateDelay: drawDelay(faults.DuplicateProbability),
	}
}
