package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetiredStoreKeepsItsLinkedEngineUntilItIsRemoved(t *testing.T) {
	config := Config{DataDirectory: t.TempDir(), EngineDirectory: t.TempDir()}.applyDefaults()
	countEngines := func() int {
		entries, err := os.ReadDir(config.EngineDirectory)
		require.NoError(t, err)
		return len(entries)
	}
	require.NoError(t, linkEngineDirectory(config))
	require.NoError(t, os.Rename(getStoreDirectory(config), getStaleDirectory(config, 1)))
	require.NoError(t, linkEngineDirectory(config))
	require.Equal(t, 2, countEngines())

	require.NoError(t, removeStore(config, getStaleDirectory(config, 1)))
	require.NoError(t, linkEngineDirectory(config))
	require.Equal(t, 1, countEngines())

	config.EngineDirectory = t.TempDir()
	require.ErrorContains(t, linkEngineDirectory(config), "is not in the engine directory")
}
