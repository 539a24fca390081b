package acceptance

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMountCachesAFileThatIsReadRepeatedly(t *testing.T) {
	t.Parallel()
	const fileSize, cacheBytes = 64 * mebibyte, 128 * mebibyte
	c := newCluster(t)
	c.control("start", "--mount-flag=--metrics-address=127.0.0.1:0", "--mount-flag=--read-cache-size=128MiB")
	content := generateBytes(fileSize)
	writeFile(t, c.getMountPath(0, "file"), content)
	readAndSumFetches := func() float64 {
		assertContent(t, content, c.getMountPath(1, "file"))
		if c.sumSeries("nereid_read_cache_limit_bytes", "mount-1") < cacheBytes {
			t.Skip("the machine has no memory available for a cache")
		}
		return c.sumSeries("nereid_mount_fetched_bytes_total", "mount-1")
	}
	assert.GreaterOrEqual(t, readAndSumFetches(), float64(fileSize))
	fetchedBytes := readAndSumFetches()
	assert.Zero(t, readAndSumFetches()-fetchedBytes)
}
