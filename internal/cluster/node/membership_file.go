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
func (i *instance) writeMembershipFile(membership *wire.ClusterMembership) error {
	path := i.config.FS.PathJoin(getStoreDirectory(i.config), membershipFileName)
	return writeMessageFile(i.config, path, &wire.DescribeNodeResponse{Node: i.self, Membership: membership})
}

func readMembershipFile(config Config, storeDirectory string) (*wire.DescribeNodeResponse, error) {
	saved := &wire.DescribeNodeResponse{}
	if err := readMessageFile(config, config.FS.PathJoin(storeDirectory, membershipFileName), saved); err != nil {
		return nil, err
	}
	return saved, nil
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
