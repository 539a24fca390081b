package treecopy

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

// runCopy returns the failures of all paths.
func runCopy(t *testing.T, source, destination Location) (failures error) {
	var mutex sync.Mutex
	options := Options{JobCount: 1, ShardCount: 1, ReportFailure: func(_ string, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		failures = errors.Join(failures, err)
	}}
	err := Copy(t.Context(), source, destination, options, &Progress{})
	return errors.Join(err, failures)
}

// renumberedDirectory lists all its entries with one inode number, as if each had reused that of the previous one.
type renumberedDirectory struct {
	directory
	hasBirthTimes bool
}

func (d renumberedDirectory) openDirectory(ctx context.Context, child *entry) (directory, error) {
	opened, err := d.directory.openDirectory(ctx, child)
	return renumberedDirectory{opened, d.hasBirthTimes}, err
}

func (d renumberedDirectory) listEntries(ctx context.Context) (map[string]*entry, error) {
	entries, err := d.directory.listEntries(ctx)
	for _, listed := range entries {
		if listed.Inode, listed.LinkCount, listed.BirthTime = 1, 2, (time.Time{}); d.hasBirthTimes {
			listed.BirthTime = time.Unix(listed.Size, 0)
		}
	}
	return entries, err
}

func (d renumberedDirectory) openInode(ctx context.Context, child *entry) (inode, error) {
	actual, _ := d.findEntry(ctx, child.name)
	return d.directory.openInode(ctx, actual)
}

func (d renumberedDirectory) openFile(ctx context.Context, child *entry) (file, error) {
	actual, _ := d.findEntry(ctx, child.name)
	return d.directory.openFile(ctx, actual)
}

func TestReusedInodeNumberMakesNoLink(t *testing.T) {
	for _, hasBirthTimes := range []bool{true, false} {
		sourcePath, destinationPath := t.TempDir(), t.TempDir()
		for _, name := range []string{"first", "second"} {
			require.NoError(t, os.WriteFile(sourcePath+"/"+name, []byte(name), 0o644))
		}
		source := openLocal(t, sourcePath)
		source.parent = renumberedDirectory{source.parent, hasBirthTimes}
		if err := runCopy(t, source, openLocal(t, destinationPath)); hasBirthTimes {
			assert.NoError(t, err)
		} else {
			assert.ErrorIs(t, err, errSourceChanged)
		}
		paths, err := filepath.Glob(destinationPath + "/*")
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			assert.Equal(t, filepath.Base(path), string(content))
		}
	}
}

// foldingDirectory stores each name in lower case, and so emulates a case-insensitive filesystem.
type foldingDirectory struct{ writableDirectory }

func (d foldingDirectory) openDirectory(ctx context.Context, child *entry) (directory, error) {
	opened, err := d.writableDirectory.openDirectory(ctx, child)
	return foldingDirectory{opened.(writableDirectory)}, err
}

func (d foldingDirectory) findEntry(ctx context.Context, name string) (*entry, error) {
	return d.writableDirectory.findEntry(ctx, strings.ToLower(name))
}

func (d foldingDirectory) makeDirectory(ctx context.Context, name string) error {
	return d.writableDirectory.makeDirectory(ctx, strings.ToLower(name))
}

func (d foldingDirectory) createEntry(ctx context.Context, target targetName, expected metadata, writeContent func(writeFunction) error) (*entry, error) {
	target.name = strings.ToLower(target.name)
	return d.writableDirectory.createEntry(ctx, target, expected, writeContent)
}

func TestCollidingNamesFail(t *testing.T) {
	sourcePath, destinationPath := t.TempDir(), t.TempDir()
	destination := openLocal(t, destinationPath)
	destination.parent = foldingDirectory{destination.parent.(writableDirectory)}
	createEntries := func(fileName, directoryName string) {
		require.NoError(t, os.Mkdir(sourcePath+"/"+directoryName, 0o755))
		for _, name := range []string{fileName, directoryName + "/file"} {
			require.NoError(t, os.WriteFile(sourcePath+"/"+name, []byte(fileName), 0o644))
			require.NoError(t, os.Chtimes(sourcePath+"/"+name, time.Time{}, time.Unix(int64(fileName[0]), 0)))
		}
	}
	createEntries("readme", "data")
	require.NoError(t, runCopy(t, openLocal(t, sourcePath), destination))
	createEntries("README", "DATA")
	err := runCopy(t, openLocal(t, sourcePath), destination)
	require.ErrorContains(t, err, "case-insensitive")
	assert.ErrorContains(t, err, "2 of its paths failed")
	for _, name := range []string{"/readme", "/data/file"} {
		content, err := os.ReadFile(destinationPath + name)
		require.NoError(t, err)
		assert.Equal(t, "readme", string(content))
	}
}

