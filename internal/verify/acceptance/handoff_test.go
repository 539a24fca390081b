package acceptance

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// handoff is a running `nereid bench handoff --json`.
type handoff struct {
	command *exec.Cmd
	output  bytes.Buffer
}

func startHandoff(t *testing.T, arguments ...string) *handoff {
	h := &handoff{command: newCommand(t, append([]string{"bench", "handoff", "--json"}, arguments...)...)}
	h.command.Stdout, h.command.Stderr = &h.output, t.Output()
	require.NoError(t, h.command.Start())
	return h
}

func (h *handoff) requireVerified(t *testing.T, expectedFileCount int) {
	t.Helper()
	require.NoError(t, h.command.Wait(), "%s", &h.output)
	var result map[string]float64
	require.NoError(t, json.Unmarshal(h.output.Bytes(), &result))
	require.EqualValues(t, expectedFileCount, result["verified_file_count"])
	assert.Zero(t, result["error_count"]+result["mismatch_count"])
	assert.Positive(t, result["verified_gb_per_second"])
	t.Logf("%.3f GB/s, longest stall %.3f s", result["verified_gb_per_second"], result["longest_stall_seconds"])
}

func TestHandoffVerifiesLargeSmallAndUnalignedWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	for writeSize, fileSize := range map[string]string{"4MiB": "40MiB", "16KiB": "9MiB", "1000003": "21MB"} {
		startHandoff(t, c.getMountPath(0, ""), c.getMountPath(1, ""),
			"--workers", "2", "--file-size", fileSize, "--write-size", writeSize).requireVerified(t, 2)
	}
	entries, err := os.ReadDir(c.getMountPath(0, ""))
	require.NoError(t, err)
	assert.Empty(t, entries)
}

func TestHandoffCoordinatesParticipantsThroughFilesystem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	var participants []*handoff
	for index := range 2 {
		participants = append(participants, startHandoff(t, c.getMountPath(index, ""), "--workers", "2", "--file-size", "16MiB",
			"--run-name", "test", "--participants", "2", "--participant-index", strconv.Itoa(index)))
	}
	for _, participant := range participants {
		participant.requireVerified(t, 4)
	}
}

func TestHandoffHasNoErrorWhileNodeFails(t *testing.T) {
	for _, fault := range []string{"kill-node", "pause-node", "isolate-node"} {
		t.Run(fault, func(t *testing.T) {
			c := startCluster(t, 4, 2)
			running := startHandoff(t, c.getMountPath(0, ""), c.getMountPath(1, ""), "--workers", "4", "--files", "3", "--file-size", "32MiB")
			waitUntil(t, "the workers are writing", func() bool {
				paths, err := filepath.Glob(c.getMountPath(0, "*/file-*"))
				require.NoError(t, err)
				return len(paths) > 0
			})
			c.control(fault, "1")
			running.requireVerified(t, 12)
		})
	}
}
