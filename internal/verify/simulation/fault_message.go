package simulation

import (
	"slices"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
)

// maxMessageDelay brings a message after the outcome of its request has been deleted.
const maxMessageDelay = 130 * time.Second

func (f *faultInjector) loseMessages() {
	f.injectMessageFaults(memnet.MessageFaults{DropRequestProbability: drawElement(0, 0.1, 0.5, 1), DropResponseProbability: drawElement(0, 0.1, 0.5)})
}

func (f *faultInjector) delayMessages() {
	f.injectMessageFaults(memnet.MessageFaults{
		DelayProbability: drawElement(0.1, 0.3, 0.6), MaxDelay: drawElement(20*time.Millisecond, time.Second, 3*time.Second, 20*time.Second),
	})
}

func (f *faultInjector) duplicateMessages() {
	f.injectMessageFaults(memnet.MessageFaults{
		DuplicateProbability: drawElement(0.2, 1),
		MaxDelay:             drawElement(20*time.Millisecond, 200*time.Millisecond, 500*time.Millisecond, 10*time.Second, maxMessageDelay),
	})
}

func (f *faultInjector) mixMessageFaults() {
	drawProbability := func() float64 { return drawElement(0.02, 0.1, 0.3) }
	f.injectMessageFaults(memnet.MessageFaults{
		DropRequestProbability: drawProbability(), DropResponseProbability: drawProbability(),
		DelayProbability: drawProbability(), DuplicateProbability: drawProbability(),
		MaxDelay: drawElement(20*time.Millisecond, 200*time.Millisecond, time.Second, 10*time.Second),
	})
}

// injectMessageFaults restricts faults to some methods and some links. Severe faults
// on all messages would only stop the cluster, and no protocol would reach its later steps.
func (f *faultInjector) injectMessageFaults(faults memnet.MessageFaults) {
	s := f.simulation
	methodShare, linkShare, sparesClients := drawElement(0, 0, 0.3, 1), drawElement(0.3, 0.6, 1), drawBool(0.4)
	isMethodAffected := memoizeDraws[uint8](methodShare)
	isLinkAffected := memoizeDraws[[2]string](linkShare)
	runOutage := f.runOutage
	if faults.DropRequestProbability+faults.DropResponseProbability > 0 || faults.DelayProbability > 0 && faults.MaxDelay > time.Second {
		runOutage = f.runGeneralOutage
	}
	runOutage(func() {
		s.recordEvent("fault: %+v on %v of the methods (0: store requests) and %v of the links; spares clients: %v", faults, methodShare, linkShare, sparesClients)
		faults.Matches = func(source, address string, method rpc.Method) bool {
			isStoreRequest := slices.Contains([]rpc.Method{kvclient.MethodExecute, kvclient.MethodExecuteBulk}, method)
			return (methodShare == 0 && isStoreRequest || isMethodAffected(method.ID)) &&
				isLinkAffected([2]string{source, address}) && (!sparesClients || !strings.HasPrefix(source, "client"))
		}
		s.cluster.Network.SetMessageFaults(faults)
	}, func() {
		// These faults need time to meet a rare step, and most leave the cluster available.
		f.waitForOutage()
		s.cluster.Network.SetMessageFaults(memnet.MessageFaults{})
		if deliveryTime := time.Now().Add(faults.MaxDelay); deliveryTime.After(f.lastDeliveryTime) {
			f.lastDeliveryTime = deliveryTime
		}
	})
}

// memoizeDraws returns a function that is true for a random share of the keys.
func memoizeDraws[Key comparable](share float64) func(Key) bool {
	results := map[Key]bool{}
	return func(key Key) bool {
		if _, isDrawn := results[key]; !isDrawn {
			results[key] = drawBool(share)
		}
		return results[key]
	}
}
