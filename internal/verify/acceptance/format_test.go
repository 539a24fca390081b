package acceptance

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"unicode/utf8"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	fixtureDirectory = "testdata/formats"
	// codingNodeCount is the number of nodes from which a cluster codes.
	codingNodeCount = 6
)

var writesFixture = flag.Bool("write-format-fixture", false, "replace the fixture of the current disk format version")

// manifestEntry is what a mount must show at one path.
type manifestEntry struct {
	Inode       uint64            `json:"inode"`
	Mode        string            `json:"mode"`
	Owner       string            `json:"owner"`
	LinkCount   uint64            `json:"link_count"`
	ModifyTime  int64             `json:"modify_time"`
	Size        int64             `json:"size,omitempty"`
	FirstHole   int64             `json:"first_hole,omitempty"`
	SHA256      string            `json:"sha256,omitempty"`
	Target      string            `json:"target,omitempty"`
	XattrValues map[string]string `json:"xattrs,omitempty"`
}

func buildManifest(t *testing.T, root string) map[string]manifestEntry {
	manifest := map[string]manifestEntry{}
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		manifest["/"+strings.TrimPrefix(path[len(root):], "/")] = buildManifestEntry(t, path)
		return err
	}))
	return manifest
}

func buildManifestEntry(t *testing.T, path string) manifestEntry {
	info, err := os.Lstat(path)
	require.NoError(t, err)
	stat := info.Sys().(*syscall.Stat_t)
	entry := manifestEntry{
		Inode: stat.Ino, Mode: info.Mode().String(), Owner: fmt.Sprintf("%d:%d", stat.Uid, stat.Gid),
		LinkCount: stat.Nlink, ModifyTime: info.ModTime().UnixNano(), XattrValues: readXattrs(t, path),
	}
	switch {
	case info.Mode().Type() == fs.ModeSymlink:
		entry.Target, err = os.Readlink(path)
	case info.Mode().IsRegular() && info.Size() > 0:
		entry.Size, entry.SHA256 = info.Size(), fmt.Sprintf("%x", sha256.Sum256(readFile(t, path)))
		file, openErr := os.Open(path)
		require.NoError(t, openErr)
		entry.FirstHole, err = file.Seek(0, unix.SEEK_HOLE)
		err = errors.Join(err, file.Close())
	}
	require.NoError(t, err)
	return entry
}

func readXattrs(t *testing.T, path string) (values map[string]string) {
	buffer := make([]byte, 64<<10)
	length, err := unix.Llistxattr(path, buffer)
	require.NoError(t, err)
	for name := range strings.FieldsFuncSeq(string(buffer[:length]), func(character rune) bool { return character == 0 }) {
		length, err := unix.Lgetxattr(path, name, buffer)
		require.NoError(t, err)
		if values == nil {
			values = map[string]string{}
		}
		if values[name] = string(buffer[:length]); !utf8.ValidString(values[name]) {
			values[name] = fmt.Sprintf("%#x", buffer[:length]) // JSON cannot hold the bytes of an ACL.
		}
	}
	return values
}

func getFixturePath(suffix string) string {
	return filepath.Join(fixtureDirectory, fmt.Sprintf("version-%d%s", engine.FormatVersion, suffix))
}

// extractFixture returns a stopped cluster. Two copies of a fixture trust each
// other and know the same addresses, so only one at a time runs on a machine.
func extractFixture(t *testing.T, archivePath string) *cluster {
	lock := flock.New(filepath.Join("/tmp", "nereid-format-"+filepath.Base(archivePath)+".lock"))
	require.NoError(t, lock.Lock())
	t.Cleanup(func() { assert.NoError(t, lock.Close()) })
	c := newCluster(t)
	require.NoError(t, os.Mkdir(c.directory, 0o755))
	requireSuccess(t, exec.Command("tar", "--extract", "--no-same-owner", "--file", archivePath, "--directory", c.directory))
	return c
}

// isCoded reports whether the first chunk of path is in a range with a voter for each fragment.
func (c *cluster) isCoded(path string) bool {
	var layout struct {
		Chunks []struct{ Range struct{ Addresses []string } }
	}
	require.NoError(c.t, json.Unmarshal([]byte(c.runClient("info", "--json", "nereid:"+path)), &layout))
	return len(layout.Chunks[0].Range.Addresses) >= codingNodeCount
}

func TestEveryStoredFormatIsReadable(t *testing.T) {
	t.Parallel()
	require.FileExists(t, getFixturePath(".tar.gz"), "run 'make format-fixture'")
	archivePaths, err := filepath.Glob(filepath.Join(fixtureDirectory, "*.tar.gz"))
	require.NoError(t, err)
	for _, archivePath := range archivePaths {
		t.Run(filepath.Base(archivePath), func(t *testing.T) {
			t.Parallel()
			var expected map[string]manifestEntry
			require.NoError(t, json.Unmarshal(readFile(t, strings.TrimSuffix(archivePath, ".tar.gz")+".json"), &expected))
			c := extractFixture(t, archivePath)
			c.control("start", "--mounts", "2")
			require.Equal(t, expected, buildManifest(t, c.getMountPath(0, "")))
			requireFixtureFeatures(t, c, archivePath)

			inodes, files := map[uint64]bool{}, maps.Clone(expected)
			delete(files, "/") // The handoff changes the root.
			for _, entry := range expected {
				inodes[entry.Inode] = true
			}
			waitUntil(t, "the orphan is reclaimed", func() bool {
				return strings.Contains(c.runClient("fsck"), fmt.Sprintf("Checked %d inodes", len(inodes)))
			})
			waitUntil(t, "the files are counted", func() bool { return !c.getUsage().IsCounting })
			waitUntil(t, "the counters have every inode", func() bool { return c.getUsage().InodeCount == len(inodes) })
			c.assertHandoff(0, 1)
			for range codingNodeCount - len(c.getStatus().Nodes) {
				c.control("add-node")
			}
			waitUntil(t, "the large files are coded", func() bool { return c.isCoded("/a/chunked") && c.isCoded("/a/b/patched") })
			require.Subset(t, buildManifest(t, c.getMountPath(1, "")), files)
			requireFixtureFeatures(t, c, archivePath)
			c.runClient("fsck")
			// A node that cannot read its store rebuilds it from its peers, which would hide the failure.
			for _, index := range []string{"0", "1", "2"} {
				assert.NotContains(t, string(readFile(t, c.getPath("log", "node-"+index+".log"))), "corrupt")
			}
		})
	}
}

func TestNewerDiskFormatIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.control("kill-node", "0")
	path, newerVersion := c.getPath("node", "0", "store", "engine", "NEREID-FORMAT"), fmt.Sprintln(engine.FormatVersion+1)
	writeFile(t, path, []byte(newerVersion))
	assertFailure(t, c.newControlCommand("start-node", "0"),
		fmt.Sprintf("has disk format version %d, and this binary supports versions up to %d", engine.FormatVersion+1, engine.FormatVersion))
	assert.Equal(t, newerVersion, string(readFile(t, path)), "the store stays in place")
}
