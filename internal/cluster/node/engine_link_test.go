package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

func TestRetiredStoreKeepsItsLinkedEngineUntilItIsRemoved(t *testing.T) {
	config := Config{DataDirectory: t.TempDir(), EngineDirectory: t.TempDir()}.applyDefaults()
	countEngines := func() int {
		entries, err := os.ReadDir(config.EngineDirectory)
		require.NoError(t, err)
		return len(entries)
	}
	require.NoError(t, linkEngineDirectory(config))
	require.NoError(t, os.Rename(getStoreDirectory(config), getStaleDirectory(config, 1)))
	require.NoError(t, linkEngineDirectory(config))
	require.Equal(t, 2, countEngines())

	require.NoError(t, removeStore(config, getStaleDirectory(config, 1)))
	require.NoError(t, linkEngineDirectory(config))
	require.Equal(t, 1, countEngines())

	config.EngineDirectory = t.TempDir()
	require.ErrorContains(t, linkEngineDirectory(config), "is not in the engine directory")
}

// openAndCloseStore does to the directories of config what a start does.
func openAndCloseStore(config Config) error {
	i := &instance{config: config, copyDetector: newCopyDetector(config)}
	i.lifetime, i.fail = context.WithCancelCause(context.Background())
	return errors.Join(i.openStore(), i.close())
}

func selectOwnEngines(config Config) error {
	if _, err := prepareStoppedStore(config, false); err != nil {
		return err
	}
	db, err := openStoppedEngine(config)
	if err != nil {
		return err
	}
	return db.Close()
}

// createOriginalAndCopy returns a node with a current store and the retired store 1, and a copy of both its directories.
func createOriginalAndCopy(t *testing.T) (original, copied Config) {
	buildConfig := func(root string) Config {
		return Config{
			DataDirectory: filepath.Join(root, "data"), EngineDirectory: filepath.Join(root, "engines"),
			CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler),
		}.applyDefaults()
	}
	originalRoot, copyRoot := t.TempDir(), t.TempDir()
	original = buildConfig(originalRoot)
	require.NoError(t, openAndCloseStore(original))
	require.NoError(t, retireStore(original, 1))
	require.NoError(t, openAndCloseStore(original))
	// Birth times advance in ticks of the kernel, and a backup follows its original by at least one.
	for startTime := readNewBirthTime(t); !startTime.IsZero() && readNewBirthTime(t).Equal(startTime); {
	}
	require.NoError(t, exec.Command("cp", "-a", originalRoot+"/.", copyRoot).Run())
	return original, buildConfig(copyRoot)
}

func readNewBirthTime(t *testing.T) time.Time {
	fingerprint, err := readFingerprint(vfs.Default, t.TempDir())
	require.NoError(t, err)
	return parseBirthTime(fingerprint)
}

func requireEngineCount(t *testing.T, expected int, config Config) {
	t.Helper()
	entries, err := os.ReadDir(config.EngineDirectory)
	require.NoError(t, err)
	require.Len(t, entries, expected)
}

func TestCopyDeletesOnlyItsOwnRetiredEngine(t *testing.T) {
	original, copied := createOriginalAndCopy(t)
	require.NoError(t, selectOwnEngines(copied))
	require.NoError(t, removeStore(copied, getStaleDirectory(copied, 1)))
	requireEngineCount(t, 2, original)
	requireEngineCount(t, 1, copied)
	require.NoError(t, errors.Join(openAndCloseStore(copied), openAndCloseStore(original)))
}

func TestRetiredStoreLeavesAnEngineThatIsNotItsOwn(t *testing.T) {
	for name, selectConfig := range map[string]func(original, copied Config) Config{
		"in another engine directory": func(_, copied Config) Config { return copied },
		"of another data directory": func(original, copied Config) Config {
			copied.EngineDirectory = original.EngineDirectory
			return copied
		},
		"of the current store": func(original, _ Config) Config {
			linkPath := filepath.Join(getStaleDirectory(original, 1), engineDirectoryName)
			target, err := os.Readlink(buildEngineConfig(original).Directory)
			require.NoError(t, errors.Join(err, os.Remove(linkPath), os.Symlink(target, linkPath)))
			return original
		},
	} {
		t.Run(name, func(t *testing.T) {
			original, copied := createOriginalAndCopy(t)
			config := selectConfig(original, copied)
			require.NoError(t, removeStore(config, getStaleDirectory(config, 1)))
			require.NoDirExists(t, getStaleDirectory(config, 1))
			requireEngineCount(t, 2, original)
		})
	}
}

func TestCopyDoesNotOpenTheEngineOfItsOriginal(t *testing.T) {
	original, copied := createOriginalAndCopy(t)
	for engineDirectory, expected := range map[string]string{"": "pass --engine-directory", original.EngineDirectory: "belongs to the data directory " + original.DataDirectory} {
		copied.EngineDirectory = engineDirectory
		require.ErrorContains(t, openAndCloseStore(copied), expected)
		require.ErrorContains(t, selectOwnEngines(copied), expected)
	}
	require.NoError(t, os.Rename(original.DataDirectory, original.DataDirectory+".old"))
	copied.EngineDirectory = original.EngineDirectory
	require.NoError(t, openAndCloseStore(copied), "the copy is now a move")
	original.DataDirectory += ".old"
	require.ErrorContains(t, openAndCloseStore(original), "belongs to the data directory "+copied.DataDirectory)
}

func TestBackupOpensWithoutTheFormerPathOfItsEngine(t *testing.T) {
	original, copied := createOriginalAndCopy(t)
	require.NoError(t, os.RemoveAll(original.EngineDirectory))
	require.NoError(t, selectOwnEngines(copied))
	require.NoError(t, openAndCloseStore(copied))
}

// An engine has no owner until this version starts its node.
func TestCloneRefusesTheOwnerlessEngineOfItsOriginal(t *testing.T) {
	if readNewBirthTime(t).IsZero() {
		t.Skip("the filesystem has no birth times")
	}
	original, copied := createOriginalAndCopy(t)
	for _, config := range []Config{original, copied} {
		paths, err := filepath.Glob(filepath.Join(config.EngineDirectory, "*", engineOwnerFileName))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
	}
	mistaken := copied
	mistaken.EngineDirectory = original.EngineDirectory
	_, err := Restore(mistaken, RestoreOptions{IsClone: true})
	require.ErrorContains(t, err, "was not copied with")

	// On another machine, the copy of the engine has the path of the original.
	require.NoError(t, errors.Join(os.RemoveAll(original.EngineDirectory), os.Rename(copied.EngineDirectory, original.EngineDirectory)))
	_, err = Restore(mistaken, RestoreOptions{IsClone: true})
	require.ErrorContains(t, err, "the store belongs to no cluster")
}

func TestCommandsDoNotLinkTheOriginalToTheEngineOfItsCopy(t *testing.T) {
	original, copied := createOriginalAndCopy(t)
	mistaken, expectedTarget := original, readEngineLink(getStoreDirectory(original))
	mistaken.EngineDirectory = copied.EngineDirectory
	_, err := Restore(mistaken, RestoreOptions{IsClone: true})
	require.ErrorContains(t, err, "is no copy")

	running, err := engine.Open(buildEngineConfig(original))
	require.NoError(t, err)
	defer running.Close()
	_, err = Restore(mistaken, RestoreOptions{})
	require.ErrorIs(t, err, engine.ErrDirectoryInUse)
	_, err = Reset(mistaken)
	require.ErrorIs(t, err, engine.ErrDirectoryInUse)
	require.Equal(t, expectedTarget, readEngineLink(getStoreDirectory(original)))
}
