package fsck_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// TestRepairKeepsTheLatestNameOfADirectory stores what remains of a rename if only its new entry survives a recovery.
func TestRepairKeepsTheLatestNameOfADirectory(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		formerParent, formerName := f.outer, "inner"
		for _, next := range []struct {
			parent uint64
			name   string
		}{{f.outer, "later"}, {f.outer, "earlier"}, {fs.RootInode, "moved"}, {f.outer, "inner"}} {
			require.Empty(t, f.repairDamage(putEntry(next.parent, next.name, f.inner, syscall.S_IFDIR), addToStat(next.parent, schema.StatFieldEntryCount, 1)).Problems)
			results, err := f.kv.Get(t.Context(), formerParent, schema.EntryKey(formerName))
			require.NoError(t, err)
			require.Nil(t, results, "the name %q has remained instead of %q", formerName, next.name)
			require.EqualValues(t, next.parent, f.findRow(f.inner, schema.AccessKey()).Value.GetField(schema.AccessFieldParent))
			formerParent, formerName = next.parent, next.name
		}
	})
}
