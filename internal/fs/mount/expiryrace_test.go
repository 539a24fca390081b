package mount_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	// pollerVariable marks the subprocess that polls a mapping.
	pollerVariable  = "NEREID_TEST_IS_POLLER"
	polledPageCount = 64
)

// pollMapping maps the file in the first line of the standard input, and keeps loading from each page.
// It answers each further line after a store to all pages.
func pollMapping(t *testing.T) {
	input := bufio.NewScanner(os.Stdin)
	require.True(t, input.Scan())
	_, mapping := mapForWriting(t, input.Text(), polledPageCount*os.Getpagesize())
	for range 3 {
		go func() {
			for offset := 0; ; offset = (offset + os.Getpagesize()) % len(mapping) {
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

// Nothing can force the fault between two steps of the kernel's invalidation, so the test has many pages and several rounds.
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

	file, expected := startGrowingFile(t), make([]byte, polledPageCount*os.Getpagesize())
	defer file.cluster.Heal()
	file.write(t, expected, 0)
	answers := bufio.NewScanner(output)
	require.NoError(t, getError(fmt.Fprintln(input, file.path)))
	residentSize := regexp.MustCompile(regexp.QuoteMeta(file.path) + `\n(?s:.*?)Rss: +(\d+)`)
	for range 5 {
		require.NoError(t, getError(fmt.Fprintln(input)))
		require.True(t, answers.Scan())
		for page := range slices.Chunk(expected, os.Getpagesize()) {
			page[len(page)-1]++
		}
		file.cluster.Network.Isolate(file.mountClient.Name)
		expected[0]++
		file.write(t, expected[:1], 0) // This returns once the mount's subscription has expired.
		waitUntil(t, "no page is mapped", func() bool {
			maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", poller.Process.Pid))
			return err == nil && string(residentSize.FindSubmatch(maps)[1]) == "0"
		})
		file.cluster.Heal()
		requireContent(t, file.path, expected)
	}
}

// The splice has passed the read gate, and waits for its first page.
func TestSpliceThatPrecedesAnExpiryDoesNotEndInZeros(t *testing.T) {
	file, pageLength := startGrowingFile(t), os.Getpagesize()
	expected := slices.Concat(generateBytes(pageLength), []byte("old"))
	file.write(t, expected, 0)
	descriptor, mapping := mapForWriting(t, file.path, len(expected))
	copy(expected[pageLength:], "new")
	copyInKernel(t, mapping[pageLength:], expected[pageLength:])
	pageRead, releaseRead := blockNextCall(t, &file.beforeRead)
	getResult := startSplice(t, descriptor)
	pageRead.wait(t, "page read")
	file.expireCaches()
	releaseRead()
	require.Equal(t, expected, getResult())
}

// The splice has passed the read gate, and reads its page once its pipe has space.
func TestSpliceThatWaitsForItsPipeDoesNotEndInZeros(t *testing.T) {
	file := startGrowingFile(t)
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	pipeReader := os.NewFile(uintptr(pipe[0]), "pipe")
	defer pipeReader.Close()
	capacity, err := unix.FcntlInt(uintptr(pipe[1]), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	require.NoError(t, getError(unix.Write(pipe[1], make([]byte, capacity))))

	threadIDs, results := make(chan int, 1), make(chan error, 1)
	file.calls.Go(func() {
		defer unix.Close(pipe[1])
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- unix.Gettid()
		results <- getError(unix.Sendfile(pipe[1], file.descriptor, new(int64), capacity))
	})
	waitChannelPath := fmt.Sprintf("/proc/self/task/%d/wchan", <-threadIDs)
	waitUntil(t, "the splice waits for its pipe", func() bool {
		function, _ := os.ReadFile(waitChannelPath)
		return strings.Contains(string(function), "pipe")
	})
	copyInKernel(t, file.mapping[:len("new")], []byte("new"))
	file.cluster.Network.Isolate(file.mountClient.Name)
	defer file.cluster.Heal()
	file.write(t, []byte("old"), 0) // This returns once the mount's subscription has expired.
	require.NoError(t, getError(io.ReadFull(pipeReader, make([]byte, capacity))))
	time.Sleep(unblockedCallDelay)
	file.cluster.Heal()
	require.NoError(t, <-results)
	spliced, err := io.ReadAll(pipeReader)
	require.NoError(t, err)
	require.Equal(t, "new", string(spliced))
}

func TestStoresToAnUnreturnedAppendSurviveAnEarlierTruncation(t *testing.T) {
	file := startGrowingFile(t)
	file.write(t, []byte("removed"), int64(len("old")))
	require.NoError(t, unix.Ftruncate(file.descriptor, int64(len("old"))))
	file.commitAppend(t)
	requireMapped(t, []byte("oldnew"), file.mapping)
	copyInKernel(t, file.mapping, []byte("old\x00!!"))
	file.calls.Wait()
	requireContent(t, file.path, []byte("old\x00!!"))
}
