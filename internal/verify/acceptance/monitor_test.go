package acceptance

import (
	"encoding/json"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// unsafeName has markup, a terminal escape sequence, a tab, a bidirectional override and invalid UTF-8.
const (
	unsafeName        = "<img src=x onerror=alert(1)>\x1b[2J\t\u202e\xff"
	escapedUnsafeName = `<img src=x onerror=alert(1)>\x1b[2J\t\u202e\xff`
)

// checkHealth returns the exit status and the output of `nereid status --check`.
func (c *cluster) checkHealth() (exitStatus int, text string) {
	command := c.newClientCommand(nil, "status", "--check")
	output, _ := command.Output()
	return command.ProcessState.ExitCode(), string(output)
}

func (c *cluster) waitForHealth(expectedExitStatus int, expectedText string) {
	c.t.Helper()
	waitUntil(c.t, "the status says "+expectedText, func() bool {
		exitStatus, text := c.checkHealth()
		return exitStatus == expectedExitStatus && strings.Contains(text, expectedText)
	})
}

func (c *cluster) decodeOutput(result any, arguments ...string) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.runClient(append(arguments, "--json")...)), result))
}

// startUnsafelyNamedMount returns a mount point whose name is unsafeName.
func (c *cluster) startUnsafelyNamedMount() string {
	mountPoint := c.getPath(unsafeName)
	require.NoError(c.t, os.Mkdir(mountPoint, 0o755))
	startDaemon(c.t, c.directory, "mount", mountPoint, "--config", c.getPath("client.toml"))
	return mountPoint
}

// startWrites rewrites path until the returned function is called.
func startWrites(t *testing.T, path string) (stop func()) {
	stopped := make(chan struct{})
	var writer errgroup.Group
	writer.Go(func() error {
		for content := generateBytes(mebibyte); ; {
			select {
			case <-stopped:
				return nil
			case <-t.Context().Done():
				return nil
			default:
			}
			if err := os.WriteFile(path, content, 0o644); err != nil {
				return err
			}
		}
	})
	return func() {
		close(stopped)
		require.NoError(t, writer.Wait())
	}
}

func TestStatusExplainsEachStageOfOutage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.waitForHealth(0, "healthy")
	address := c.getStatus().Nodes[0].Address
	c.runClient("node", "drain", address)
	c.waitForHealth(0, "'nereid node resume "+address+"'")
	c.runClient("node", "resume", address)

	c.control("pause-node", "0")
	c.waitForHealth(3, "No node can take a new replica")
	c.control("kill-node", "1")
	c.waitForHealth(4, "Start or reconnect 127.0.0.1:")
	var status struct {
		Health   string
		Problems []struct {
			Kind      string
			Addresses []string
		}
	}
	c.decodeOutput(&status, "status")
	assert.Equal(t, "unavailable", status.Health)
	assert.Equal(t, "ranges_unavailable", status.Problems[0].Kind)
	assert.Len(t, status.Problems[0].Addresses, 2)
	assert.Contains(t, c.runClient("top", "--count", "1", "--interval", "100ms"), " 1 node ")

	c.control("kill-node", "2")
	exitStatus, _ := c.checkHealth()
	assert.Equal(t, 1, exitStatus)
	assertFailure(t, c.newClientCommand(nil, "top"), "none of 3 nodes")
	c.control("start")
	c.waitForHealth(0, "healthy")
}

