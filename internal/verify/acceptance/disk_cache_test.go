package acceptance

import (
	"io"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
)

func TestCacheDirectorySurvivesARemountAndReturnsNoOutdatedOrDamagedBytes(t *testing.T) {
	t.Parallel()
	const fileSize = 10*mebibyte + 5
	c, content, mountPoint := startCluster(t, 3, 1), generateBytes(fileSize), t.TempDir()
	remountAndSumFetches := func() int {
		address := chooseAddress()
		mount := startDaemon(t, c.directory, "mount", mountPoint, "--config", c.getPath("client.toml"), "--cache-directory", c.getPath("cache"), "--metrics-address", address)
		defer mount.stop(t)
		assertContent(t, content, mountPoint+"/file")
		response, err := http.Get("http://" + address + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		exposition, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		fetchedBytes, err := clusterdriver.FindSeriesValue(string(exposition), "nereid_mount_fetched_bytes_total")
		require.NoError(t, err)
		return int(fetchedBytes)
	}
	// A mount bypasses a disk that stalls for a second.
	requireCached := func() {
		for remountCount := 1; remountAndSumFetches() > 0; remountCount++ {
			require.Less(t, remountCount, 10, "each remount has fetched bytes")
		}
	}
	writeFile(t, c.getMountPath(0, "file"), content)
	assert.GreaterOrEqual(t, remountAndSumFetches(), fileSize)
	requireCached()

	paths, err := filepath.Glob(c.getPath("cache", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		cached := readFile(t, path)
		cached[len(cached)-1]++
		writeFile(t, path, cached)
	}
	assert.Positive(t, remountAndSumFetches())
	requireCached()

	content = generateBytes(fileSize)
	writeFile(t, c.getMountPath(0, "file"), content)
	assert.Positive(t, remountAndSumFetches())
}
