package acceptance

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// entryState is what an undelete must not change. description has no link count, and no time of a directory.
type entryState struct {
	inode       uint64
	mode        uint32
	description string
}

func (s entryState) getType() uint32 { return s.mode & unix.S_IFMT }

func describeEntries(t *testing.T, root string) map[string]entryState {
	states := map[string]entryState{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		var status unix.Stat_t
		require.NoError(t, unix.Lstat(path, &status))
		description := fmt.Sprintf("owner %d:%d, xattrs %q", status.Uid, status.Gid, listXattrValues(t, path))
		if !entry.IsDir() {
			target, _ := os.Readlink(path) // It is empty for another type.
			description += fmt.Sprintf(", times %v %v, target %q", status.Atim, status.Mtim, target)
		}
		if entry.Type().IsRegular() {
			description += fmt.Sprintf(", content %q", readFile(t, path))
		}
		states[filepath.Join(".", strings.TrimPrefix(path, root))] = entryState{status.Ino, status.Mode, description}
		return nil
	}))
	return states
}

// treeChanger changes a tree at random. Its modification times are unrelated to the order of the changes.
type treeChanger struct {
	t      *testing.T
	root   string
	random *rand.Rand
	// directories and files hold paths that existed at some time.
	directories, files []string
}

func (c *treeChanger) choosePath(paths []string) string { return paths[c.random.IntN(len(paths))] }

// createEntry ignores the errors of paths that have gone, as changeEntry does.
func (c *treeChanger) createEntry(path string) {
	switch kind := c.random.IntN(10); {
	case kind < 2:
		_ = os.Mkdir(path, 0o755)
		c.directories = append(c.directories, path)
	case kind < 3:
		_ = os.Symlink(fmt.Sprint("absent/", c.random.Int()), path)
		c.files = append(c.files, path)
	case kind < 7 && len(c.files) > 0:
		_ = os.Link(c.choosePath(c.files), path)
		c.files = append(c.files, path)
		return
	default:
		_ = os.WriteFile(path, fmt.Append(nil, c.random.Int32()), 0o644)
		c.files = append(c.files, path)
	}
	c.changeMetadata(path)
}

func (c *treeChanger) changeMetadata(path string) {
	if _, err := os.Lstat(path); err == nil {
		randomizeMetadata(c.t, path, c.random)
	}
}

func (c *treeChanger) chooseNewPath() string {
	return fmt.Sprint(c.choosePath(c.directories), "/", c.random.IntN(1000))
}

func (c *treeChanger) changeEntry() {
	path := c.choosePath(c.files)
	if c.random.IntN(6) == 0 {
		path = c.choosePath(c.directories)
	}
	switch kind := c.random.IntN(10); {
	case kind < 1 || path == c.root:
		c.changeMetadata(path)
	case kind < 4:
		_ = os.RemoveAll(path)
	case kind < 6:
		info, err := os.Lstat(path)
		if _ = os.RemoveAll(path); err == nil && info.IsDir() && kind == 4 {
			_ = os.Mkdir(path, 0o755)
		} else {
			c.createEntry(path)
		}
	case kind < 7:
		_ = os.Rename(path, c.chooseNewPath())
	case kind < 8:
		c.createEntry(c.chooseNewPath())
	default:
		_ = os.WriteFile(path, fmt.Append(nil, c.random.Int32()), 0o644)
		c.changeMetadata(path)
	}
}

// readUndeleteArguments returns the arguments of the manual's command, with directory in place of nereid:/projects.
func readUndeleteArguments(t *testing.T, sourceDirectory, destinationDirectory string) []string {
	arguments := strings.Fields(regexp.MustCompile(`(?m)^nereid (cp -r --update .*)$`).FindStringSubmatch(string(readFile(t, "../../../docs/snapshots.md")))[1])
	for index, directory := range []string{sourceDirectory, destinationDirectory} {
		arguments[3+index] = strings.Replace(arguments[3+index], "nereid:/projects", directory, 1)
	}
	return arguments
}

func TestUndeleteOnlyCreatesMissingNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	const seedCount = 8
	var changers []*treeChanger
	for seed := range uint64(seedCount) {
		root := c.getMountPath(0, fmt.Sprint(seed, "/results"))
		require.NoError(t, os.MkdirAll(root, 0o755))
		changer := &treeChanger{t: t, root: root, random: rand.New(rand.NewPCG(seed, 0)), directories: []string{root}}
		for range 40 {
			changer.createEntry(changer.chooseNewPath())
		}
		changers = append(changers, changer)
	}
	c.runClient("snapshot", "create", "before-cleanup")
	for seed, changer := range changers {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			changer.t = t
			forms := []string{fmt.Sprint("nereid:/", seed), filepath.Dir(changer.root)}
			original := describeEntries(t, changer.root)
			for range 15 {
				changer.changeEntry()
			}
			before := describeEntries(t, changer.root)
			command := c.newClientCommand(nil, readUndeleteArguments(t, forms[seed%2], forms[seed/2%2])...)
			output, _ := command.CombinedOutput() // checkUndelete gets the exit status.
			after := describeEntries(t, changer.root)
			checkUndelete(t, original, before, after, string(output), command.ProcessState.ExitCode())

			_ = c.newClientCommand(nil, command.Args[1:]...).Run() // It reports the same conflicts.
			assert.Equal(t, after, describeEntries(t, changer.root))
		})
	}
	c.runClient("fsck")
}

func checkUndelete(t *testing.T, original, before, after map[string]entryState, output string, exitStatus int) {
	for path, state := range before {
		require.Equal(t, state, after[path], "%q has changed", path)
	}
	// hasAncestor includes path itself.
	hasAncestor := func(path string, isSelected func(original, before entryState) bool) bool {
		for ; path != "."; path = filepath.Dir(path) {
			if state, exists := before[path]; exists && isSelected(original[path], state) {
				return true
			}
		}
		return false
	}
	isConflict := func(original, before entryState) bool { return original.getType() != before.getType() }
	isRecreated := func(original, before entryState) bool { return original.inode != before.inode }
	// linkedInodes maps an original inode to the one that its names must have. Those below a recreated directory can be more private.
	linkedInodes, conflictCount := map[uint64]uint64{}, 0
	for path, state := range original {
		if before[path].inode == state.inode && !hasAncestor(path, isRecreated) {
			linkedInodes[state.inode] = state.inode
		}
	}
	for _, path := range slices.Sorted(maps.Keys(original)) {
		expected, actual := original[path], after[path]
		if _, existed := before[path]; existed || hasAncestor(path, isConflict) {
			if existed && isConflict(expected, actual) {
				conflictCount++
				assert.Contains(t, output, "/results/"+path+`": the destination exists`)
			}
			continue
		}
		require.Contains(t, after, path, output)
		if actual.inode != expected.inode {
			assert.Equal(t, expected.description, actual.description, path)
			assert.Equal(t, expected.mode&^0o77, actual.mode&^0o77, path)
			assert.Zero(t, actual.mode&^expected.mode, path)
		}
		if !hasAncestor(path, isRecreated) {
			if linkedInodes[expected.inode] == 0 {
				linkedInodes[expected.inode] = actual.inode
			}
			assert.Equal(t, linkedInodes[expected.inode], actual.inode, "inode of %q", path)
			assert.True(t, actual.inode == expected.inode || actual.mode == expected.mode || hasRestrictedName(original, after, path), "mode of %q", path)
		}
	}
	for path := range after {
		assert.True(t, before[path].inode != 0 || original[path].inode != 0, "%q is unexpected", path)
	}
	assert.Equal(t, min(conflictCount, 1), exitStatus, output)
	assert.Contains(t, output, fmt.Sprintf(" %d failed", conflictCount))
}

// hasRestrictedName reports whether the file at path shares its inode with a name in a directory that was recreated.
func hasRestrictedName(original, after map[string]entryState, path string) bool {
	for otherPath, state := range after {
		parent := filepath.Dir(otherPath)
		if state.inode == after[path].inode && after[parent].mode != original[parent].mode {
			return true
		}
	}
	return false
}

