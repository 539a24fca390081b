package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nereidfs/nereid/internal/storage/engine"
)

// linkEngineDirectory makes the engine of a new store a symbolic link to a new directory in config.EngineDirectory.
// An empty data disk therefore never pairs with the engine of its predecessor, and a retired store keeps its own.
func linkEngineDirectory(config Config) error {
	if config.EngineDirectory == "" {
		return nil
	}
	linkPath := buildEngineConfig(config).Directory
	if info, err := os.Lstat(linkPath); err == nil && info.IsDir() {
		return nil // The store is older than the setting, which applies to its successor.
	} else if !errors.Is(err, fs.ErrNotExist) {
		return checkEngineLink(config, linkPath)
	}
	parent, err := filepath.Abs(config.EngineDirectory)
	if err := errors.Join(err, engine.CreateDirectory(config.FS, parent), engine.CreateDirectory(config.FS, getStoreDirectory(config))); err != nil {
		return err
	}
	target, err := os.MkdirTemp(parent, engineDirectoryName+"-")
	if err != nil {
		return err
	}
	return errors.Join(engine.SyncDirectory(config.FS, parent), os.Symlink(target, linkPath), engine.SyncDirectory(config.FS, getStoreDirectory(config)))
}

func checkEngineLink(config Config, linkPath string) error {
	// The kernel resolves the link before it takes the parent, which filepath.Join would not.
	parent, err := os.Stat(linkPath + "/..")
	if err != nil {
		return fmt.Errorf("the engine that %s links to is missing: mount its device, or empty %s to join as a new node: %w", linkPath, config.DataDirectory, err)
	}
	if expected, err := os.Stat(config.EngineDirectory); err != nil || !os.SameFile(parent, expected) {
		return fmt.Errorf("the engine at %s is not in the engine directory %s: move it there, and leave a symbolic link to it", linkPath, config.EngineDirectory)
	}
	return nil
}

// findSeparateEngine returns the directory of a store's engine, or "" if the directory is on the store's device.
func findSeparateEngine(config Config, storeDirectory string) (string, error) {
	engineDirectory := config.FS.PathJoin(storeDirectory, engineDirectoryName)
	storeDevice, storeError := getDevice(config, storeDirectory)
	engineDevice, engineError := getDevice(config, engineDirectory)
	if err := errors.Join(storeError, engineError); err != nil || engineDevice == storeDevice {
		return "", err
	}
	return engineDirectory, nil
}

// removeStore deletes a closed store, and the engine that it links to.
func removeStore(config Config, storeDirectory string) error {
	if config.EngineDirectory != "" {
		if target, err := filepath.EvalSymlinks(filepath.Join(storeDirectory, engineDirectoryName)); err == nil {
			// A store whose link has no target could not be opened again.
			if err := errors.Join(config.FS.RemoveAll(filepath.Join(storeDirectory, engineDirectoryName)), config.FS.RemoveAll(target)); err != nil {
				return err
			}
		}
	}
	return config.FS.RemoveAll(storeDirectory)
}
