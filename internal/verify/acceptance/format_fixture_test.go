package acceptance

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/net/certificate"
)

// generateCompressibleBytes returns content in which each block of 4 KiB has its own header and is otherwise zero.
func generateCompressibleBytes(name string, length int) []byte {
	data := make([]byte, length+8)
	for offset := 0; offset < length; offset += 4096 {
		binary.LittleEndian.PutUint64(data[offset:], uint64(crc32.ChecksumIEEE([]byte(name)))<<32|uint64(offset+1))
	}
	return data[:length]
}

func writeFixtureTree(t *testing.T, root string) {
	locate := func(name string) string { return filepath.Join(root, name) }
	for _, name := range []string{"a/b/c", "empty directory", "many"} {
		require.NoError(t, os.MkdirAll(locate(name), 0o750))
	}
	sizes := map[string]int{"empty": 0, "inline": 5000, "a/chunked": 5*mebibyte + 1, "a/b/patched": mebibyte, "a/b/c/näme\n": 1}
	for index := range 20 {
		sizes[fmt.Sprint("many/", index)] = 60_000 + index
	}
	for name, size := range sizes {
		writeFile(t, locate(name), generateCompressibleBytes(name, size))
		assertContent(t, generateCompressibleBytes(name, size), locate(name))
	}
	for name, offsets := range map[string][]int64{"a/b/patched": {100_001}, "sparse": {0, 20 * mebibyte}} {
		file, err := os.OpenFile(locate(name), os.O_WRONLY|os.O_CREATE, 0o600)
		require.NoError(t, err)
		for _, offset := range offsets {
			_, err = file.WriteAt(generateCompressibleBytes("patch", 200_000), offset)
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
	require.NoError(t, os.Truncate(locate("a/b/patched"), 900_000))
	require.NoError(t, os.Link(locate("a/chunked"), locate("hard link")))
	require.NoError(t, os.Symlink("a/b/patched", locate("symlink")))
	require.NoError(t, os.Rename(locate("many/0"), locate("a/renamed")))
	require.NoError(t, unix.Mkfifo(locate("fifo"), 0o640))
	require.NoError(t, unix.Setxattr(locate("inline"), "user.key", []byte("value"), 0))
	require.NoError(t, unix.Setxattr(locate("a"), "user.empty", nil, 0))
	require.NoError(t, os.Chown(locate("inline"), 1000, 2000))
	require.NoError(t, unix.Chmod(locate("inline"), 0o4751))
	require.NoError(t, os.Chtimes(locate("empty"), time.Time{}, time.Unix(1_000_000_000, 123)))
}

// expireCredential makes the fixture as old as it will ever be.
func expireCredential(t *testing.T, path string) {
	credential, err := certificate.LoadCredential(path)
	require.NoError(t, err)
	identity := credential.GetIdentity()
	identity.IssueTime, identity.ExpiryTime = identity.IssueTime.AddDate(-20, 0, 0), identity.ExpiryTime.AddDate(-20, 0, 0)
	credential, err = credential.GetAuthority().IssueCredential(identity)
	require.NoError(t, err)
	require.NoError(t, credential.Save(path))
}

// killDuringDelegation kills every process while only a delegation's log has the end
// of a file. entry is that of the empty file, and the result that of the written one.
func (c *cluster) killDuringDelegation(name string, entry manifestEntry) manifestEntry {
	file, err := os.OpenFile(c.getMountPath(0, name), os.O_WRONLY, 0)
	require.NoError(c.t, err)
	defer file.Close()
	digest, initialRecordCount := sha256.New(), c.countDelegationEvents("records")
	for c.countDelegationEvents("records") < initialRecordCount+10 {
		data := generateCompressibleBytes(fmt.Sprint(name, entry.Size), 3000)
		_, err := file.Write(data)
		require.NoError(c.t, err)
		digest.Write(data)
		entry.Size += int64(len(data))
	}
	info, err := file.Stat()
	require.NoError(c.t, err)
	for index := range codingNodeCount {
		require.NoError(c.t, unix.Kill(c.getPID(fmt.Sprint("node-", index)), unix.SIGKILL))
	}
	require.Equal(c.t, 1, c.countDelegationEvents("grants")-c.countDelegationEvents("returns")-c.countDelegationEvents("revocations"))
	c.control("kill-mount", "0")
	entry.ModifyTime, entry.FirstHole, entry.SHA256 = info.ModTime().UnixNano(), entry.Size, fmt.Sprintf("%x", digest.Sum(nil))
	return entry
}

func TestWriteFormatFixture(t *testing.T) {
	if !*writesFixture {
		t.Skip("'make format-fixture' runs this generator")
	}
	c := newCluster(t)
	// The small cache makes the engines flush tables.
	c.control("start", "--nodes", strconv.Itoa(codingNodeCount), "--mounts", "1", "--node-flag=--cache-size=2MiB", "--mount-flag=--metrics-address=127.0.0.1:0")
	c.runClient("acl", "enable")
	c.control("kill-mount", "0")
	c.control("start-mount", "0")
	root := c.getMountPath(0, "")
	writeFixtureTree(t, root)
	c.writeFixtureFeatures()
	features, err := json.MarshalIndent(c.buildFeatureManifest(), "", "\t")
	require.NoError(t, err)
	require.True(t, c.isCoded("/a/chunked"))
	writeFile(t, c.getMountPath(0, "only in the log"), generateCompressibleBytes("log", 30_000))
	writeFile(t, c.getMountPath(0, "orphan"), generateCompressibleBytes("orphan", 300_000))
	orphan, err := os.Open(c.getMountPath(0, "orphan"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(orphan.Name()))
	writeFile(t, c.getMountPath(0, "delegated"), nil)
	entries := buildManifest(t, root)
	entries["/delegated"] = c.killDuringDelegation("delegated", entries["/delegated"])
	manifest, err := json.MarshalIndent(entries, "", "\t")
	require.NoError(t, err)

	_ = orphan.Close() // The mount is gone.
	// Only the credentials of nodes are kept, because the others cannot be renewed at any age.
	arguments := []string{"--create", "--gzip", "--sparse", "--exclude=BALLAST", "--file", getFixturePath(".tar.gz"), "--directory", c.directory, "cluster.toml", "node"}
	patterns := []string{"*/store/engine/*.sst"} // Only the nodes with metadata flush a table.
	for number := range codingNodeCount {
		index := strconv.Itoa(number)
		patterns = append(patterns, index+"/store/engine/*.wal", index+"/store/payload/*.segment")
		expireCredential(t, c.getPath("config", "node-"+index, "credential.pem"))
		arguments = append(arguments, "config/node-"+index)
	}
	for _, pattern := range patterns {
		paths, err := filepath.Glob(c.getPath("node", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths, "no file matches %s", pattern)
	}
	require.NoError(t, os.MkdirAll(fixtureDirectory, 0o755))
	requireSuccess(t, exec.Command("tar", arguments...))
	writeFile(t, getFixturePath(".json"), append(manifest, '\n'))
	writeFile(t, getFixturePath(featuresSuffix), append(features, '\n'))
}
