package client_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/client"
)

func TestOnlyAnAdministratorChangesQuotas(t *testing.T) {
	worker, _, directory := setUpTest(t)
	ctx, limits := t.Context(), client.Quota{MaxByteCount: 1 << 30}
	administrator, err := client.Connect(ctx, client.Config{Addresses: administratorConfig.Addresses, CredentialPath: administratorConfig.CredentialPath})
	require.NoError(t, err)
	defer administrator.Close()
	require.NoError(t, worker.WriteFile(ctx, directory+"/file", []byte("abc"), 0o644))
	require.ErrorIs(t, worker.SetQuota(ctx, directory, limits), syscall.EPERM)
	require.NoError(t, administrator.SetQuota(ctx, directory, limits))

	usage, err := worker.GetUsage(ctx)
	require.NoError(t, err)
	require.Contains(t, usage.Projects, client.ProjectUsage{Path: directory, Quota: limits, ByteCount: 3, InodeCount: 2})
	require.True(t, slices.ContainsFunc(usage.Users, func(user client.UserUsage) bool { return user.ProjectPath == directory && user.ByteCount == 3 }))

	require.ErrorIs(t, worker.DeleteQuota(ctx, directory), syscall.EPERM)
	require.NoError(t, administrator.DeleteQuota(ctx, directory))
	require.ErrorIs(t, administrator.DeleteQuota(ctx, directory), syscall.ENODATA)
}
