package treecopy

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

func createTree(t *testing.T, script string) string {
	command := exec.Command("sh", "-ec", "umask 022; "+script)
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return command.Dir
}

func listClusterTree(t *testing.T, parent directory, prefix string, entriesByPath map[string]*entry) map[string]*entry {
	entries, err := parent.listEntries(t.Context())
	require.NoError(t, err)
	for name, child := range entries {
		if entriesByPath[prefix+name] = child; child.IsDirectory() {
			opened, err := parent.openDirectory(t.Context(), child)
			require.NoError(t, err)
			listClusterTree(t, opened, prefix+name+"/", entriesByPath)
		}
	}
	return entriesByPath
}

// steppedDirectory calls beforeStep before each change of a directory or an inode. An error replaces that change.
type steppedDirectory struct {
	writableDirectory
	beforeStep func() error
}

func (d steppedDirectory) runStep(step func() error) error {
	if err := d.beforeStep(); err != nil {
		return err
	}
	return step()
}

func (d steppedDirectory) openDirectory(ctx context.Context, child *entry) (directory, error) {
	opened, err := d.writableDirectory.openDirectory(ctx, child)
	return steppedDirectory{opened.(writableDirectory), d.beforeStep}, err
}

func (d steppedDirectory) openInode(ctx context.Context, child *entry) (inode, error) {
	opened, err := d.writableDirectory.openInode(ctx, child)
	return steppedInode{opened.(writableInode), d}, err
}

func (d steppedDirectory) makeDirectory(ctx context.Context, name string) error {
	return d.runStep(func() error { return d.writableDirectory.makeDirectory(ctx, name) })
}

func (d steppedDirectory) renameDirectory(ctx context.Context, oldName, newName string) error {
	return d.runStep(func() error { return d.writableDirectory.renameDirectory(ctx, oldName, newName) })
}

func (d steppedDirectory) createEntry(ctx context.Context, target targetName, expected metadata, writeContent func(writeFunction) error) (*entry, error) {
	if err := d.beforeStep(); err != nil {
		return nil, err
	}
	return d.writableDirectory.createEntry(ctx, target, expected, writeContent)
}

func (d steppedDirectory) createLink(ctx context.Context, target targetName, original *entry, originalPath string) error {
	return d.runStep(func() error { return d.writableDirectory.createLink(ctx, target, original, originalPath) })
}

type steppedInode struct {
	writableInode
	parent steppedDirectory
}

func (i steppedInode) setAttributes(ctx context.Context, changes fs.AttributeChanges) error {
	if changes.Mode != nil { // A mount needs a separate call for the mode.
		if err := i.parent.runStep(func() error { return i.writableInode.setAttributes(ctx, fs.AttributeChanges{Mode: changes.Mode}) }); err != nil {
			return err
		}
	}
	return i.parent.runStep(func() error { return i.writableInode.setAttributes(ctx, changes) })
}

// checkEachStep runs one update for each of its steps, before which it calls interrupt. The update
// ends if that returns an error, and is then repeated. The result must be a complete copy.
func checkEachStep(t *testing.T, interrupt func(source, destination Location) error) {
	cluster := startCluster(t)
	source, err := cluster.OpenDestination(t.Context(), "/source", true)
	require.NoError(t, err)
	assertCopy(t, openLocal(t, createTree(t, "mkdir -p a/inner b; echo data > b/file; ln b/file a/inner/link; ln b/file link; echo sealed > b/sealed; ln b/sealed a/sealed")), source, false)
	source, err = cluster.OpenSource(t.Context(), "/source")
	require.NoError(t, err)
	sourceDirectory := liveDirectory{cluster, source.resolved.Inode}
	require.NoError(t, cluster.newInode(listClusterTree(t, sourceDirectory, "", map[string]*entry{})["a/sealed"].Inode).setImmutable(t.Context()))
	expected := listClusterTree(t, sourceDirectory, "", map[string]*entry{"": source.resolved})
	for stepIndex, isInterrupted := 0, true; isInterrupted; stepIndex++ {
		parent, err := cluster.FileSystem.MakeDirectory(t.Context(), cluster.Credentials, fs.RootInode, fmt.Sprint(stepIndex), 0o755)
		require.NoError(t, err)
		destination := Location{parent: liveDirectory{cluster, parent.Inode}, name: "copy"}
		var mutex sync.Mutex
		var stepCount int
		var stepErr error
		stepped := Location{name: destination.name, parent: steppedDirectory{destination.parent.(writableDirectory), func() error {
			mutex.Lock()
			defer mutex.Unlock()
			if stepCount++; stepCount == stepIndex+1 {
				stepErr = interrupt(source, destination)
			}
			return stepErr
		}}}
		if err := runUpdate(t, source, stepped); stepErr != nil {
			assertCopy(t, source, destination, true)
		} else {
			require.NoError(t, err, "step %d", stepIndex)
		}
		isInterrupted = stepCount > stepIndex

		actual := listClusterTree(t, destination.parent, "", map[string]*entry{})
		require.Len(t, actual, len(expected), "step %d", stepIndex)
		for path, original := range expected {
			describe := func(e *entry) string {
				return fmt.Sprintf("%o %d %t %s", e.Mode, e.LinkCount, e.IsImmutable, e.AccessTime)
			}
			if path != "" {
				path = string(os.PathSeparator) + path
			}
			require.Equal(t, describe(original), describe(actual["copy"+path]), "step %d, path %q", stepIndex, path)
		}
		assert.True(t, isInterrupted || stepIndex > 10, "the copy has only %d steps", stepIndex)
	}
}

func TestUpdateCompletesACopyThatEndedAtAnyStep(t *testing.T) {
	checkEachStep(t, func(_, _ Location) error { return syscall.EROFS })
}

// linklessDirectory ends a copy at its first link.
type linklessDirectory struct{ writableDirectory }

func (d linklessDirectory) openDirectory(ctx context.Context, child *entry) (directory, error) {
	opened, err := d.writableDirectory.openDirectory(ctx, child)
	return linklessDirectory{opened.(writableDirectory)}, err
}

func (linklessDirectory) createLink(context.Context, targetName, *entry, string) error {
	return syscall.EROFS
}

func TestUpdatesThatOverlapAtAnyStepKeepHardLinks(t *testing.T) {
	checkEachStep(t, func(source, destination Location) error {
		assertCopy(t, source, destination, true)
		return nil
	})
	checkEachStep(t, func(source, destination Location) error {
		destination.parent = linklessDirectory{destination.parent.(writableDirectory)}
		_ = runUpdate(t, source, destination) // It fails unless every link exists.
		return nil
	})
}
