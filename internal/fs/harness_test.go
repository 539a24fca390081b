package fs_test

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

var superuser = fs.Credentials{}

func makeUser(userID, groupID uint32, groups ...uint32) fs.Credentials {
	return fs.Credentials{UserID: userID, GroupID: groupID, ListGroups: func() []uint32 { return groups }}
}

// testCluster is a cluster with maintenance, in virtual time.
type testCluster struct {
	*testcluster.Cluster
	t  *testing.T
	kv *kvclient.Client
}

func runWithCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{RunsMaintenance: true, MetadataRangeCount: 4})
		cluster.Network.SetLatency(100*time.Microsecond, 200*time.Microsecond)
		test(t, &testCluster{Cluster: cluster, t: t, kv: cluster.NewClient()})
	})
}

// testClient is a FileSystem with helpers that take paths and act as the superuser.
type testClient struct {
	*fs.FileSystem
	t       *testing.T
	process *testcluster.Client
}

func (c *testCluster) openClient() *testClient {
	process := c.StartClient()
	fileSystem, err := fs.Open(c.t.Context(), fs.Config{KV: process.KV, Logger: c.GetLogger().With("process", process.Name)})
	require.NoError(c.t, err)
	c.t.Cleanup(fileSystem.Close)
	return &testClient{FileSystem: fileSystem, t: c.t, process: process}
}

func (c *testCluster) openClients(count int) []*testClient {
	clients := make([]*testClient, count)
	for index := range clients {
		clients[index] = c.openClient()
	}
	return clients
}

// listKeys returns the keys that group holds in the store.
func (c *testCluster) listKeys(group uint64) (keys []string) {
	results, err := c.kv.Read(c.t.Context(), kvclient.ScanKeys(group, nil, nil, 0))
	require.NoError(c.t, err)
	for _, row := range results[0].Rows {
		keys = append(keys, string(row.Key))
	}
	return keys
}

func (c *testCluster) countSessionKeys() (count int) {
	for index := range schema.SessionGroupCount {
		count += len(c.listKeys(schema.FirstSessionGroup + index))
	}
	return count
}

func (c *testCluster) getValue(group uint64, key []byte) *wire.Value {
	value, err := c.kv.Get(c.t.Context(), group, key)
	require.NoError(c.t, err)
	return value
}

// waitUntilReclaimed returns the virtual time after which inode was dead.
func (c *testCluster) waitUntilReclaimed(inode uint64) time.Duration {
	startTime := time.Now()
	c.WaitUntil("the inode is reclaimed", func() bool { return c.getValue(inode, schema.StatKey()) == nil })
	return time.Since(startTime)
}

// countRequests stops the heartbeats of client, and returns the counter of the store requests that it sends from now on.
// It omits only those polls for recalls that a client without any recall sends too.
func (c *testCluster) countRequests(client *testClient) *atomic.Int64 {
	client.StopHeartbeats()
	var count atomic.Int64
	const idlePollInterval = 2 * time.Second
	lastPollTimes := map[string]time.Time{}
	c.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(source, address string, method rpc.Method) bool {
		switch {
		case source != client.process.Name || method == kvclient.MethodLocate:
		case method == kvclient.MethodPollRecalls && time.Since(lastPollTimes[address]) >= idlePollInterval:
			lastPollTimes[address] = time.Now()
		default:
			count.Add(1)
		}
		return false
	}})
	return &count
}

func (c *testClient) resolveParent(path string) (uint64, string) {
	parent, name, err := c.ResolveParent(c.t.Context(), superuser, path)
	require.NoError(c.t, err)
	return parent, name
}

func (c *testClient) statPath(path string) *fs.Attributes {
	attributes, err := c.ResolvePath(c.t.Context(), superuser, path, false)
	require.NoError(c.t, err)
	return attributes
}

func (c *testClient) makeDirectory(path string) uint64 {
	parent, name := c.resolveParent(path)
	attributes, err := c.MakeDirectory(c.t.Context(), superuser, parent, name, 0o777)
	require.NoError(c.t, err)
	return attributes.Inode
}

func (c *testClient) makeSymlink(path, target string) {
	parent, name := c.resolveParent(path)
	_, err := c.MakeSymlink(c.t.Context(), superuser, parent, name, target)
	require.NoError(c.t, err)
}

// openFile opens path for reading and writing, and creates it if it is absent.
func (c *testClient) openFile(path string) *fs.File {
	file, _, err := c.OpenPath(c.t.Context(), superuser, path, syscall.O_RDWR|syscall.O_CREAT, 0o666)
	require.NoError(c.t, err)
	return file
}

func (c *testClient) writeFile(path string, data []byte) uint64 {
	file := c.openFile(path)
	require.NoError(c.t, writeAt(c.t, file, data, 0))
	require.NoError(c.t, file.Close(c.t.Context()))
	return file.GetInode()
}

func (c *testClient) readFile(path string) []byte {
	file, _, err := c.OpenPath(c.t.Context(), superuser, path, syscall.O_RDONLY, 0)
	require.NoError(c.t, err)
	defer func() { require.NoError(c.t, file.Close(c.t.Context())) }()
	return readAll(c.t, file)
}

func (c *testClient) unlinkPath(path string) {
	parent, name := c.resolveParent(path)
	require.NoError(c.t, c.Unlink(c.t.Context(), superuser, parent, name))
}

func (c *testClient) renamePath(oldPath, newPath string) {
	oldParent, oldName := c.resolveParent(oldPath)
	newParent, newName := c.resolveParent(newPath)
	_, err := c.Rename(c.t.Context(), superuser, oldParent, oldName, newParent, newName, 0)
	require.NoError(c.t, err)
}

// listNames returns the names in a directory, without "." and "..".
func (c *testClient) listNames(inode uint64) []string {
	directory, err := c.OpenDirectory(c.t.Context(), superuser, inode)
	require.NoError(c.t, err)
	defer directory.Close()
	return readNames(c.t, directory, 0)[2:]
}

func readNames(t *testing.T, directory *fs.Directory, offset int64) (names []string) {
	for {
		entries, err := directory.ReadEntries(t.Context(), offset+int64(len(names)))
		require.NoError(t, err)
		if len(entries) == 0 {
			return names
		}
		for _, entry := range entries {
			names = append(names, entry.Name)
		}
	}
}

func writeAt(t *testing.T, file *fs.File, data []byte, offset int64) error {
	return file.Write(t.Context(), superuser, bytes.NewReader(data), offset, int64(len(data)))
}

func readAll(t *testing.T, file *fs.File) []byte {
	view, err := file.OpenView(t.Context(), 0, fs.MaxFileSize)
	require.NoError(t, err)
	defer view.Close()
	data := make([]byte, view.GetSize())
	count, err := view.ReadAt(t.Context(), data, 0)
	require.NoError(t, err)
	return data[:count]
}

func makeRandomBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func assertErrno(t *testing.T, expected syscall.Errno, err error) {
	t.Helper()
	assert.Equal(t, expected, fs.GetErrno(err), "error: %v", err)
}

// runConcurrently calls task with each index in [0, count), and waits for all calls.
func runConcurrently(count int, task func(index int)) {
	var workers sync.WaitGroup
	for index := range count {
		workers.Go(func() { task(index) })
	}
	workers.Wait()
}

// getError discards the first of two results.
func getError[T any](_ T, err error) error { return err }

func getOpenError(_ *fs.File, _ *fs.Attributes, err error) error { return err }
