package acceptance

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

// streamSet extends the files "0", "1" and so on through mount 0.
type streamSet struct {
	// sizes holds the acknowledged bytes of each file.
	sizes     []atomic.Int64
	isStopped atomic.Bool
	writers   sync.WaitGroup
}

func startStreams(t *testing.T, streamCount, writeBytes int, writeInterval time.Duration) (*cluster, *streamSet) {
	c, streams := newCluster(t), &streamSet{sizes: make([]atomic.Int64, streamCount)}
	c.control("start", "--node-flag=--metrics-address=127.0.0.1:0", "--mount-flag=--metrics-address=127.0.0.1:0")
	t.Cleanup(streams.stopWriters)
	for index := range streamCount {
		file, err := os.OpenFile(c.getMountPath(0, strconv.Itoa(index)), os.O_WRONLY|os.O_CREATE, 0o644)
		require.NoError(t, err)
		streams.writers.Go(func() {
			defer func() { assert.NoError(t, file.Close()) }()
			content, data := workload.NewKeystream(strconv.Itoa(index)), make([]byte, writeBytes)
			for ticks := time.Tick(writeInterval); !streams.isStopped.Load(); <-ticks {
				content.Fill(data, streams.sizes[index].Load())
				if _, err := file.Write(data); !assert.NoError(t, err) {
					return
				}
				streams.sizes[index].Add(int64(writeBytes))
			}
		})
	}
	return c, streams
}

func (s *streamSet) stopWriters() {
	s.isStopped.Store(true)
	s.writers.Wait()
}

func (c *cluster) countDelegationEvents(event string) int {
	return int(c.sumSeries("nereid_delegation_"+event+"_total", "mount-0"))
}

// The tests of this file are not parallel. A child process of another test would close their descriptors at its exec, which returns delegations.

func TestListingOfActiveWritersRevokesNothing(t *testing.T) {
	const streamCount = 100
	c, streams := startStreams(t, streamCount, 4096, 20*time.Millisecond)
	list := exec.CommandContext(newCommandContext(t), "sh", "-c", `read start; for index in 1 2 3 4 5; do ls -l "$0"; done`, c.getMountPath(1, ""))
	var output strings.Builder
	list.Stdout = &output
	input, err := list.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, list.Start())
	waitUntil(t, "every file is delegated", func() bool {
		return c.countDelegationEvents("grants")-c.countDelegationEvents("returns") >= streamCount
	})
	minSizes := map[string]int64{}
	for index := range streamCount {
		minSizes[strconv.Itoa(index)] = streams.sizes[index].Load()
	}
	require.NoError(t, input.Close())
	require.NoError(t, list.Wait())
	streams.stopWriters()

	lines := regexp.MustCompile(`(?m)^-.*`).FindAllString(output.String(), -1)
	require.Len(t, lines, 5*streamCount)
	for _, line := range lines {
		fields := strings.Fields(line)
		size, err := strconv.ParseInt(fields[4], 10, 64)
		require.NoError(t, err)
		require.GreaterOrEqual(t, size, minSizes[fields[len(fields)-1]], line)
	}
	assert.Zero(t, c.countDelegationEvents("revocations"))
	assert.Zero(t, c.sumSeries("nereid_delegation_log_fences_total", "node-0", "node-1", "node-2"))
}

func TestManyStreamsFitInTheMemoryOfOneMount(t *testing.T) {
	const streamCount, limitBytes = 256, 256 * mebibyte
	c, streams := startStreams(t, streamCount, 64<<10, time.Millisecond)
	waitUntil(t, "every stream has had a grant, and the records exceed twice the limit", func() bool {
		return c.countDelegationEvents("grants") >= streamCount && c.countDelegationEvents("records")*64<<10 > 2*limitBytes
	})
	streams.stopWriters()

	var peakKibibytes int
	_, peakText, _ := strings.Cut(string(readFile(t, fmt.Sprintf("/proc/%d/status", c.getPID("mount-0")))), "VmHWM:")
	_, err := fmt.Sscan(peakText, &peakKibibytes)
	require.NoError(t, err)
	t.Logf("peak resident memory: %d MiB, with %d grants", peakKibibytes>>10, c.countDelegationEvents("grants"))
	assert.LessOrEqual(t, peakKibibytes<<10, limitBytes)
	for index := 0; index < streamCount; index += 16 {
		expected := workload.NewKeystream(strconv.Itoa(index)).GetSpan(0, streams.sizes[index].Load())
		require.NoError(t, workload.VerifyRead(expected, readFile(t, c.getMountPath(1, strconv.Itoa(index))), 0, expected.GetSize()+1))
	}
}
