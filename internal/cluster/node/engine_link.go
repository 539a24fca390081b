package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/storage/engine"
)

// engineOwnerFileName is in a linked engine, and has the path of the data directory that last opened it.
const engineOwnerFileName = "NEREID-OWNER"

// linkEngineDirectory makes the engine of a new store a symbolic link to a new directory in config.EngineDirectory.
// An empty data disk therefore never pairs with the engine of its predecessor, and a retired store keeps its own.
func linkEngineDirectory(config Config) error {
	linkPath := buildEngineConfig(config).Directory
	if config.EngineDirectory == "" || !isAbsent(linkPath) {
		// An engine that is no link may be older than the setting, which applies to its successor.
		_, err := resolveEngineLink(config, getStoreDirectory(config))
		return err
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

func isAbsent(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// readEngineLink returns "" unless the engine of storeDirectory is a symbolic link.
func readEngineLink(storeDirectory string) string {
	target, _ := os.Readlink(filepath.Join(storeDirectory, engineDirectoryName)) // The caller's next access reports any other error.
	return target
}

// resolveEngineLink returns the directory to which the engine of storeDirectory links, or "" if that is no link.
// It must precede each access through the link, because the copy of a data directory links to the engines of its original.
func resolveEngineLink(config Config, storeDirectory string) (target string, err error) {
	linkPath := filepath.Join(storeDirectory, engineDirectoryName)
	if target = readEngineLink(storeDirectory); target == "" {
		return "", nil
	}
	if config.EngineDirectory == "" {
		return "", fmt.Errorf("%s links to the engine %s, which may be that of its original: pass --engine-directory with the directory that holds its own engine", storeDirectory, target)
	}
	if target, err = filepath.EvalSymlinks(linkPath); err != nil {
		return "", fmt.Errorf("the engine that %s links to is missing: mount its device, or empty %s to join as a new node: %w", linkPath, config.DataDirectory, err)
	}
	if !isSameFile(filepath.Dir(target), config.EngineDirectory) {
		return "", fmt.Errorf("the engine at %s is not in the engine directory %s: move it there, and leave a symbolic link to it", linkPath, config.EngineDirectory)
	}
	return target, checkEngineOwner(config, target)
}

func isSameFile(path, otherPath string) bool {
	info, err := os.Stat(path)
	otherInfo, otherErr := os.Stat(otherPath)
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}

// checkEngineOwner refuses an engine that another data directory has opened last, and still links to.
// A data directory that was renamed or restored in place passes, and so does the copy of an engine.
func checkEngineOwner(config Config, target string) error {
	content, err := os.ReadFile(filepath.Join(target, engineOwnerFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	owner := config
	if owner.DataDirectory = string(content); isSameFile(owner.DataDirectory, config.DataDirectory) || len(listStoresOfEngine(owner, target)) == 0 {
		return nil
	}
	return fmt.Errorf("the engine %s belongs to the data directory %s: give %s a copy of it in another --engine-directory, or rename %s if that never runs again",
		target, owner.DataDirectory, config.DataDirectory, owner.DataDirectory)
}

// checkEngineIsCopy refuses, for a clone, an engine without an owner that has not been copied with its data directory.
// The name of a copied marker has the birth time of the original marker, which follows that of the original engine and precedes every backup.
func checkEngineIsCopy(config Config) error {
	target, err := resolveEngineLink(config, getStoreDirectory(config))
	if err != nil || target == "" || !isAbsent(filepath.Join(target, engineOwnerFileName)) {
		return err
	}
	originals, copies, err := newCopyDetector(config).internal.listNames()
	if err != nil || len(originals) > 0 {
		return err
	}
	fingerprint, err := readFingerprint(config.FS, target)
	engineTime := parseBirthTime(fingerprint)
	if !engineTime.IsZero() && slices.ContainsFunc(copies, func(name markerName) bool { return !parseBirthTime(name.fingerprint).Before(engineTime) }) {
		return fmt.Errorf("the engine %s was not copied with the data directory %s, so it is that of the original: give the clone a copy of it in another --engine-directory", target, config.DataDirectory)
	}
	return err
}

// parseBirthTime returns the zero time for a result of readFingerprint that has none.
func parseBirthTime(fingerprint string) time.Time {
	var inode uint64
	var seconds, nanoseconds int64
	if _, err := fmt.Sscanf(fingerprint, "%d-%d.%d", &inode, &seconds, &nanoseconds); err != nil {
		return time.Time{}
	}
	return time.Unix(seconds, nanoseconds)
}

// listStoreDirectories returns the paths of the current store and of the retired ones.
func listStoreDirectories(config Config) []string {
	directories := []string{getStoreDirectory(config)}
	nodeIDs, _ := listStaleNodeIDs(config) // The data directory of a former owner may be gone.
	for _, nodeID := range nodeIDs {
		directories = append(directories, getStaleDirectory(config, nodeID))
	}
	return directories
}

// listStoresOfEngine returns the stores in config.DataDirectory that link to the directory target.
func listStoresOfEngine(config Config, target string) []string {
	return slices.DeleteFunc(listStoreDirectories(config), func(directory string) bool {
		return !isSameFile(filepath.Join(directory, engineDirectoryName), target)
	})
}

// resolveStaleEngineLink also refuses the engine of another store, as after a backup was extracted over a later data directory.
func resolveStaleEngineLink(config Config, staleDirectory string) (string, error) {
	target, err := resolveEngineLink(config, staleDirectory)
	if err != nil || target == "" {
		return "", err
	}
	if stores := listStoresOfEngine(config, target); len(stores) > 1 {
		return "", fmt.Errorf("the stores %s link to the same engine %s", strings.Join(stores, " and "), target)
	}
	return target, nil
}

// recordEngineOwner requires the lock of the current engine. It only logs a failure, so that a full disk can start.
func recordEngineOwner(config Config) {
	if readEngineLink(getStoreDirectory(config)) == "" {
		return
	}
	path := filepath.Join(getStoreDirectory(config), engineDirectoryName, engineOwnerFileName)
	owner, err := filepath.Abs(config.DataDirectory)
	if recorded, _ := os.ReadFile(path); err == nil && string(recorded) != owner {
		err = engine.ReplaceFile(config.FS, path, []byte(owner))
	}
	if err != nil {
		config.Logger.Error("the owner of the engine cannot be recorded", "path", path, "error", err)
	}
}

// checkRelinking refuses to take a data directory away from its own engine while that runs, or for a clone. It precedes selectEngine.
func checkRelinking(config Config, isClone bool) error {
	target, _ := filepath.EvalSymlinks(buildEngineConfig(config).Directory) // An absent engine has no owner.
	owner, _ := os.ReadFile(filepath.Join(buildEngineConfig(config).Directory, engineOwnerFileName))
	if config.EngineDirectory == "" || readEngineLink(getStoreDirectory(config)) == "" ||
		!isSameFile(string(owner), config.DataDirectory) || isSameFile(filepath.Dir(target), config.EngineDirectory) {
		return nil
	}
	if isClone {
		return fmt.Errorf("the data directory %s is no copy, because the engine %s belongs to it: pass --data-directory with its copy", config.DataDirectory, target)
	}
	return engine.CheckStopped(config.FS, buildEngineConfig(config).Directory)
}

// selectEngine links the engine of storeDirectory to its copy in config.EngineDirectory, unless it links into that directory already.
func selectEngine(config Config, storeDirectory string) error {
	_, err := resolveEngineLink(config, storeDirectory)
	if err == nil || config.EngineDirectory == "" {
		return err
	}
	ownTarget, err := filepath.Abs(filepath.Join(config.EngineDirectory, filepath.Base(readEngineLink(storeDirectory))))
	if err == nil {
		_, err = os.Stat(ownTarget)
	}
	if err != nil {
		return fmt.Errorf("the engine of %s is not in the engine directory %s: put its backup there: %w", storeDirectory, config.EngineDirectory, err)
	}
	if err := checkEngineOwner(config, ownTarget); err != nil {
		return err
	}
	linkPath := filepath.Join(storeDirectory, engineDirectoryName)
	temporaryPath := linkPath + ".tmp"
	if err := errors.Join(os.RemoveAll(temporaryPath), os.Symlink(ownTarget, temporaryPath)); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(temporaryPath, linkPath), engine.SyncDirectory(config.FS, storeDirectory)); err != nil {
		return err
	}
	_, err = resolveEngineLink(config, storeDirectory) // The entry of the engine directory can itself be a link.
	return err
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

// removeStore deletes a retired store, and the engine that it links to if that is its own.
func removeStore(config Config, staleDirectory string) error {
	if target, err := resolveStaleEngineLink(config, staleDirectory); err != nil {
		config.Logger.Warn("leaving the engine of a deleted store, because it may belong to another", "cause", err)
	} else if target != "" {
		// A store whose link has no target could not be opened again.
		if err := errors.Join(config.FS.RemoveAll(filepath.Join(staleDirectory, engineDirectoryName)), config.FS.RemoveAll(target)); err != nil {
			return err
		}
	}
	return config.FS.RemoveAll(staleDirectory)
}
