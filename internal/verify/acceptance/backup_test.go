package acceptance

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// killMidway runs a command until hasProgress, and kills it. If the command finishes first, it calls reset and starts again.
func (c *cluster) killMidway(hasProgress func() bool, reset func(), arguments ...string) {
	for ; ; reset() {
		command := c.newClientCommand(nil, arguments...)
		require.NoError(c.t, command.Start())
		waitUntil(c.t, "the command has progress", func() bool { return hasProgress() || getProcessState(command.Process.Pid) == "Z" })
		require.NoError(c.t, command.Process.Kill())
		if err := command.Wait(); err != nil {
			require.Equal(c.t, syscall.SIGKILL, command.ProcessState.Sys().(syscall.WaitStatus).Signal(), "%v: %v", command, err)
			return
		}
	}
}

// killCopy leaves an incomplete copy, which is visible at localPath.
func (c *cluster) killCopy(source, destination, localPath string) {
	c.killMidway(func() bool {
		entryCount := 0
		_ = filepath.WalkDir(localPath, func(string, fs.DirEntry, error) error { entryCount++; return nil }) // The function never fails.
		return entryCount > 20
	}, func() { require.NoError(c.t, os.RemoveAll(localPath)) }, "cp", "-r", "--jobs", "2", source, destination)
}

func TestRandomTreeSurvivesBackupAndRestore(t *testing.T) {
	t.Parallel()
	original, replacement := startCluster(t, 3, 1), startCluster(t, 3, 1)
	sourcePath, backupPath := t.TempDir()+"/source", t.TempDir()+"/backup"
	generateTree(t, sourcePath, 3, 200)
	expected := describeWholeTree(t, sourcePath)

	original.killCopy(sourcePath, "nereid:/tree", original.getMountPath(0, "tree"))
	original.runClient("cp", "-r", sourcePath, "nereid:/tree")

	listSnapshots := func() string { return original.runClient("snapshot", "list") }
	original.killMidway(func() bool { return true }, func() { original.runClient("snapshot", "delete", "backup") }, "snapshot", "create", "backup")
	if output, err := original.newClientCommand(nil, "snapshot", "create", "backup").CombinedOutput(); err != nil {
		require.Contains(t, string(output), "snapshot exists")
	}
	waitUntil(t, "the snapshot is ready", func() bool { return strings.Contains(listSnapshots(), "ready") })
	original.runClient("rm", "-r", "nereid:/tree")
	requireTree(t, expected, original.getMountPath(0, ".snapshots/backup/tree"))

	original.killCopy("nereid:/.snapshots/backup/tree", backupPath, backupPath)
	original.runClient("cp", "-r", "nereid:/.snapshots/backup/tree", backupPath)
	requireTree(t, expected, backupPath)

	replacement.killCopy(backupPath, "nereid:/tree", replacement.getMountPath(0, "tree"))
	replacement.runClient("cp", "-r", backupPath, "nereid:/tree")
	requireTree(t, expected, replacement.getMountPath(0, "tree"))
	original.runClient("fsck")
	replacement.runClient("fsck")
}

// manual runs the code blocks of the documentation, with their paths below a temporary directory.
type manual struct {
	*cluster
	root string
}

func startManual(t *testing.T) manual {
	t.Parallel()
	root := t.TempDir()
	m := manual{startCluster(t, 3, 1), root}
	for _, name := range []string{"bin", "backup", "nfs", "mnt/snapshot"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, name), 0o755))
	}
	for name, target := range map[string]string{"bin/nereid": binaryPath, "bin/mount.nereid": binaryPath, "mnt/nereid": m.getMountPath(0, "")} {
		require.NoError(t, os.Symlink(target, filepath.Join(root, name)))
	}
	t.Cleanup(func() { _ = unix.Unmount(root+"/mnt/snapshot", unix.MNT_FORCE|unix.MNT_DETACH) }) // Only a failed test leaves it mounted.
	return m
}

func (m manual) runScript(script string) string {
	m.t.Helper()
	script = regexp.MustCompile(` /(mnt|backup|nfs)/`).ReplaceAllString(script, " "+m.root+"/$1/")
	command := exec.CommandContext(newCommandContext(m.t), "sh", "-ec", strings.ReplaceAll(script, " -o snapshot=", " -o log-file="+m.root+"/mount.log,snapshot="))
	command.Dir, command.Env = m.root, append(os.Environ(),
		"PATH="+m.root+"/bin:"+os.Getenv("PATH"), "NEREID_CONFIG="+m.getPath("client.toml"), "RCLONE_CONFIG=/dev/null",
		"RESTIC_REPOSITORY="+m.root+"/backup/restic", "RESTIC_CACHE_DIR="+m.root+"/cache", "RESTIC_PASSWORD=test")
	return requireSuccess(m.t, command)
}

