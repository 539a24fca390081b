package node

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// identityKey holds a wire.NodeIdentity.
const identityKey = string(engine.TableNode) + "identity"

// loadOrCreateIdentity draws a node ID if the engine has none.
func loadOrCreateIdentity(engine *engine.Engine, fingerprint string) (*wire.NodeIdentity, error) {
	value, closer, err := engine.Get([]byte(identityKey))
	if errors.Is(err, pebble.ErrNotFound) {
		identity := &wire.NodeIdentity{NodeId: max(rand.Uint64(), 1), DirectoryFingerprint: fingerprint}
		return identity, saveIdentity(engine, identity)
	}
	identity := &wire.NodeIdentity{}
	if err == nil {
		err = errors.Join(identity.UnmarshalVT(value), closer.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("load the node's identity: %w", err)
	}
	return identity, nil
}

func saveIdentity(engine *engine.Engine, identity *wire.NodeIdentity) error {
	value, err := identity.MarshalVT()
	if err == nil {
		err = engine.Set([]byte(identityKey), value, pebble.Sync)
	}
	if err != nil {
		return fmt.Errorf("save the node's identity: %w", err)
	}
	return nil
}
