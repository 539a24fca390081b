package capacity

import "github.com/nereidfs/nereid/internal/net/wire"

// CanPlaceCode reports whether nodes can hold one fragment of code each, such that the loss of a failure
// domain costs at most the parity. Nodes that are all in one domain qualify, because no layout survives its loss.
func CanPlaceCode(nodes []*wire.NodeRecord, code *wire.ErasureCode) bool {
	if code == nil || len(nodes) < code.GetFragmentCount() {
		return false
	}
	domains, slotCount := groupIndexes(nodes, GetFailureDomain), 0
	for _, indexes := range domains {
		slotCount += min(len(indexes), int(code.ParityFragmentCount))
	}
	return len(domains) == 1 || slotCount >= code.GetFragmentCount()
}