// checkUndeleteIntoRecreatedDirectory restores into directories that are not those of the snapshot.
func checkUndeleteIntoRecreatedDirectory(t *testing.T, c *cluster, _, argument, mountedPath string) {
	runInDirectory(t, mountedPath, `umask 022; mkdir -m 750 results; mkdir results/inner results/removed; cd results
		echo old | tee rewritten member stranger inner/file removed/file; chgrp 7 stranger`)
	c.runClient("snapshot", "create", "recreated")
	defer c.runClient("snapshot", "delete", "recreated")
	runInDirectory(t, mountedPath, "umask 022; rm -r results; mkdir -p results/inner; echo new > results/rewritten; touch -d @1 results/rewritten")
	c.runClient("cp", "-r", "--update", argument+"/.snapshots/recreated/results", argument+"/results")
	c.runClient("cp", "-r", "--update", argument+"/.snapshots/recreated/results/rewritten", argument+"/results/")
	assertContent(t, []byte("new\n"), mountedPath+"/results/rewritten")
	assert.Equal(t, "755,755,640,600,640,750,644,", runInDirectory(t, mountedPath+"/results", "stat --printf '%a,' . inner member stranger inner/file removed removed/file"))

	// The rule does not depend on the path.
	runInDirectory(t, mountedPath+"/mirror", "echo new > rewritten; touch -d @1 rewritten")
	c.runClient("cp", "-r", "--update", argument+"/.snapshots/recreated/results", argument+"/mirror")
	assertContent(t, []byte("new\n"), mountedPath+"/mirror/rewritten")
	assertContent(t, []byte("old\n"), mountedPath+"/mirror/member")
	c.runClient("cp", "-r", argument+"/.snapshots/recreated/results", argument+"/mirror")
	assertContent(t, []byte("old\n"), mountedPath+"/mirror/rewritten")
}

// checkUndeleteThroughAnotherPath names a recreated directory through a symbolic link and a bind mount.
func checkUndeleteThroughAnotherPath(t *testing.T, c *cluster, localPath, argument, mountedPath string) {
	runInDirectory(t, mountedPath, "mkdir run; echo old > run/file; ln -s run latest")
	c.runClient("snapshot", "create", "aliases")
	defer c.runClient("snapshot", "delete", "aliases")
	runInDirectory(t, mountedPath, "rm -r run; mkdir run; echo new > run/file; touch -d @1 run/file")
	require.NoError(t, os.Mkdir(localPath, 0o755))
	require.NoError(t, unix.Mount(mountedPath+"/run", localPath, "", unix.MS_BIND, ""))
	defer func() { assert.NoError(t, unix.Unmount(localPath, unix.MNT_DETACH)) }()
	for _, paths := range [][2]string{{"run", argument + "/latest"}, {"latest", argument + "/run"}, {"run", localPath}, {"latest", localPath}} {
		c.runClient("cp", "-r", "--update", argument+"/.snapshots/aliases/"+paths[0], paths[1])
		assertContent(t, []byte("new\n"), mountedPath+"/run/file")
	}

	boundSourcePath := t.TempDir()
	require.NoError(t, unix.Mount(mountedPath+"/.snapshots/aliases/run", boundSourcePath, "", unix.MS_BIND, ""))
	defer func() { assert.NoError(t, unix.Unmount(boundSourcePath, unix.MNT_DETACH)) }()
	c.runClient("cp", "-r", "--update", boundSourcePath, argument+"/latest")
	assertContent(t, []byte("new\n"), mountedPath+"/run/file")

	// Only a directory on another filesystem is updated.
	diskPath := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", diskPath, "tmpfs", 0, ""))
	defer func() { assert.NoError(t, unix.Unmount(diskPath, unix.MNT_DETACH)) }()
	for boundPath, expected := range map[string]string{diskPath + "/aliases/run": "old\n", c.getMountPath(0, "run"): "outdated\n"} {
		volumePath := t.TempDir()
		runInDirectory(t, boundPath, "echo outdated > file; touch -d @1 file")
		require.NoError(t, unix.Mount(boundPath, volumePath, "", unix.MS_BIND, ""))
		defer func() { assert.NoError(t, unix.Unmount(volumePath, unix.MNT_DETACH)) }()
		c.runClient("cp", "-r", "--update", argument+"/.snapshots/aliases/run", volumePath)
		assertContent(t, []byte(expected), boundPath+"/file")
	}
}

