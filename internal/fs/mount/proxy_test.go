package mount_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// proxiedMounts is two mounts of a cluster in which every key that a client holds is hot.
type proxiedMounts struct {
	mountPair
	cluster *testcluster.Cluster
	// reader is the client of the second mount.
	reader *testcluster.Client
}

func startProxiedMounts(t *testing.T) proxiedMounts {
	requireFUSE(t)
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3, ConfigureNode: func(_ int, config *node.Config) { config.HotHolderCount = 1 }})
	m := proxiedMounts{mountPair{createMountPoint(t), createMountPoint(t)}, cluster, cluster.StartClient()}
	startMount(t, openFileSystem(t, cluster), m.mountPair[0])
	startMount(t, openFileSystemOn(t, m.reader), m.mountPair[1])
	return m
}

// findProxy returns the index of the reader's proxy, or -1.
func (m proxiedMounts) findProxy() int {
	router := kvclient.NewRouter(m.reader.KV)
	address, _ := router.GetAddress(router.GetProxyNodeID())
	return slices.Index(m.cluster.ListAddresses(), address)
}

func (m proxiedMounts) countProxyRequests(t *testing.T) (requestCount int) {
	for index := range m.cluster.CountNodes() {
		response := httptest.NewRecorder()
		metrics.NewHandler(m.cluster.GetNode(index).WriteMetrics).ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
		count, err := clusterdriver.FindSeriesValue(response.Body.String(), "nereid_lease_proxy_requests_total")
		require.NoError(t, err)
		requestCount += int(count)
	}
	return requestCount
}

// repeatUntilProxied calls read until the proxies have received several more requests. The first can be refused while a proxy gets its own lease.
func (m proxiedMounts) repeatUntilProxied(t *testing.T, read func()) (proxyIndex int) {
	expectedCount := m.countProxyRequests(t) + 4
	m.cluster.WaitUntil("the reader uses a lease proxy", func() bool {
		read()
		proxyIndex = m.findProxy()
		return proxyIndex >= 0 && m.countProxyRequests(t) >= expectedCount
	})
	return proxyIndex
}

// checkChanges requires that each call of write is visible to the next call of check, also when the proxy of the reader is cut off.
func (m proxiedMounts) checkChanges(t *testing.T, write, check func(version int)) {
	const lastVersion = 3
	for version := 1; version <= lastVersion; version++ {
		if proxyIndex := m.repeatUntilProxied(t, func() { check(version - 1) }); version == lastVersion {
			m.cluster.IsolateNode(proxyIndex)
			defer m.cluster.Heal()
		}
		write(version)
		check(version)
	}
}

func TestChangesAreVisibleThroughLeaseProxies(t *testing.T) {
	m := startProxiedMounts(t)
	writerPath, readerPath := m.getPaths("file")
	getContent := func(version int) []byte { return bytes.Repeat([]byte{byte(version)}, version+1) }
	write := func(version int) {
		writeFile(t, writerPath+".new", getContent(version))
		require.NoError(t, os.Rename(writerPath+".new", writerPath))
	}
	write(0)
	m.checkChanges(t, write, func(version int) { requireContent(t, readerPath, getContent(version)) })
}

func TestWritesAreVisibleToMappingsThroughLeaseProxies(t *testing.T) {
	m := startProxiedMounts(t)
	mapper := startMapperProcess(t)
	writerPath, readerPath := m.getPaths("file")
	write := func(version int) {
		descriptor := openDescriptor(t, writerPath, unix.O_WRONLY|unix.O_CREAT)
		writeAt(t, descriptor, []byte{byte(version)}, 0)
		require.NoError(t, unix.Close(descriptor))
	}
	write(0)
	mapping := mapper.mapFile(t, mapper.openFile(t, readerPath, unix.O_RDONLY), 1, unix.PROT_READ)
	m.checkChanges(t, write, func(version int) { mapping.requireBytes(t, []byte{byte(version)}) })
}
