package treecopy

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// localUpdate has a source and a destination with one file each. That of the destination, at path, is older.
type localUpdate struct {
	source, destination Location
	path                string
}

func newLocalUpdate(t *testing.T) localUpdate {
	createTree := func(content string, unixSeconds int64) string {
		path := t.TempDir()
		require.NoError(t, os.WriteFile(path+"/file", []byte(content), 0o644))
		require.NoError(t, os.Chtimes(path+"/file", time.Time{}, time.Unix(unixSeconds, 9)))
		return path
	}
	destinationPath := createTree("older", 1)
	return localUpdate{openLocal(t, createTree("source", 2)), openLocal(t, destinationPath), destinationPath + "/file"}
}

// runUpdate returns the failures of all paths.
func runUpdate(t *testing.T, source, destination Location) (failures error) {
	options := Options{JobCount: 1, ShardCount: 1, KeepsNewer: true, ReportFailure: func(_ string, err error) { failures = errors.Join(failures, err) }}
	err := Copy(t.Context(), source, destination, options, &Progress{})
	return errors.Join(err, failures)
}

// runWithHooks calls one hook before each exchange.
func (u localUpdate) runWithHooks(t *testing.T, hooks ...func() error) error {
	u.destination.parent.(localDirectory).renameInDirectory = func(parent descriptor, oldName, newName string, flags uint) error {
		if flags == unix.RENAME_EXCHANGE && len(hooks) > 0 {
			if err := hooks[0](); err != nil {
				return err
			}
			hooks = hooks[1:]
		}
		return parent.renameChild(oldName, newName, flags)
	}
	return runUpdate(t, u.source, u.destination)
}

func (u localUpdate) newWriteHook(content string) func() error {
	return func() error { return os.WriteFile(u.path, []byte(content), 0o644) }
}

// listContents returns the contents of the temporary files, and then that of the file at path.
func (u localUpdate) listContents(t *testing.T) (contents []string) {
	paths, err := filepath.Glob(filepath.Dir(u.path) + "/*")
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		contents = append(contents, string(content))
	}
	return contents
}

func TestUpdateReplacesAnOlderLocalFile(t *testing.T) {
	u := newLocalUpdate(t)
	require.NoError(t, u.runWithHooks(t))
	assert.Equal(t, []string{"source"}, u.listContents(t))

	u = newLocalUpdate(t)
	require.NoError(t, u.runWithHooks(t, func() error { return os.Remove(u.path) }))
	assert.Equal(t, []string{"source"}, u.listContents(t))
}

// runWithoutRenameFlags emulates NFS. It calls hook before each rename.
func (u localUpdate) runWithoutRenameFlags(t *testing.T, hook func() error) error {
	u.destination.parent.(localDirectory).renameInDirectory = func(parent descriptor, oldName, newName string, flags uint) error {
		if assert.NoError(t, hook()); flags != 0 {
			return unix.EINVAL
		}
		return parent.renameChild(oldName, newName, flags)
	}
	return runUpdate(t, u.source, u.destination)
}

func TestUpdateWithoutRenameFlagsOnlyCreatesFiles(t *testing.T) {
	u, skipHook := newLocalUpdate(t), func() error { return nil }
	require.ErrorIs(t, u.runWithoutRenameFlags(t, skipHook), errUnverifiable)
	assert.Equal(t, []string{"older"}, u.listContents(t))

	require.NoError(t, os.Remove(u.path))
	require.NoError(t, u.runWithoutRenameFlags(t, skipHook))
	assert.Equal(t, []string{"source"}, u.listContents(t))

	require.NoError(t, os.Remove(u.path))
	require.NoError(t, u.runWithoutRenameFlags(t, u.newWriteHook("created")))
	assert.Equal(t, []string{"created"}, u.listContents(t))
}

func TestUpdateWithoutExchangeKeepsAnOlderLocalFile(t *testing.T) {
	u := newLocalUpdate(t)
	require.ErrorIs(t, u.runWithHooks(t, func() error { return unix.EINVAL }), errUnverifiable)
	assert.Equal(t, []string{"older"}, u.listContents(t))
}

func TestUpdateKeepsALocalFileThatChangesAfterItsCheck(t *testing.T) {
	u := newLocalUpdate(t)
	require.NoError(t, u.runWithHooks(t, u.newWriteHook("written")))
	assert.Equal(t, []string{"written"}, u.listContents(t))

	u = newLocalUpdate(t)
	require.NoError(t, u.runWithHooks(t, func() error { return errors.Join(os.Remove(u.path), u.newWriteHook("recreated")()) }))
	assert.Equal(t, []string{"recreated"}, u.listContents(t))

	u = newLocalUpdate(t)
	require.ErrorIs(t, u.runWithHooks(t, func() error { return errors.Join(os.Remove(u.path), os.Mkdir(u.path, 0o755)) }), unix.EISDIR)
	assert.DirExists(t, u.path)
}

func TestUpdateKeepsALocalFileThatIsOpenForWriting(t *testing.T) {
	u := newLocalUpdate(t)
	var writer *os.File
	require.ErrorIs(t, u.runWithHooks(t, func() (err error) {
		writer, err = os.OpenFile(u.path, os.O_WRONLY, 0)
		return err
	}), errOpenForWriting)
	require.ErrorIs(t, u.runWithHooks(t), errOpenForWriting)
	_, err := writer.WriteString("written")
	require.NoError(t, errors.Join(err, writer.Close()))
	assert.Equal(t, []string{"written"}, u.listContents(t))
}

func TestUpdateKeepsBothFilesIfTheCopyChangesBeforeTheReversal(t *testing.T) {
	u := newLocalUpdate(t)
	require.ErrorAs(t, u.runWithHooks(t, u.newWriteHook("first"), u.newWriteHook("second")), &displacedFileError{})
	assert.Equal(t, []string{"second", "first"}, u.listContents(t))
}

func TestRepeatedUpdateKeepsTheChangedFileThatAKilledOneDisplaced(t *testing.T) {
	u := newLocalUpdate(t)
	require.NoError(t, u.runWithHooks(t, u.newWriteHook("written"), func() error {
		runtime.Goexit()
		return nil
	}))
	require.ErrorAs(t, u.runWithHooks(t), &displacedFileError{})
	require.Equal(t, []string{"written", "source"}, u.listContents(t))

	temporaryPaths, err := filepath.Glob(filepath.Dir(u.path) + "/.*")
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(temporaryPaths[0], time.Time{}, time.Unix(2, 9)))
	require.NoError(t, u.runWithHooks(t))
	assert.Equal(t, []string{"source"}, u.listContents(t))
}
