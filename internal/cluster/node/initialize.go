package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/cluster/placement"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The default layout has enough ranges that a few more nodes can be balanced
// closely, and that a 4 GiB write spans most of the data ranges.
const (
	metadataRangesPerNode = 4
	dataRangesPerNode     = 16
	minLayoutNodeCount    = 6
)

// Layout gives the number of initial ranges. A count of zero selects one that grows with the number of nodes.
type Layout struct {
	MetadataRangeCount int
	DataRangeCount     int
	// CodedRangeCount applies once the cluster has enough nodes for ErasureCode.
	CodedRangeCount int
	ErasureCode     ErasureCode
}

// Initialize is InitializeWithLayout with the default layout.
func Initialize(ctx context.Context, client *rpc.Client, addresses []string) error {
	return InitializeWithLayout(ctx, client, addresses, Layout{})
}

// InitializeWithLayout creates a cluster from the nodes at addresses, and
// returns when it is usable. It waits for nodes that are not running yet.
//
// If some of the nodes are members of a cluster, the others join that cluster,
// and nothing else changes. The call can therefore be interrupted and repeated.
// Concurrent calls with the same arguments compute the same manifest.
func InitializeWithLayout(ctx context.Context, client *rpc.Client, addresses []string, layout Layout) error {
	if len(addresses) < capacity.ReplicaCount {
		return fmt.Errorf("a cluster needs at least %d nodes, and %d addresses were given", capacity.ReplicaCount, len(addresses))
	}
	descriptions, err := describeNodes(ctx, client, addresses)
	if err != nil {
		return err
	}
	membership, err := chooseMembership(descriptions, layout)
	if err != nil {
		return err
	}

	install := func(ctx context.Context, index int) error {
		return callWithTimeout(ctx, client, addresses[index], methodInstallCluster, &wire.InstallClusterRequest{Membership: membership}, nil)
	}
	// Of two concurrent calls with different layouts, only one gets past the node with the lowest ID.
	lowest := slices.MinFunc(descriptions, func(a, b *wire.DescribeNodeResponse) int { return compareNodeIDs(a.Node, b.Node) })
	if err := retryCall(ctx, func() error { return install(ctx, slices.Index(descriptions, lowest)) }); err != nil {
		return err
	}
	if err := retryOnEachNode(ctx, len(addresses), install); err != nil {
		return err
	}

	return checkCluster(ctx, client, addresses, func(ctx context.Context, router *kvclient.Client) error {
		if err := fs.Format(ctx, router); err != nil {
			return fmt.Errorf("create the root directory: %w", err)
		}
		return nil
	})
}

func compareNodeIDs(a, b *wire.NodeRecord) int { return cmp.Compare(a.GetNodeId(), b.GetNodeId()) }

func describeNodes(ctx context.Context, client *rpc.Client, addresses []string) ([]*wire.DescribeNodeResponse, error) {
	descriptions := make([]*wire.DescribeNodeResponse, len(addresses))
	err := retryOnEachNode(ctx, len(addresses), func(ctx context.Context, index int) (err error) {
		descriptions[index], err = describeNode(ctx, client, addresses[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	addressesByID := map[uint64]string{}
	for index, description := range descriptions {
		nodeID := description.Node.GetNodeId()
		if address, isDuplicate := addressesByID[nodeID]; isDuplicate {
			return nil, fmt.Errorf("addresses %s and %s are both node %v", address, addresses[index], ID(nodeID))
		}
		addressesByID[nodeID] = addresses[index]
	}
	return descriptions, nil
}

// chooseMembership returns the cluster of the nodes that have one, or else a new cluster.
func chooseMembership(descriptions []*wire.DescribeNodeResponse, layout Layout) (*wire.ClusterMembership, error) {
	var nodes []*wire.NodeRecord
	var existing *wire.DescribeNodeResponse
	for _, description := range descriptions {
		nodes = append(nodes, description.Node)
		if description.Membership == nil {
			continue
		}
		existing = cmp.Or(existing, description)
		if clusterID, expectedID := description.Membership.Manifest.GetClusterId(), existing.Membership.Manifest.GetClusterId(); clusterID != expectedID {
			return nil, fmt.Errorf("%w: %s is in cluster %v, and %s is in cluster %v",
				ErrForeignCluster, description.Node.Address, ID(clusterID), existing.Node.Address, ID(expectedID))
		}
	}
	slices.SortFunc(nodes, compareNodeIDs)
	if existing != nil {
		return &wire.ClusterMembership{Manifest: existing.Membership.Manifest, Peers: nodes}, nil
	}
	manifest, err := buildManifest(nodes, layout)
	return &wire.ClusterMembership{Manifest: manifest, Peers: nodes}, err
}

// buildManifest derives the cluster ID and the ranges from a hash of its
// arguments. Node IDs are random, so two clusters never get the same ID.
func buildManifest(nodes []*wire.NodeRecord, layout Layout) (*wire.ClusterManifest, error) {
	nodeCount := max(len(nodes), minLayoutNodeCount)
	metadataRangeCount := cmp.Or(layout.MetadataRangeCount, min(metadataRangesPerNode*nodeCount, placement.MaxInitialRangeCount))
	dataRangeCount := cmp.Or(layout.DataRangeCount, min(dataRangesPerNode*nodeCount, placement.MaxInitialRangeCount))
	if min(metadataRangeCount, dataRangeCount) < 1 || max(metadataRangeCount, dataRangeCount) > placement.MaxInitialRangeCount {
		return nil, fmt.Errorf("range counts are %d and %d, expected 1 to %d", metadataRangeCount, dataRangeCount, placement.MaxInitialRangeCount)
	}

	if layout.CodedRangeCount < 0 || layout.CodedRangeCount > placement.MaxInitialRangeCount {
		return nil, fmt.Errorf("coded range count is %d, expected 0 to %d", layout.CodedRangeCount, placement.MaxInitialRangeCount)
	}
	if err := layout.ErasureCode.Validate(); err != nil {
		return nil, err
	}

	manifest := &wire.ClusterManifest{Nodes: nodes, ErasureCode: string(cmp.Or(layout.ErasureCode, DefaultErasureCode)), CodedRangeCount: uint32(layout.CodedRangeCount)}
	seed, err := manifest.MarshalVT()
	if err != nil {
		return nil, fmt.Errorf("encode the manifest: %w", err)
	}
	seed = binary.AppendVarint(binary.AppendVarint(seed, int64(metadataRangeCount)), int64(dataRangeCount))
	random := rand.New(rand.NewChaCha8(sha256.Sum256(seed)))
	manifest.ClusterId = max(random.Uint64(), 1)
	manifest.Ranges = placement.BuildInitialRanges(nodes, metadataRangeCount, dataRangeCount, getCoding(manifest), random)
	return manifest, nil
}
