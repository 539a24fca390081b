package acceptance

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type usageTotals struct {
	ByteCount  int  `json:"byte_count"`
	InodeCount int  `json:"inode_count"`
	IsCounting bool `json:"is_counting"`
}

func (c *cluster) getUsage() (totals usageTotals) {
	require.NoError(c.t, json.Unmarshal([]byte(c.runClient("usage", "--json")), &totals))
	return totals
}

func TestQuotaCommandsLimitAMount(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.control("start", "--mounts", "1", "--node-flag=--metrics-address=127.0.0.1:0", "--mount-flag=--metrics-address=127.0.0.1:0")
	directory, path := c.getMountPath(0, "project"), c.getMountPath(0, "project/file")
	require.NoError(t, os.Mkdir(directory, 0o755))
	writeFile(t, path, []byte("a"))
	for _, operation := range []string{"mkdir", "create", "write"} {
		waitUntil(t, "the mount has counted one request for "+operation, func() bool {
			return strings.Contains(c.scrapeMetrics("mount-0"), `nereid_mount_request_duration_seconds_count{operation="`+operation+"\"} 1\n")
		})
	}
	expected := generateBytes(mebibyte)
	writeFile(t, path, expected)
	assert.Equal(t, "No quota exists.\n", c.runClient("quota", "list"))
	c.runClient("quota", "set", "nereid:/project", "--bytes", "1MiB")
	c.runClient("quota", "set", directory, "--inodes", "1.5k")
	assert.Regexp(t, `\n/project +1.0 MiB +1.0 MiB +2 +1,500 +at limit\n$`, c.runClient("quota", "list"))
	assert.JSONEq(t, `{"projects": [{"path": "/project", "byte_count": 1048576, "inode_count": 2,
		"max_byte_count": 1048576, "max_inode_count": 1500, "is_at_limit": true, "is_counting": false}]}`, c.runClient("quota", "list", "--json"))
	assert.Regexp(t, `\n/project +1.0 MiB +2\n\(none\) +0 B +1\n`, c.runClient("usage"))
	assert.Regexp(t, `^USER +BYTES +INODES\n.* 1.0 MiB`, c.runClient("usage", "--by", "user"))
	for expectedMessage, arguments := range map[string][]string{
		"cannot be nested":       {"quota", "set", "nereid:/"},
		"not a directory":        {"quota", "set", "nereid:/project/file"},
		"with its unit":          {"quota", "set", "nereid:/project", "--bytes", "200"},
		"non-negative count":     {"quota", "set", "nereid:/project", "--inodes", "10MB"},
		"directory has no quota": {"quota", "delete", "nereid:/"},
		"expected project, user": {"usage", "--by", "group"},
	} {
		output, err := c.newClientCommand(nil, arguments...).CombinedOutput()
		require.Error(t, err)
		assert.Contains(t, string(output), expectedMessage)
	}

	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer file.Close()
	appendByte := func() bool {
		if _, err = file.WriteString("a"); err == nil {
			expected = append(expected, 'a')
		}
		return err == nil
	}
	waitUntil(t, "the mount refuses a write", func() bool { return !appendByte() })
	require.ErrorIs(t, err, syscall.EDQUOT)
	_, err = file.Write(make([]byte, 40*mebibyte))
	require.ErrorIs(t, err, syscall.EDQUOT)
	assertFailure(t, c.newClientCommand(bytes.NewReader(expected), "write", "nereid:/project/new"), "quota exceeded")
	assert.NoFileExists(t, c.getMountPath(0, "project/new"))
	assertContent(t, expected, path)
	var space syscall.Statfs_t
	waitUntil(t, "df shows the quota", func() bool { return syscall.Statfs(directory, &space) == nil && space.Files == 1500 })
	assert.Equal(t, []uint64{mebibyte, 0}, []uint64{space.Blocks * uint64(space.Bsize), space.Bavail})
	waitUntil(t, "df -i, the status and the metrics have the usage", func() bool {
		return syscall.Statfs(c.getMountPath(0, ""), &space) == nil && space.Files-space.Ffree >= 3 &&
			strings.Contains(c.runClient("status"), "1 (1 at a limit)") &&
			c.sumSeries(`nereid_project_max_inodes{path="/project"}`, "node-0", "node-1", "node-2") == 1500
	})

	c.runClient("quota", "delete", "nereid:/project")
	require.True(t, appendByte(), "error: %v", err)
	require.NoError(t, file.Close())
	assertContent(t, expected, path)
	waitUntil(t, "every byte is counted", func() bool { return c.getUsage().ByteCount == len(expected) })
	c.runClient("fsck")
}