// runBlock runs the code block with blockIndex in a section of docs/page.
func (m manual) runBlock(page, heading string, blockIndex int) string {
	m.t.Helper()
	_, section, isFound := strings.Cut(string(readFile(m.t, "../../../docs/"+page)), "\n## "+heading+"\n")
	require.True(m.t, isFound, "%s lacks the heading %q", page, heading)
	script, _, _ := strings.Cut(strings.Split(section, "```sh\n")[blockIndex+1], "```")
	return m.runScript(script)
}

// createProject creates a small tree that every backup program can keep.
func createProject(t *testing.T, path string) {
	for _, name := range []string{"results", "staging", "becomes-file"} {
		require.NoError(t, os.MkdirAll(filepath.Join(path, name), 0o755))
		writeFile(t, filepath.Join(path, name, "sample"), generateBytes(200_000))
	}
	for _, name := range []string{"unchanged", "overwritten", "becomes-directory", "removed\n\xff"} {
		writeFile(t, filepath.Join(path, name), generateBytes(100))
	}
	require.NoError(t, os.Chown(path+"/results/sample", 1000, 2000))
}

// changeProject changes seven files of the tree of createProject.
func changeProject(t *testing.T, path string) {
	requireSuccess(t, exec.Command("sh", "-ec", `cd "$1"; mv staging results/moved; rm -r becomes-* removed*; mkdir becomes-directory; chmod 600 results/sample`, "sh", path))
	for _, name := range []string{"overwritten", "becomes-file", "becomes-directory/file", "added\t\n\x7f\u2409", "caf\xe9"} {
		writeFile(t, filepath.Join(path, name), generateBytes(100))
	}
}

func TestManualMigratesBacksUpAndUndeletes(t *testing.T) {
	m := startManual(t)
	sourcePath, mountedPath := m.root+"/nfs/projects", m.getMountPath(0, "projects")
	createProject(t, sourcePath)
	m.runBlock("backups.md", "Migrate", 0)
	requireSuccess(t, exec.Command("sh", "-ec", `cd "$1"; mv staging results/moved; rm removed*; echo more >> overwritten`, "sh", sourcePath))
	m.runBlock("backups.md", "Migrate", 1)
	requireTree(t, describeWholeTree(t, sourcePath), mountedPath)

	m.runBlock("backups.md", "nereid cp", 0)
	m.runBlock("backups.md", "nereid cp", 1)
	requireTree(t, describeWholeTree(t, sourcePath), m.getMountPath(0, "restored"))

	m.runClient("snapshot", "create", "before-cleanup")
	for blockIndex := range 2 {
		require.NoError(t, os.RemoveAll(mountedPath+"/results"))
		m.runBlock("snapshots.md", "Undelete", blockIndex)
		requireTree(t, describeWholeTree(t, sourcePath+"/results"), mountedPath+"/results")
	}
}

func TestManualMigratesEntriesWhoseTypeChanged(t *testing.T) {
	m := startManual(t)
	// Each path is OLD-NEW, with its types at the first and the second copy. The links point outside the tree.
	createSource := func(typeVariable string) {
		m.runScript(`rm -rf /nfs/projects; mkdir /nfs/projects; cd /nfs/projects
			types='file directory link fifo'
			for old in $types; do for new in $types; do case ` + typeVariable + ` in
				file) echo data > $old-$new ;;
				directory) mkdir $old-$new; echo data > $old-$new/child ;;
				link) ln -s /backup/ $old-$new ;;
				fifo) mkfifo $old-$new ;;
			esac; done; done`)
	}
	sourcePath, outsidePath := m.root+"/nfs/projects", m.root+"/backup/child"
	writeFile(t, outsidePath, nil)
	createSource("$old")
	writeFile(t, sourcePath+"/--removed *\n\xff", nil)
	m.runBlock("backups.md", "Migrate", 0)
	createSource("$new")
	m.runBlock("backups.md", "Migrate", 1)
	requireTree(t, describeWholeTree(t, sourcePath), m.getMountPath(0, "projects"))
	assert.FileExists(t, outsidePath)
	assert.Regexp(t, `^0 copied`, m.runBlock("backups.md", "Migrate", 1))
}

func TestManualMigratesAnImmutableDirectory(t *testing.T) {
	m := startManual(t)
	m.runScript("mkdir -p /nfs/projects/sealed; cd /nfs/projects; touch sealed/log; chattr +i sealed")
	defer m.runScript("chattr -R -i /nfs/projects")
	m.runBlock("backups.md", "Migrate", 0)
	m.runScript("echo appended >> /nfs/projects/sealed/log")
	m.runBlock("backups.md", "Migrate", 1)
	requireTree(t, describeWholeTree(t, m.root+"/nfs/projects"), m.getMountPath(0, "projects"))
	assert.Regexp(t, `^-+i-+ `, m.runScript("lsattr -d /mnt/nereid/projects/sealed"))
}

func TestManualBacksUpWithRestic(t *testing.T) {
	m := startManual(t)
	mountedPath := m.getMountPath(0, "projects")
	createProject(t, mountedPath)
	m.runScript("restic init")
	m.runBlock("backups.md", "restic", 0)
	changeProject(t, mountedPath)
	assert.Regexp(t, `Files: .* 1 unmodified`, m.runBlock("backups.md", "restic", 0))
	m.runBlock("backups.md", "restic", 1)
	requireTree(t, describeWholeTree(t, mountedPath), m.getMountPath(0, "restored/projects"))
}

