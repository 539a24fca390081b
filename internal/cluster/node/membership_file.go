package node

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// writeMembershipFile records the node's ID, cluster and peers outside the
// engine, so that a node whose engine is unreadable still finds its cluster.
// The file is a wire.DescribeNodeResponse followed by its checksum.
func (i *instance) writeMembershipFile(membership *wire.ClusterMembership) error {
	content, err := (&wire.DescribeNodeResponse{Node: i.self, Membership: membership}).MarshalVT()
	if err != nil {
		return err
	}
	path := i.config.FS.PathJoin(getStoreDirectory(i.config), membershipFileName)
	return engine.ReplaceFile(i.config.FS, path, binary.BigEndian.AppendUint32(content, wire.ComputeChecksum(content)))
}

func readMembershipFile(config Config, storeDirectory string) (*wire.DescribeNodeResponse, error) {
	path := config.FS.PathJoin(storeDirectory, membershipFileName)
	content, err := engine.ReadFile(config.FS, path)
	if err != nil {
		return nil, err
	}
	length := len(content) - crc32.Size
	if length <= 0 || binary.BigEndian.Uint32(content[length:]) != wire.ComputeChecksum(content[:length]) {
		return nil, fmt.Errorf("%s has an incorrect checksum", path)
	}
	saved := &wire.DescribeNodeResponse{}
	if err := saved.UnmarshalVT(content[:length]); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return saved, nil
}
