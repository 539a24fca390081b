package engine

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The owner of the attachments does not run in a start that fails, so it releases none.
func TestFailedStartsKeepTheLogBounded(t *testing.T) {
	for name, writes := range map[string]bool{"with a write": true, "without a write": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := vfs.NewCrashableMem()
				attachments := map[uint64]Attachment{}
				for index := range uint64(60) {
					engine := openEngine(t, newTestConfig(disk))
					for attachedIndex, attachment := range attachments {
						data, err := engine.ReadAttachment(attachment)
						require.NoError(t, err)
						require.Equal(t, generateValue(0, attachedIndex), data)
					}
					if index%30 == 0 {
						attachment, err := engine.Attach(generateValue(0, index))
						require.NoError(t, err)
						attachments[index] = attachment
					}
					if writes || index%30 == 0 {
						require.NoError(t, engine.Set(EncodeKey(TableNode, index, nil), []byte("value"), Sync))
					}
					require.NoError(t, engine.Close())
				}
				names, err := disk.List(testDirectory)
				require.NoError(t, err)
				require.LessOrEqual(t, len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") })), 8)
			})
		})
	}
}
