package acceptance

import (
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReportedSpaceIsWhatFilesCanFill(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.control("start", "--mounts", "1", "--node-flag=--capacity=256MiB")
	c.waitForLiveNodes(3)
	var initial, final syscall.Statfs_t
	require.NoError(t, syscall.Statfs(c.getMountPath(0, ""), &initial))

	var storedBytes int64
	for content := generateBytes(4 * mebibyte); ; storedBytes += int64(len(content)) {
		if err := os.WriteFile(c.getMountPath(0, strconv.FormatInt(storedBytes, 10)), content, 0o644); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			break
		}
	}
	assert.InEpsilon(t, storedBytes, int64(initial.Bavail)*initial.Frsize, 0.05)
	c.waitForHealth(3, "3 nodes full")
	waitUntil(t, "df counts the files", func() bool {
		require.NoError(t, syscall.Statfs(c.getMountPath(0, ""), &final))
		return int64(final.Blocks-final.Bfree)*final.Frsize >= storedBytes
	})
	assert.InEpsilon(t, storedBytes, int64(initial.Bfree-final.Bfree)*final.Frsize, 0.05)

	pageURL, stopPage := c.startStatusPage()
	defer stopPage()
	tab := openBrowserTab(t, pageURL)
	tab.waitForText("#health", "Degraded")
	tab.waitForText("#tiles", "of 256 MiB for files")
	tab.saveScreenshot("full")
}
