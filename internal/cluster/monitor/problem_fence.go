package monitor

import (
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/cluster/identity"
)

// findFencedStores shows the evidence of the first maxSummaryNameCount nodes. Status.FencedNodes has all of it.
func findFencedStores(status *Status) []Problem {
	if len(status.FencedNodes) == 0 {
		return nil
	}
	var addresses, descriptions []string
	for _, fenced := range status.FencedNodes {
		addresses = append(addresses, QuoteName(fenced.Address))
		descriptions = append(descriptions, fmt.Sprintf("%s (%q)", QuoteName(fenced.Address), fenced.Evidence))
	}
	summary := fmt.Sprintf("%s with a fenced store: %s", FormatCount(len(addresses), "node"), formatNames(descriptions))
	return []Problem{{"store_fenced", SeverityError, summary, identity.FenceAdvice, addresses}}
}

func (s *Status) isFenced(nodeID ID) bool {
	return slices.ContainsFunc(s.FencedNodes, func(fenced FencedNode) bool { return fenced.ID == nodeID })
}
