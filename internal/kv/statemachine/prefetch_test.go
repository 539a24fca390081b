package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

func TestPrefetchCachesKeysAndChangesNoResult(t *testing.T) {
	const commandCount, skippedIndex = 40, 30
	r := newTestRange(t)
	var commands [][]byte
	for index := range commandCount {
		update := &wire.Update{Changes: []*wire.FieldChange{{Kind: wire.FieldChange_ADD, Operand: 1 << index}}}
		operations := []*wire.Operation{{Group: group, Key: counterKey, Mutation: &wire.Operation_Update{Update: update}}}
		encoded, err := (&wire.Command{Group: group, Body: &wire.Command_Commit{Commit: &wire.CommitCommand{Operations: operations}}}).MarshalVT()
		require.NoError(t, err)
		commands = append(commands, encoded)
	}
	r.PrefetchCommands(r.descriptor, commands)
	reader := r.GetCache().NewReader(r.engine)
	require.Nil(t, reader.Get(group, counterKey))
	require.Zero(t, reader.GetKeyCount())

	batch := r.engine.NewIndexedBatch(0)
	for index, encoded := range commands {
		if index != skippedIndex {
			_, err := r.Apply(batch, r.descriptor, encoded)
			require.NoError(t, err)
		}
	}
	require.NoError(t, r.engine.Apply(batch, engine.NoSync))
	require.EqualValues(t, 1<<commandCount-1-1<<skippedIndex, r.readCounter(0))
	require.Nil(t, r.prefetched)
}
