package client_test

import (
	"io"
	"os"
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotEntryInfoNeedsSearchPermission(t *testing.T) {
	owner, user, directory := setUpTest(t)
	ctx, catalog, name := t.Context(), openCatalog(t), path.Base(directory)
	user.SetUser(uint32(os.Geteuid()) + 1)
	require.NoError(t, owner.WriteFile(ctx, directory+"/file", nil, 0o644))
	require.NoError(t, owner.Chmod(ctx, directory, 0o744))
	_, err := catalog.Create(ctx, name)
	require.NoError(t, err)
	defer func() { require.NoError(t, catalog.Delete(ctx, name)) }()
	snapshot, err := user.OpenSnapshot(ctx, name)
	require.NoError(t, err)
	_, err = snapshot.Stat(ctx, directory+"/file")
	require.ErrorIs(t, err, syscall.EACCES)
	entries, err := snapshot.ReadDir(ctx, directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	_, err = entries[0].Info()
	require.ErrorIs(t, err, syscall.EACCES)
}

func TestSeekToCurrentOffsetContinuesListing(t *testing.T) {
	writer, reader, directory := setUpTest(t)
	for _, name := range []string{"/first", "/second"} {
		require.NoError(t, writer.WriteFile(t.Context(), directory+name, nil, 0o644))
	}
	file, err := reader.Open(t.Context(), directory)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	_, err = file.ReadDir(1)
	require.NoError(t, err)
	_, err = file.Seek(0, io.SeekCurrent)
	require.NoError(t, err)
	remainingEntries, err := file.ReadDir(-1)
	require.NoError(t, err)
	require.Len(t, remainingEntries, 1)
}