func TestManualBacksUpWithRclone(t *testing.T) {
	m := startManual(t)
	describeFiles := func(name string) map[string]string {
		descriptions := describeWholeTree(t, m.getMountPath(0, name))
		maps.DeleteFunc(descriptions, func(_, description string) bool {
			return !strings.HasPrefix(description, fmt.Sprintf("mode %o", unix.S_IFREG>>12))
		})
		return descriptions
	}
	createProject(t, m.getMountPath(0, "projects"))
	m.runBlock("backups.md", "rclone", 0)
	m.runBlock("backups.md", "rclone", 1) // Empty lists must select no file.
	m.runScript("nereid snapshot delete tuesday; nereid snapshot create monday")
	changeProject(t, m.getMountPath(0, "projects"))
	m.runBlock("backups.md", "rclone", 1)
	assert.Equal(t, 7, strings.Count(string(readFile(t, m.root+"/changed.txt")), "\n"))
	m.runBlock("backups.md", "rclone", 2)
	assert.Len(t, describeFiles("projects"), 8)
	assert.Equal(t, describeFiles("projects"), describeFiles("restored"))
}

// TestManualKeepsWhatItsTableSays removes from the descriptions of a random tree what each program is said to lose.
func TestManualKeepsWhatItsTableSays(t *testing.T) {
	for _, hasACLs := range []bool{false, true} {
		t.Run(fmt.Sprint("acls=", hasACLs), func(t *testing.T) {
			m := startManual(t)
			generateTree(t, m.getMountPath(0, "projects"), 5, 60)
			m.runScript("cd /mnt/nereid/projects; mkdir -m 2750 empty; touch privileged 'space '; chmod 1640 'space '; chown 7:7 privileged; chmod 6755 privileged")
			if hasACLs {
				m.runClient("acl", "enable")
				m.control("kill-mount", "0")
				m.control("start-mount", "0")
				m.runScript("cd /mnt/nereid/projects; setfacl -m u:5:rw large; setfacl -m u:5:rx,d:u:5:rx empty")
			}
			describeTree := func(name, omittedEntries, omittedParts string) map[string]string {
				descriptions := describeWholeTree(t, m.getMountPath(0, name))
				maps.DeleteFunc(descriptions, func(_, description string) bool { return regexp.MustCompile(omittedEntries).MatchString(description) })
				for path, description := range descriptions {
					descriptions[path] = regexp.MustCompile(omittedParts).ReplaceAllString(description, "")
				}
				return descriptions
			}
			const sockets, nonUTF8 = `^mode 14\d{4},`, `"[^"]*(\\xff|\\xe9|\x{fffd})[^"]*" ?`
			const resticLosses = `, data at .*|, target .*|"trusted\.[^"]*" ?|` + nonUTF8
			m.runScript("restic init")
			m.runBlock("backups.md", "restic", 0)
			m.runBlock("backups.md", "restic", 1)
			assert.Equal(t, describeTree("projects", sockets, resticLosses), describeTree("restored/projects", sockets, resticLosses))

			const specialFiles = `^mode (14|12|2|1)\d{4},`
			const rcloneLosses = `, data at .*|, \d+ links|, first link "(\\.|[^"\\])*"|` + nonUTF8
			m.runScript("rm -r /mnt/nereid/restored")
			m.runBlock("backups.md", "rclone", 0)
			m.runBlock("backups.md", "rclone", 1)
			m.runBlock("backups.md", "Permissions with rclone", 0)
			m.runBlock("backups.md", "Permissions with rclone", 1)
			m.runScript("find /mnt/nereid/projects/ /mnt/nereid/restored/ -type d -exec touch -d @1 {} +")
			assert.Equal(t, describeTree("projects", specialFiles, rcloneLosses), describeTree("restored", specialFiles, rcloneLosses))
		})
	}
}

func TestManualKeepsUnicodeEquivalentNamesWithRclone(t *testing.T) {
	const composedName, decomposedName = "\u00e9", "e\u0301"
	m := startManual(t)
	createPair := func(directory string) {
		require.NoError(t, os.MkdirAll(m.getMountPath(0, directory), 0o755))
		for _, name := range []string{composedName, decomposedName} {
			writeFile(t, m.getMountPath(0, directory+"/"+name), generateBytes(100))
		}
	}
	createPair("projects/first")
	m.runBlock("backups.md", "rclone", 0)
	m.runScript("diff -r /mnt/nereid/projects /backup/projects")
	createPair("projects/second")
	require.NoError(t, os.Remove(m.getMountPath(0, "projects/first/"+decomposedName)))
	m.runBlock("backups.md", "rclone", 1)
	m.runBlock("backups.md", "rclone", 2)
	m.runScript("diff -r /mnt/nereid/projects /mnt/nereid/restored")
}
