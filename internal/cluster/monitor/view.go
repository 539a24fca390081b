package monitor

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// FetchBestView returns the gossip of one node in addresses, preferably one that sees a majority.
func FetchBestView(ctx context.Context, client *rpc.Client, addresses []string, request *wire.ClusterStatusRequest) (*wire.ClusterStatusResponse, error) {
	address, err := chooseReportingNode(ctx, client, addresses)
	if err != nil {
		return nil, err
	}
	return fetchView(ctx, client, address, request)
}

func fetchView(ctx context.Context, client *rpc.Client, address string, request *wire.ClusterStatusRequest) (*wire.ClusterStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	response := &wire.ClusterStatusResponse{}
	return response, client.CallNode(ctx, address, MethodGetClusterStatus, request, response)
}

// CountUnavailableRanges returns Observation.UnavailableRangeCount by the gossip of the node at address alone.
func CountUnavailableRanges(ctx context.Context, client *rpc.Client, address string) (int, error) {
	view, err := fetchView(ctx, client, address, &wire.ClusterStatusRequest{})
	if err != nil {
		return 0, err
	}
	return new(observer).buildObservation(view, nil).UnavailableRangeCount, nil
}

// ListLiveNodes returns the live members of a view, and their addresses in the same order.
func ListLiveNodes(response *wire.ClusterStatusResponse) (nodes []*wire.NodeRecord, addresses []string) {
	for _, node := range response.GetNodes() {
		if gossip.Liveness(node.Liveness) == gossip.Live {
			nodes, addresses = append(nodes, node.Record), append(addresses, node.Record.Address)
		}
	}
	return nodes, addresses
}

// chooseReportingNode returns the first of addresses that sees a majority of the nodes, or else
// the first that answers. It asks all at once, so that the timeouts of unresponsive nodes do not add up.
func chooseReportingNode(ctx context.Context, client *rpc.Client, addresses []string) (string, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	healthReports, results := make([]wire.NodeHealthResponse, len(addresses)), make([]chan error, len(addresses))
	for index, address := range addresses {
		results[index] = make(chan error, 1)
		calls.Go(func() { results[index] <- client.CallNode(ctx, address, MethodGetHealth, nil, &healthReports[index]) })
	}

	const maxListedErrorCount = 5
	errs, fallbackAddress := []error{fmt.Errorf("none of %d nodes returned a status: check that they run and are reachable, or name others with --addresses", len(addresses))}, ""
	for index, address := range addresses {
		switch err := <-results[index]; {
		case err == nil && healthReports[index].SeesMajority:
			return address, nil
		case err == nil && fallbackAddress == "":
			fallbackAddress = address
		case err != nil && len(errs) <= maxListedErrorCount:
			errs = append(errs, err)
		}
	}
	if fallbackAddress == "" {
		return "", errors.Join(errs...)
	}
	return fallbackAddress, nil
}