func checkUndeleteThroughSubdirectoryMounts(t *testing.T, c *cluster, _, argument, mountedPath string) {
	runInDirectory(t, mountedPath, "umask 022; mkdir -m 700 project; echo old | tee project/existing project/missing")
	c.runClient("snapshot", "create", "subdirectory")
	defer c.runClient("snapshot", "delete", "subdirectory")
	runInDirectory(t, mountedPath, "umask 022; rm -r project; mkdir project; echo new > project/existing; touch -d @1 project/existing")
	mountProject := func(flags ...string) string {
		mountPoint := t.TempDir()
		t.Cleanup(func() { _ = unix.Unmount(mountPoint, unix.MNT_DETACH) })
		startDaemon(t, c.directory, append([]string{"mount", mountPoint, "--config", c.getPath("client.toml"), "--subdirectory", "/subdirectory/project"}, flags...)...)
		waitUntil(t, "the mount serves the project", func() bool { return unix.Access(mountPoint+"/existing", unix.F_OK) == nil })
		return mountPoint
	}
	livePath, snapshotPath := mountProject(), mountProject("--snapshot", "subdirectory")
	for _, source := range []string{argument + "/.snapshots/subdirectory/project", snapshotPath} {
		for _, destination := range []string{argument + "/project", livePath} {
			for _, suffixes := range [][]string{{""}, {"/existing", "/missing"}} {
				for _, suffix := range suffixes {
					c.runClient("cp", "-r", "--update", source+suffix, destination+suffix)
				}
				require.Equal(t, "new\nold\n755,600,", runInDirectory(t, livePath, "cat existing missing; stat --printf %a, . missing; rm missing"), "%s %s %q", source, destination, suffixes)
			}
		}
	}
}

func checkUndeleteAdmitsNoReader(t *testing.T, c *cluster, _, argument, mountedPath string) {
	runInDirectory(t, mountedPath, "umask 022; mkdir -m 700 home; mkdir -m 711 search; mkdir home/results; touch home/file home/results/file search/file")
	c.runClient("snapshot", "create", "readers")
	defer c.runClient("snapshot", "delete", "readers")
	runInDirectory(t, mountedPath, "umask 022; rm -r home search; mkdir home search")
	for _, path := range []string{"/home/file", "/home/results", "/search"} {
		c.runClient("cp", "-r", "--update", argument+"/.snapshots/readers"+path, argument+path)
	}
	assert.Equal(t, "755,600,700,755,600,", runInDirectory(t, mountedPath, "stat --printf '%a,' home home/file home/results search search/file"))
}

func checkUndeleteKeepsDirectoryWithIncompleteMode(t *testing.T, c *cluster, _, argument, mountedPath string) {
	runInDirectory(t, mountedPath, "mkdir -m 755 inner")
	c.runClient("snapshot", "create", "sticky")
	defer c.runClient("snapshot", "delete", "sticky")
	runInDirectory(t, mountedPath, "rmdir inner; mkdir -m 1700 inner")
	c.runClient("cp", "-r", "--update", argument+"/.snapshots/sticky", argument)
	assert.Equal(t, "1700", runInDirectory(t, mountedPath, "stat --printf %a inner"))
}

func checkUndeleteOfLinksThatCannotJoin(t *testing.T, c *cluster, _, argument, mountedPath string) {
	runInDirectory(t, mountedPath, "echo old | tee sealed replaced; touch -d @1 replaced; ln sealed a; ln sealed b; ln replaced c")
	c.runClient("snapshot", "create", "unjoinable")
	defer c.runClient("snapshot", "delete", "unjoinable")
	runInDirectory(t, mountedPath, "rm a b c replaced; chattr +i sealed; echo new > replaced; touch -d @1 replaced")
	c.runClient("cp", "-r", "--update", argument+"/.snapshots/unjoinable", argument)
	assert.Equal(t, "old\nold\nold\n2,2,1,", runInDirectory(t, mountedPath, "cat a b c; stat --printf '%h,' a b c"))
}

func checkUpdateKeepsSetGroupIDBit(t *testing.T, c *cluster, localPath, argument, mountedPath string) {
	homeDirectory := filepath.Dir(localPath)
	runInDirectory(t, homeDirectory, "chmod 755 ..; mkdir -m 755 tree; touch tree/file; chown -R 1000:1000 .")
	runInDirectory(t, mountedPath, "chown 1000:7 .; chmod 2555 .")
	assertFailure(t, c.newUserCommand(1000, homeDirectory, "cp", "-r", "--update", localPath, argument), "permission denied")
	assert.Equal(t, "2555\n", runInDirectory(t, mountedPath, "stat -c %a ."))
}