func TestTopFindsBusiestClientAndKeepsNamesText(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	stopWrites := startWrites(t, c.startUnsafelyNamedMount()+"/file")
	defer stopWrites()
	var sample struct {
		NodeCount             int     `json:"node_count"`
		WrittenBytesPerSecond float64 `json:"written_bytes_per_second"`
		P99Seconds            float64 `json:"p99_seconds"`
		Nodes, Ranges         []any
		Clients               []struct {
			Name                   string
			UploadedBytesPerSecond float64 `json:"uploaded_bytes_per_second"`
		}
	}
	// A write counts at its commit, which on a busy machine can be one interval after its upload.
	// That can at most double the ratio of uploaded to written bytes, so only a count of several copies reaches minUploadRatio.
	const minUploadRatio = 2.25
	waitUntil(t, "a sample has a write and the upload of its copies", func() bool {
		c.decodeOutput(&sample, "top", "--count", "1", "--interval", "500ms", "--limit", "2")
		return sample.WrittenBytesPerSecond > mebibyte/2 && sample.Clients[0].UploadedBytesPerSecond > minUploadRatio*sample.WrittenBytesPerSecond
	})
	assert.Equal(t, []int{3, 2, 2}, []int{sample.NodeCount, len(sample.Nodes), len(sample.Ranges)})
	assert.Positive(t, sample.P99Seconds)
	assert.Contains(t, sample.Clients[0].Name, escapedUnsafeName)

	var text string
	waitUntil(t, "the text lists the client", func() bool {
		text = c.runClient("top", "--count", "2", "--interval", "200ms")
		return strings.Contains(text, escapedUnsafeName)
	})
	assert.Equal(t, 2, strings.Count(text, "OPERATION"))
	assert.NotContains(t, text, "\x1b")
	assertFailure(t, c.newClientCommand(nil, "top", "--interval", "1ms"), "--interval is 1ms")
}

type fileInfo struct {
	Path, Inode          string
	SizeBytes            int64 `json:"size_bytes"`
	ChunkCount           int   `json:"chunk_count"`
	InlineBytes          int64 `json:"inline_bytes"`
	UnderReplicatedBytes int64 `json:"under_replicated_bytes"`
	NextOffset           int64 `json:"next_offset"`
	Nodes                []struct{ Bytes int64 }
	Chunks               []struct {
		Offset, Length int64
		Range          struct{ ID string }
	}
}

func TestInfoLocatesChunksThroughClusterPathAndMount(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	const chunkSize, holeEndOffset = 4 * mebibyte, 1 << 40
	localPath := c.getMountPath(0, unsafeName)
	file, err := os.Create(localPath)
	require.NoError(t, err)
	for _, offset := range []int64{0, holeEndOffset} {
		_, err = file.WriteAt(generateBytes(2*chunkSize), offset)
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())

	var throughMount, throughCluster fileInfo
	c.decodeOutput(&throughMount, "info", localPath, "--offset", "4MiB", "--limit", "2")
	c.decodeOutput(&throughCluster, "info", "/"+unsafeName)
	assert.Equal(t, `"/`+escapedUnsafeName+`"`, throughCluster.Path)
	assert.Equal(t, throughMount.Inode, throughCluster.Inode)
	assert.Equal(t, []int64{holeEndOffset + 2*chunkSize, 4, holeEndOffset + chunkSize},
		[]int64{throughMount.SizeBytes, int64(throughMount.ChunkCount), throughMount.NextOffset})
	require.Len(t, throughCluster.Chunks, 4)
	assert.Equal(t, throughCluster.Chunks[1:3], throughMount.Chunks)
	assert.Equal(t, []int64{holeEndOffset, chunkSize}, []int64{throughMount.Chunks[1].Offset, throughMount.Chunks[1].Length})
	assert.Equal(t, []struct{ Bytes int64 }{{4 * chunkSize}, {4 * chunkSize}, {4 * chunkSize}}, throughMount.Nodes)
	ranges := c.runClient("status", "--ranges")
	assert.Regexp(t, throughMount.Chunks[0].Range.ID+` +data `, ranges)

	text := c.runClient("info", "nereid:/"+unsafeName, "--limit", "1")
	assert.Contains(t, text, escapedUnsafeName)
	assert.Contains(t, text, "--offset "+strconv.Itoa(chunkSize))
	assertFailure(t, c.newClientCommand(nil, "info", "/absent"+unsafeName), `"/absent`+escapedUnsafeName+`"`)
	assertFailure(t, c.newClientCommand(nil, "info", "."), "not inside a Nereid mount")
	assertFailure(t, startCluster(t, 3, 0).newClientCommand(nil, "info", localPath), "is not in the configured cluster")

	var small fileInfo
	writeFile(t, c.getMountPath(0, "small"), []byte("hello"))
	c.control("kill-node", "0")
	c.waitForHealth(3, "1 node down")
	c.decodeOutput(&small, "info", "/small")
	assert.Equal(t, []int64{5, 5}, []int64{small.InlineBytes, small.UnderReplicatedBytes})
	assert.Contains(t, c.runClient("info", localPath), "(down)")
}