// readingDirectory calls beforeRead for each read of a file, and fails the read with its error.
type readingDirectory struct {
	directory
	beforeRead func() error
}

func (d readingDirectory) openDirectory(ctx context.Context, child *entry) (directory, error) {
	opened, err := d.directory.openDirectory(ctx, child)
	return readingDirectory{opened, d.beforeRead}, err
}

func (d readingDirectory) openFile(ctx context.Context, child *entry) (file, error) {
	opened, err := d.directory.openFile(ctx, child)
	return readingFile{opened, d.beforeRead}, err
}

type readingFile struct {
	file
	beforeRead func() error
}

func (f readingFile) ReadAt(ctx context.Context, destination []byte, offset int64) (int, error) {
	if err := f.beforeRead(); err != nil {
		return 0, err
	}
	return f.file.ReadAt(ctx, destination, offset)
}

func TestConcurrentCopyIntoOneDirectory(t *testing.T) {
	for size, expectedReadCount := range map[int]int{1: 2, 1 << 20: 1} {
		sourcePath, destinationPath := t.TempDir(), t.TempDir()
		require.NoError(t, os.WriteFile(sourcePath+"/file", make([]byte, size), 0o644))
		source, readCount := openLocal(t, sourcePath), 0
		source.parent = readingDirectory{source.parent, func() error {
			if readCount++; readCount > 1 {
				return nil
			}
			return runCopy(t, openLocal(t, t.TempDir()), openLocal(t, destinationPath))
		}}
		require.NoError(t, runCopy(t, source, openLocal(t, destinationPath)))
		assert.FileExists(t, destinationPath+"/file")
		assert.Equal(t, expectedReadCount, readCount, "size %d", size)
	}
}

func TestUpdateKeepsAChangeDuringItsTransaction(t *testing.T) {
	cluster, ctx := startCluster(t), t.Context()
	for index, change := range []func(inode uint64, name string) error{
		func(inode uint64, _ string) error {
			_, err := cluster.FileSystem.SetAttributes(ctx, cluster.Credentials, inode, fs.AttributeChanges{ModifyTime: new(time.Unix(2, 0))})
			return err
		},
		func(inode uint64, name string) error {
			_, err := cluster.FileSystem.Link(ctx, cluster.Credentials, inode, fs.RootInode, name+"-link")
			return err
		},
	} {
		name, sourcePath := fmt.Sprint("file", index), t.TempDir()+"/file"
		require.NoError(t, os.WriteFile(sourcePath, []byte("source"), 0o644))
		require.NoError(t, os.Chtimes(sourcePath, time.Time{}, time.Unix(2, 0)))
		older, err := cluster.FileSystem.ImportEntry(ctx, cluster.Credentials, fs.RootInode, name,
			fs.Import{Attributes: &fs.Attributes{Mode: syscall.S_IFREG | 0o644, ModifyTime: time.Unix(1, 0)}}, fs.Replacement{})
		require.NoError(t, err)
		destination, err := cluster.OpenDestination(ctx, "/"+name, true)
		require.NoError(t, err)
		source := openLocal(t, sourcePath)
		source.parent = readingDirectory{source.parent, sync.OnceValue(func() error { return change(older.Inode, name) })}
		assert.Equal(t, index == 1, runUpdate(t, source, destination) != nil)
		actual := getEntry(t, destination, name)
		assert.Equal(t, older.Inode, actual.Inode)
		assert.Zero(t, actual.Size)
	}
}

func TestConcurrentUpdatesReportASplitLink(t *testing.T) {
	sourcePath, destinationPath := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(sourcePath+"/first", []byte("content"), 0o644))
	require.NoError(t, os.Link(sourcePath+"/first", sourcePath+"/second"))
	source := openLocal(t, sourcePath)
	source.parent = observedDirectory{source.parent, func(name string) {
		otherName := map[string]string{"first": "/second", "second": "/first"}[name]
		assertCopy(t, openLocal(t, sourcePath+otherName), openLocal(t, destinationPath+otherName), true)
	}}
	assert.ErrorContains(t, runUpdate(t, source, openLocal(t, destinationPath)), "as a separate file")
}

func TestUnreadableBytesInAMountFailOnlyTheirPath(t *testing.T) {
	c := &copier{isSourceInMount: true}
	_, err := markedSourceFile{readingFile{beforeRead: func() error { return syscall.EIO }}}.ReadAt(t.Context(), nil, 0)
	assert.False(t, c.endsCopy(err))
	assert.True(t, c.endsCopy(markSourceError(syscall.EIO)))
}