func checkUpdateOverwritesInPlace(t *testing.T, c *cluster, localPath, argument, mountedPath string) {
	generateTree(t, localPath, 4, 12)
	writeSparseFile(t, localPath+"/sparse", mebibyte)
	runInDirectory(t, localPath, `echo copied > log; echo data > a; ln a b; ln a added; touch empty; chown 1000:1000 large; chmod 6750 large`)
	for _, name := range []string{"/log", "/a"} { // Version 2, with CAP_CHOWN.
		require.NoError(t, unix.Setxattr(localPath+name, "security.capability", append([]byte{1, 0, 0, 2, 1}, make([]byte, 15)...), 0))
	}
	c.runClient("cp", "-r", localPath, argument)
	runInDirectory(t, mountedPath, `rm added; find . -type f -exec sh -ec 'for path; do seq 9999 > "$path"; chown 0:9 "$path"; chmod 666 "$path"
		touch -d @-1 "$path"; done' sh {} +`)
	require.NoError(t, unix.Setxattr(mountedPath+"/log", "user.former", []byte("value"), 0))
	before := describeEntries(t, mountedPath)
	appender, err := os.OpenFile(c.getMountPath(1, filepath.Base(mountedPath)+"/log"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer appender.Close()

	c.runClient("cp", "-r", "--update", "--verify", localPath, argument)
	info, err := os.Stat(localPath)
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(mountedPath, time.Time{}, info.ModTime()))
	requireTree(t, describeWholeTree(t, localPath), mountedPath)
	after := describeEntries(t, mountedPath)
	for path, state := range before {
		assert.Equal(t, state.inode, after[path].inode, path)
	}
	_, err = appender.WriteString("appended\n")
	require.NoError(t, err)
	assertContent(t, []byte("copied\nappended\n"), mountedPath+"/log")
}

func checkUpdateFailsWithoutEffect(t *testing.T, c *cluster, localPath, argument, mountedPath string) {
	runInDirectory(t, localPath, "echo new | tee shared foreign equal equal-link; ln -s target retyped; touch -d @2 equal equal-link")
	runInDirectory(t, mountedPath, `echo former | tee shared foreign retyped equal; ln shared outside; ln equal equal-link; chown 1000 foreign
		touch -d @1 shared foreign retyped; touch -d @2 equal`)
	before := describeEntries(t, mountedPath)
	assertFailure(t, c.newClientCommand(nil, "cp", "-r", "--update", localPath, argument), "3 of its paths failed")
	assert.Equal(t, before, describeEntries(t, mountedPath))
}

func checkImmutableFlagAndAccessTimes(t *testing.T, c *cluster, localPath, argument, mountedPath string) {
	runInDirectory(t, mountedPath+"/source", `mkdir sealed; echo data | tee plain file sealed/a; ln sealed/a b; touch -d @1 . plain; touch -a -d @2 . plain
		chattr +i file sealed/a sealed`)
	c.runClient("snapshot", "create", "flags")
	defer c.runClient("snapshot", "delete", "flags")
	defer runInDirectory(t, filepath.Dir(localPath), "chattr -R -i .")
	for range 2 {
		c.runClient("cp", "-r", "--verify", argument+"/.snapshots/flags/source", localPath)
		c.runClient("cp", "-r", "--verify", localPath, argument+"/restored")
		for _, path := range []string{localPath, mountedPath + "/restored"} {
			assert.Equal(t, "2,2,", runInDirectory(t, path, "stat --printf '%X,' . plain"), path)
			assert.Equal(t, "b\nfile\nsealed\n", runInDirectory(t, path, "lsattr -d b file plain sealed | sed -n 's/^[^ ]*i[^ ]* //p'"), path)
		}
	}
	assertFailure(t, c.newClientCommand(nil, "cp", "-r", "--shard", "1/2", localPath, argument+"/sharded"), "repeat the copy without --shard")
	c.runClient("cp", "-r", "--update", localPath, argument+"/sharded")
	c.runClient("cp", "-r", "--omit-immutable", localPath, argument+"/mutable")
	assert.Equal(t, "sharded/sealed\n", runInDirectory(t, mountedPath, "lsattr -d sharded/sealed mutable/* | sed -n 's/^[^ ]*i[^ ]* //p'"))
}

// checkUpdateCompletesImmutableFlag starts from what an interruption before the flag leaves, and from a copy without the flag.
func checkUpdateCompletesImmutableFlag(t *testing.T, c *cluster, _, argument, mountedPath string) {
	runInDirectory(t, mountedPath+"/source", "touch -d @1 file kept; ln file link; chattr +i file kept")
	c.runClient("cp", "-r", "--omit-immutable", argument+"/source", argument+"/copy")
	runInDirectory(t, mountedPath, "touch -a -d @2100000000.000001700 copy/file; rm copy/link")
	assertFailure(t, c.newClientCommand(nil, "cp", "-r", "--update", argument+"/source", argument+"/copy"), `/kept": the destination lacks the immutable flag`)
	assert.Equal(t, "file\nlink\n1 2,1 1,", runInDirectory(t, mountedPath+"/copy", "lsattr * | sed -n 's/^[^ ]*i[^ ]* //p'; stat --printf '%X %h,' file kept"))

	c.runClient("snapshot", "create", "resumed")
	defer c.runClient("snapshot", "delete", "resumed")
	runInDirectory(t, mountedPath, "chattr -i source/kept")
	c.runClient("cp", "-r", "--update", argument+"/.snapshots/resumed/source", argument+"/source")
	runInDirectory(t, mountedPath, "rm source/kept")
}

func checkUpdateKeepsPrograms(t *testing.T, c *cluster, localPath, argument, mountedPath string) {
	runInDirectory(t, localPath, "echo new | tee program library script data")
	runInDirectory(t, mountedPath, "cp /bin/true program; install -m 644 program library; echo '#!/bin/sh' > script; chmod +x script; touch -d @1 *")
	before := describeEntries(t, mountedPath)
	runInDirectory(t, mountedPath, "echo former > data; chmod +x data; touch -d @1 data")
	assertFailure(t, c.newClientCommand(nil, "cp", "-r", "--update", localPath, argument), "3 of its paths failed")
	assertContent(t, []byte("new\n"), mountedPath+"/data")
	assert.Subset(t, describeEntries(t, mountedPath), before)
}

func checkWriteOfShorterInput(t *testing.T, c *cluster, _, argument, mountedPath string) {
	const remedies = "remove it first, or pass --offset 0"
	for _, input := range []string{"former", "longer input"} {
		requireSuccess(t, c.newClientCommand(strings.NewReader(input), "write", argument))
	}
	for _, input := range []string{"short", ""} {
		assertFailure(t, c.newClientCommand(strings.NewReader(input), "write", argument), remedies)
	}
	requireSuccess(t, c.newClientCommand(strings.NewReader("LONGER"), "write", argument, "--offset", "0"))
	assertContent(t, []byte("LONGER input"), mountedPath)

	// The longer file appears after the start.
	require.NoError(t, os.Remove(mountedPath))
	command := c.newClientCommand(nil, "write", argument)
	input, longer := startWithInput(t, command, generateBytes(mebibyte)), generateBytes(2*mebibyte)
	writeFile(t, mountedPath, longer)
	require.NoError(t, input.Close())
	require.Error(t, command.Wait())
	assertContent(t, longer, mountedPath)
}

// T553
func checkShardsWithDifferentSnapshotPaths(t *testing.T, c *cluster, localPath, _, mountedPath string) {
	const fileCount = 60
	runInDirectory(t, mountedPath, fmt.Sprintf("for index in $(seq %d); do touch first$index; ln first$index second$index; done", fileCount))
	c.runClient("snapshot", "create", "forms")
	defer c.runClient("snapshot", "delete", "forms")
	for index, prefix := range []string{mountedPath, "nereid:/" + filepath.Base(mountedPath), mountedPath} {
		c.runClient("cp", "-r", "--shard", fmt.Sprint(index+1, "/3"), prefix+"/.snapshots/forms", localPath)
	}
	entries, err := os.ReadDir(localPath)
	require.NoError(t, err)
	assert.Len(t, entries, 2*fileCount)
}
