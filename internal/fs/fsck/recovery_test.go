package fsck_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/acl"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// requireRepairOfOneProblem commits damage, which is what a recovery of one range can leave.
func (f *fixture) requireRepairOfOneProblem(expectedKind fsck.Kind, damage *wire.Operation) {
	require.Empty(f.t, f.runCheck().Problems)
	_, err := f.kv.CommitIdempotent(f.t.Context(), damage)
	require.NoError(f.t, err)
	problems := f.runCheck().Problems
	require.Len(f.t, problems, 1)
	require.Equal(f.t, expectedKind, problems[0].Kind)
	require.NoError(f.t, fsck.Repair(f.t.Context(), f.kv, func(string) {}))
	require.Empty(f.t, f.runCheck().Problems)
}

func TestRepairConvertsTheDirectoryOfAQuotaAgain(t *testing.T) {
	runWithFixture(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		encoded, _ := (&wire.Quota{Project: f.outer, Path: []byte("/outer")}).MarshalVT()
		f.requireRepairOfOneProblem(fsck.KindWrongProject, kvclient.Put(wire.QuotaGroup, schema.QuotaKey(f.outer), &wire.Value{Data: encoded}))
		f.cluster.WaitUntil("the tree is in the project", func() bool {
			return uint64(f.findRow(f.inner, schema.AccessKey()).Value.GetField(schema.AccessFieldProject)) == f.outer
		})
	})
}

func TestRepairEnablesTheACLsThatInodesHave(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		list := acl.Encode(acl.Entry{Tag: acl.TagOwner, Permissions: 7}, acl.Entry{Tag: acl.TagOwningGroup}, acl.Entry{Tag: acl.TagOther})
		require.NoError(t, f.fileSystem.EnableACLs(t.Context(), fs.Credentials{}))
		require.NoError(t, f.fileSystem.SetXattr(t.Context(), fs.Credentials{}, f.outer, acl.DefaultName, []byte(list), 0))
		f.requireRepairOfOneProblem(fsck.KindLostSetting, kvclient.Delete(schema.CounterGroup, schema.ACLSettingKey()))
		require.NotNil(t, f.findRow(schema.CounterGroup, schema.ACLSettingKey()))
	})
}

func TestRepairReleasesOnlyTheLocksWithoutASession(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		file, _, err := f.fileSystem.OpenFile(t.Context(), fs.Credentials{}, f.small, syscall.O_RDWR)
		require.NoError(t, err)
		require.NoError(t, file.SetLock(t.Context(), fs.Lock{Type: fs.LockRead, IsFlock: true, Owner: 1}, false))
		held := f.findRow(f.small, schema.LockTableKey()).Value.Data
		table, err := locktable.Decode(held)
		require.NoError(t, err)
		abandoned := table[0]
		abandoned.Owner.SessionID++
		f.requireRepairOfOneProblem(fsck.KindAbandonedLock, kvclient.Put(f.small, schema.LockTableKey(), &wire.Value{Data: append(table, abandoned).Encode()}))
		require.Equal(t, held, f.findRow(f.small, schema.LockTableKey()).Value.Data)
	})
}
