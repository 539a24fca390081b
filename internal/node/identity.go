package node

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nereidfs/nereid/internal/rpc"
	"github.com/nereidfs/nereid/internal/storage"
	"github.com/nereidfs/nereid/internal/wire"
)

// The names of this package's records in storage.TableNode.
const (
	// identityRecordName holds a wire.NodeIdentity.
	identityRecordName = "identity"
	// peersRecordName holds a wire.ClusterMembership with only its peers.
	peersRecordName = "peers"
)

func encodeRecordKey(name string) []byte {
	return append([]byte{byte(storage.TableNode)}, name...)
}

// loadRecord leaves record unchanged if the engine has none.
func loadRecord(engine *storage.Engine, name string, record rpc.Message) error {
	value, closer, err := engine.Get(encodeRecordKey(name))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err == nil {
		err = errors.Join(record.UnmarshalVT(value), closer.Close())
	}
	if err != nil {
		return fmt.Errorf("load the node's %s record: %w", name, err)
	}
	return nil
}

func saveRecord(engine *storage.Engine, name string, record interface{ MarshalVT() ([]byte, error) }) error {
	value, err := record.MarshalVT()
	if err == nil {
		err = engine.Set(encodeRecordKey(name), value, pebble.Sync)
	}
	if err != nil {
		return fmt.Errorf("save the node's %s record: %w", name, err)
	}
	return nil
}

func loadOrCreateIdentity(engine *storage.Engine, fingerprint string) (*wire.NodeIdentity, error) {
	identity := &wire.NodeIdentity{}
	if err := loadRecord(engine, identityRecordName, identity); err != nil || identity.NodeId != 0 {
		return identity, err
	}
	identity.NodeId, identity.DirectoryFingerprint = max(rand.Uint64(), 1), fingerprint
	return identity, saveRecord(engine, identityRecordName, identity)
}

func savePeers(engine *storage.Engine, peers []*wire.NodeRecord) error {
	return saveRecord(engine, peersRecordName, &wire.ClusterMembership{Peers: peers})
}

func loadMembership(engine *storage.Engine) (*wire.ClusterMembership, error) {
	identity, membership := &wire.NodeIdentity{}, &wire.ClusterMembership{}
	err := errors.Join(loadRecord(engine, identityRecordName, identity), loadRecord(engine, peersRecordName, membership))
	membership.Manifest = identity.Manifest
	return membership, err
}
