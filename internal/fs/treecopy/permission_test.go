package treecopy

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/acl"
)

func getEntry(t *testing.T, location Location, name string) *entry {
	found, err := location.parent.findEntry(t.Context(), name)
	require.NoError(t, err)
	return found
}

func TestFormerOwnerOfTheDestinationReadsNoFileOfAPrivateSource(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("chown needs root")
	}
	source, destinationPath := createSource(t, 1), t.TempDir()
	require.NoError(t, os.Chmod(destinationPath, 0o700))
	require.NoError(t, os.Chown(destinationPath, 1000, 1000))
	destination := openLocal(t, destinationPath)
	var userIDs []uint32
	source.parent = observedDirectory{source.parent, func(string) { userIDs = append(userIDs, getEntry(t, destination, ".").UserID) }}
	assertCopy(t, source, destination, false)
	assert.Equal(t, []uint32{0, 0, 0}, userIDs)
}

func TestUpdateRemovesOnlyTheReadersThatTheSourceLacks(t *testing.T) {
	for _, modes := range []struct{ source, existing, expected os.FileMode }{
		{0o700, 0o755, 0o700}, {0o755, 0o700, 0o700}, {0o750, 0o775, 0o770}, {0o755, 0o775, 0o775},
	} {
		sourcePath, destinationPath := t.TempDir(), t.TempDir()
		require.NoError(t, os.WriteFile(sourcePath+"/file", []byte("content"), 0o644))
		require.NoError(t, os.Chmod(sourcePath, modes.source))
		require.NoError(t, os.Chmod(destinationPath, modes.existing))
		source, destination := openLocal(t, sourcePath), openLocal(t, destinationPath)
		assertMode := func(string) {
			assert.Equal(t, modes.expected, os.FileMode(getEntry(t, destination, ".").Mode&0o7777), modes)
		}
		source.parent = observedDirectory{source.parent, assertMode}
		assertCopy(t, source, destination, true)
		assertMode("")
	}
}

func TestUpdateRefusesADirectoryWhoseOwnerTheSourceDoesNotAdmit(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("chown needs root")
	}
	destinationPath := t.TempDir()
	require.NoError(t, os.Chown(destinationPath, 1000, 1000))
	require.ErrorContains(t, runUpdate(t, createSource(t, 1), openLocal(t, destinationPath)), "belongs to user 1000")
	entries, err := os.ReadDir(destinationPath)
	require.NoError(t, err)
	assert.Empty(t, entries)
}

func TestUpdateAdmitsNoReaderWhomTheACLOfTheSourceDenies(t *testing.T) {
	sourcePath, destinationPath := t.TempDir(), t.TempDir()
	value := acl.Encode(acl.Entry{Tag: acl.TagOwner, Permissions: 7}, acl.Entry{Tag: acl.TagUser, ID: 1000},
		acl.Entry{Tag: acl.TagOwningGroup, Permissions: 5}, acl.Entry{Tag: acl.TagMask, Permissions: 5}, acl.Entry{Tag: acl.TagOther, Permissions: 5})
	if err := syscall.Setxattr(sourcePath, acl.AccessName, []byte(value), 0); err != nil {
		t.Skip("needs ACLs in the temporary directory: ", err)
	}
	require.NoError(t, os.Chmod(destinationPath, 0o755))
	destination := openLocal(t, destinationPath)
	assertCopy(t, openLocal(t, sourcePath), destination, true)
	assert.EqualValues(t, 0o700, getEntry(t, destination, ".").Mode&0o777)
}
