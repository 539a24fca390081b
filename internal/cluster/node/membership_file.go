package node

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// writeMembershipFile records the node's ID, cluster and peers outside the
// engine, so that a node whose engine is unreadable still finds its cluster.
func (i *instance) writeMembershipFile(membership *wire.ClusterMembership) error {
	path := i.config.FS.PathJoin(getStoreDirectory(i.config), membershipFileName)
	return writeMessageFile(i.config, path, &wire.DescribeNodeResponse{Node: i.self, Membership: membership, LogPosition: uint64(i.copyDetector.getDurableEnd())})
}

func readMembershipFile(config Config, storeDirectory string) (*wire.DescribeNodeResponse, error) {
	saved := &wire.DescribeNodeResponse{}
	if err := readMessageFile(config, config.FS.PathJoin(storeDirectory, membershipFileName), saved); err != nil {
		return nil, err
	}
	return saved, nil
}

// loadMembership returns the membership on the disk, or nil if the node has never been a member.
func (i *instance) loadMembership() *wire.ClusterMembership {
	saved, err := readMembershipFile(i.config, getStoreDirectory(i.config))
	manifest := i.identity.GetRecord().Manifest
	if manifest == nil {
		return saved.GetMembership() // If the file exists, the engine lost its content, or the first start was interrupted.
	}
	if err != nil {
		i.config.Logger.Warn("using the initial addresses of the peers", "error", err)
	}
	return &wire.ClusterMembership{Manifest: manifest, Peers: saved.GetMembership().GetPeers()}
}

// listKnownNodes returns the latest record of each node in membership, which may be nil.
func listKnownNodes(membership *wire.ClusterMembership) (nodes []*wire.NodeRecord) {
	isListed := map[uint64]bool{}
	for _, node := range slices.Concat(membership.GetPeers(), membership.GetManifest().GetNodes()) {
		if !isListed[node.NodeId] {
			isListed[node.NodeId], nodes = true, append(nodes, node)
		}
	}
	return nodes
}

// writeMessageFile replaces path with message, followed by its checksum.
func writeMessageFile(config Config, path string, message interface{ MarshalVT() ([]byte, error) }) error {
	content, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return engine.ReplaceFile(config.FS, path, binary.BigEndian.AppendUint32(content, wire.ComputeChecksum(content)))
}

func readMessageFile(config Config, path string, message interface{ UnmarshalVT([]byte) error }) error {
	content, err := engine.ReadFile(config.FS, path)
	if err != nil {
		return err
	}
	length := len(content) - crc32.Size
	if length <= 0 || binary.BigEndian.Uint32(content[length:]) != wire.ComputeChecksum(content[:length]) {
		return fmt.Errorf("%s has an incorrect checksum", path)
	}
	if err := message.UnmarshalVT(content[:length]); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}
