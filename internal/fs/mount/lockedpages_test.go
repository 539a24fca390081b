package mount_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	// pollerVariable marks the subprocess that polls a mapping.
	pollerVariable  = "NEREID_TEST_IS_POLLER"
	polledPageCount = 4
)

// pollMapping maps the file in the first line of the standard input, and keeps loading from each page but the first.
// It answers each further line after a store to all pages.
func pollMapping(t *testing.T) {
	input, length := bufio.NewScanner(os.Stdin), polledPageCount*os.Getpagesize()
	require.True(t, input.Scan())
	_, mapping := mapForWriting(t, input.Text(), length)
	for offset := os.Getpagesize(); offset < length; offset += os.Getpagesize() {
		go func() {
			for {
				atomic.LoadInt32((*int32)(unsafe.Pointer(&mapping[offset])))
			}
		}()
	}
	for input.Scan() {
		for page := range slices.Chunk(mapping, os.Getpagesize()) {
			page[len(page)-1]++
		}
		fmt.Println("stored")
	}
}

// Nothing can force the fault between two steps of the kernel's invalidation, so the test has many rounds.
func TestExpiryUnmapsPolledPagesThatAreUnderWriteback(t *testing.T) {
	if os.Getenv(pollerVariable) != "" {
		pollMapping(t)
		return
	}
	// A fork can deadlock once this process has opened a file of its own mount.
	poller := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout="+bodyTimeout.String())
	poller.Env = append(os.Environ(), pollerVariable+"=1")
	input, err := poller.StdinPipe()
	require.NoError(t, err)
	output, err := poller.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, poller.Start())
	defer func() { _, _ = poller.Process.Kill(), poller.Wait() }()
	file, length := startGrowingFile(t), polledPageCount*os.Getpagesize()
	file.write(t, make([]byte, length), 0)
	descriptor, answers := openFile(t, file.path, unix.O_RDONLY), bufio.NewScanner(output)
	require.NoError(t, getError(fmt.Fprintln(input, file.path)))

	residentSize := regexp.MustCompile(regexp.QuoteMeta(file.path) + `\n(?s:.*?)Rss: +(\d+)`)
	for roundIndex := 0; roundIndex < 100 && !t.Failed(); roundIndex++ {
		require.NoError(t, getError(fmt.Fprintln(input)))
		require.True(t, answers.Scan())
		_, release := blockNextCall(t, &file.afterWrite)
		time.AfterFunc(time.Second, release) // After a real expiry, the next call waits for that writeback.
		require.NoError(t, unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE))
		file.getCache().Expire()
		maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", poller.Process.Pid))
		require.NoError(t, err)
		var status unix.Cachestat_t
		require.NoError(t, unix.Cachestat(uint(descriptor), &unix.CachestatRange{}, &status, 0))
		release()
		if status.Writeback == polledPageCount { // The kernel or a real expiry can have written a page back earlier.
			assert.Equal(t, "0", string(residentSize.FindSubmatch(maps)[1]), "mapped KiB in round %d", roundIndex)
		}
	}
}
