package node

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// identityKey holds a wire.NodeIdentity.
const identityKey = string(engine.TableNode) + "identity"

// loadOrCreateIdentity draws a node ID if the engine has none, and then sets isNew.
func loadOrCreateIdentity(db *engine.Engine) (_ *wire.NodeIdentity, isNew bool, _ error) {
	value, closer, err := db.Get([]byte(identityKey))
	if errors.Is(err, engine.ErrNotFound) {
		identity := &wire.NodeIdentity{NodeId: max(rand.Uint64(), 1)}
		return identity, true, saveIdentity(db, identity)
	}
	identity := &wire.NodeIdentity{}
	if err == nil {
		err = errors.Join(identity.UnmarshalVT(value), closer.Close())
	}
	if err != nil {
		return nil, false, fmt.Errorf("load the node's identity: %w", err)
	}
	return identity, false, nil
}

func saveIdentity(db *engine.Engine, identity *wire.NodeIdentity) error {
	value, err := identity.MarshalVT()
	if err == nil {
		err = db.Set([]byte(identityKey), value, engine.Sync)
	}
	if err != nil {
		return fmt.Errorf("save the node's identity: %w", err)
	}
	return nil
}
