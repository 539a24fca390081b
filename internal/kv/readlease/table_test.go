package readlease

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
)

func TestNoGrantFromRecallUntilWriteEnds(t *testing.T) {
	const readerID, writerID = 1, 2
	synctest.Test(t, func(t *testing.T) {
		source := clock.NewSystem()
		table, key := NewTable(source), Key{Group: 1, Key: "key"}
		grantLease := func() bool { return table.Grant(readerID, key, source.ReadMonotonic()+4*regrantDelay) }
		require.True(t, grantLease())
		go func() { assert.NoError(t, table.BeginWrite(t.Context(), writerID, []Key{key})) }()
		time.Sleep(2 * regrantDelay)
		require.False(t, grantLease(), "the recall is in progress")
		time.Sleep(4 * regrantDelay)
		require.False(t, grantLease(), "the write has not applied")
		table.EndWrite([]Key{key})
		require.True(t, grantLease())
	})
}
