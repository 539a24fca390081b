package fusedev

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

// T413
func TestNextGuardLogsTheRequestOfAKilledOneOnce(t *testing.T) {
	log, err := createHandoverLog()
	require.NoError(t, err)
	defer log.close()
	state, standby := log.state, &Standby{log: *log}
	const loggedLength = entryLength + int64(slotLength)
	for _, step := range []struct {
		killedAt                           string
		stagedEndOffset, expectedEndOffset int64
	}{
		{"the end of its read", 0, loggedLength},
		{"the append", 2 * loggedLength, 2 * loggedLength},
		{"the reply", 2 * loggedLength, 2 * loggedLength},
	} {
		*getHeader(state.staged[:]) = fuse.InHeader{Length: uint32(slotLength), Opcode: opcodeRead, Unique: 2}
		state.stagedEndOffset.Store(step.stagedEndOffset)
		for range 2 {
			standby.logStagedRequest()
			require.Equal(t, step.expectedEndOffset, state.endOffset.Load(), "killed at %s", step.killedAt)
		}
	}
}
