package chunkclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// searchTimeout bounds each call of a search, for a node that is alive but whose disk is stalled.
var searchTimeout = detector.Timeout{Base: 2 * time.Second, RoundTripCount: 4}

// maxSearchCallCount limits the nodes that one search asks at once.
const maxSearchCallCount = 32

// restoreFromAllNodes follows a restoreSlice from sources, the members of a range, that failed with membersErr.
// A move completes without a part that cannot be restored just then. Until the former
// member has returned that part, no descriptor names its node, so this asks every node.
func (c *Client) restoreFromAllNodes(ctx context.Context, sources []payloadclient.Source, part *wire.PayloadSlice, membersErr error) (*buffer.Buffer, error) {
	nodes, err := c.router.ListNodeAddresses(ctx, searchTimeout)
	if err != nil {
		return nil, fmt.Errorf("%w: %w: list the nodes: %w", membersErr, ErrSourcesUnreachable, err)
	}
	foundSources, unreachableAddresses := c.findSources(ctx, nodes, part.Reference)
	err = membersErr
	if slices.ContainsFunc(foundSources, func(source payloadclient.Source) bool { return !slices.Contains(sources, source) }) {
		var data *buffer.Buffer
		if data, err = c.restoreSlice(ctx, foundSources, part); err == nil {
			return data, nil
		}
	}
	for _, source := range foundSources {
		if slices.Contains(listUnreachableAddresses(err), source.Address) {
			unreachableAddresses = append(unreachableAddresses, source.Address)
		}
	}
	if slices.Sort(unreachableAddresses); len(unreachableAddresses) > 0 {
		return nil, fmt.Errorf("%w: %v: %w", ErrSourcesUnreachable, slices.Compact(unreachableAddresses), membersErr)
	}
	return nil, membersErr
}

// findSources asks each of nodes for every part of reference, because a node can retain one of another slot than its present one.
func (c *Client) findSources(ctx context.Context, nodes []*wire.NodeAddress, reference *wire.PayloadReference) (sources []payloadclient.Source, unreachableAddresses []string) {
	var parts []*wire.PayloadReference
	for slot := range max(reference.Code.GetFragmentCount(), 1) {
		parts = append(parts, reference.GetStoredPart(uint32(slot)))
	}
	responses := concurrent.Map(nodes, maxSearchCallCount, func(node *wire.NodeAddress) *wire.PayloadInventoryResponse {
		ctx, cancel := context.WithTimeout(ctx, searchTimeout.Scale(c.router.RPC.GetDelay(node.Address)))
		defer cancel()
		request := &wire.PayloadInventoryRequest{NodeId: node.NodeId, Parts: parts}
		response, _ := payloadclient.QueryInventory(ctx, c.router.RPC, node.Address, request) // Any failure leaves the node's parts unknown.
		return response
	})
	for index, response := range responses {
		if response == nil {
			unreachableAddresses = append(unreachableAddresses, nodes[index].Address)
		}
		for slot, isStored := range response.GetIsStored() {
			if isStored {
				sources = append(sources, payloadclient.Source{Address: nodes[index].Address, Index: reference.GetFragmentIndex(uint32(slot))})
			}
		}
	}
	return sources, unreachableAddresses
}

// listUnreachableAddresses returns the sources that did not respond during the restoration that ended with restoreErr.
func listUnreachableAddresses(restoreErr error) []string {
	if notRestorable, isNotRestorable := errors.AsType[*payloadclient.NotRestorableError](restoreErr); isNotRestorable {
		return notRestorable.UnreachableAddresses
	}
	return nil
}
