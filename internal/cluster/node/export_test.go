package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/storage/engine"
)

// RemoveEpochs gives a stopped node the identity and the membership file of disk format 2.
func RemoveEpochs(t *testing.T, config Config) {
	config = config.applyDefaults()
	db, err := engine.Open(buildEngineConfig(config))
	require.NoError(t, err)
	identity, _, err := loadOrCreateIdentity(db)
	require.NoError(t, err)
	identity.Epoch, identity.Address = nil, ""
	require.NoError(t, saveIdentity(db, identity))
	require.NoError(t, db.Close())
	saved, err := readMembershipFile(config, getStoreDirectory(config))
	require.NoError(t, err)
	saved.Membership.History = nil
	require.NoError(t, (&instance{config: config, self: saved.Node}).writeMembershipFile(saved.Membership))
}
