package mount_test

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// countCachedPages returns the number of pages of m that are in the page cache, and have their bytes.
func (m childMapping) countCachedPages(t *testing.T) int {
	residency := childMapping{process: m.process, length: (m.length + os.Getpagesize() - 1) / os.Getpagesize()}
	require.NoError(t, m.process.callFunction(&residency.address, "call_libc", "mmap", 0, residency.length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, -1, 0))
	require.NoError(t, m.process.callFunction(nil, "call_libc", "mincore", m.address, m.length, residency.address))
	flags := residency.loadBytes(t)
	require.NoError(t, m.process.callFunction(nil, "call_libc", "munmap", residency.address, residency.length))
	return len(flags) - bytes.Count(flags, []byte{0})
}

// stopProcess stops server until resume, or the end of the test.
func stopProcess(t *testing.T, server *exec.Cmd) (resume func()) {
	resume = func() { _ = server.Process.Signal(unix.SIGCONT) }
	t.Cleanup(resume)
	require.NoError(t, server.Process.Signal(unix.SIGSTOP))
	// waitid would also wait for a thread in a call on its own mount, which stops only when that call returns.
	waitUntil(t, "each thread is stopped or in an uninterruptible call", func() bool {
		statuses := listThreadFiles(server.Process.Pid, "status")
		countThreads := func(state string) int { return strings.Count(strings.Join(statuses, ""), "\nState:\t"+state) }
		return countThreads("T") > 0 && countThreads("T")+countThreads("D") == len(statuses)
	})
	return resume
}

// startBlockedLoad returns once a load of m waits in the kernel, and fails the test if it returns instead.
func (m childMapping) startBlockedLoad(t *testing.T) (waitForBytes func() []byte) {
	var processID, callIndex int
	require.NoError(t, m.process.callFunction(&processID, "call_libc", "getpid"))
	countBlockedThreads := func() int {
		return len(slices.DeleteFunc(listThreadFiles(processID, "wchan"), func(function string) bool {
			return !strings.Contains(function, "folio") && !strings.Contains(function, "request_wait_answer")
		}))
	}
	formerCount := countBlockedThreads()
	require.NoError(t, m.process.callFunction(&callIndex, "start_call", "load_concurrently", m.address, m.length))
	waitUntil(t, "the load waits", func() bool { return countBlockedThreads() > formerCount })
	return func() (data []byte) {
		require.NoError(t, m.process.callFunction(&data, "wait_for_call", callIndex))
		return data
	}
}

func TestStoppedMountDropsPagesAroundBlockedRead(t *testing.T) {
	server, mountPoint := startMountProcess(t, func(*testcluster.Cluster, *mount.Mount) {})
	if server == nil {
		return
	}
	const length, missingOffset = 4 * mebibyte, 2 * mebibyte
	mapper, data := startMapperProcess(t), generateBytes(length)
	writeFile(t, mountPoint+"/file", data)
	mapping := mapper.mapFile(t, mapper.openFile(t, mountPoint+"/file", unix.O_RDONLY), length, unix.PROT_READ)
	require.NoError(t, mapper.callFunction(nil, "call_libc", "madvise", mapping.address, length, unix.MADV_RANDOM))
	for _, offset := range []int{0, missingOffset - os.Getpagesize(), missingOffset + os.Getpagesize(), length - 1} {
		mapping.getInterval(offset, 1).requireBytes(t, data[offset:][:1])
	}
	resume := stopProcess(t, server)
	waitForBytes := mapping.getInterval(missingOffset, 1).startBlockedLoad(t)
	waitUntil(t, "the guard has dropped the pages", func() bool { return mapping.countCachedPages(t) == 0 })
	resume()
	require.Equal(t, data[missingOffset:][:1], waitForBytes())
	mapping.requireBytes(t, data)
}

// stopWithDirtyPages stops a mount that has every second page of the returned mapping dirty, and waits until the guard has reached every page.
func stopWithDirtyPages(t *testing.T, server *exec.Cmd, path string) (mapping childMapping, expected []byte, resume func()) {
	const dirtyPageCount = 20
	pageLength := os.Getpagesize()
	mapper, expected := startMapperProcess(t), generateBytes(2*dirtyPageCount*pageLength)
	writeFile(t, path, expected)
	mapping = mapper.mapForWriting(t, path, len(expected))
	mapping.requireBytes(t, expected)
	for offset := 0; offset < len(expected); offset += 2 * pageLength {
		expected[offset]++
		mapping.storeByte(t, offset, expected[offset])
	}
	resume = stopProcess(t, server)
	waitUntil(t, "the guard has dropped all pages", func() bool { return mapping.countCachedPages(t) == 0 })
	return mapping, expected, resume
}

func TestStoppedMountBlocksDirtyPagesAndKeepsTheirStores(t *testing.T) {
	requireWritableMappings(t)
	server, mountPoint := startMountProcess(t, func(*testcluster.Cluster, *mount.Mount) {})
	if server == nil {
		return
	}
	mapping, expected, resume := stopWithDirtyPages(t, server, mountPoint+"/file")
	waitForBytes := mapping.getInterval(0, 1).startBlockedLoad(t)
	resume()
	require.Equal(t, expected[:1], waitForBytes())
	require.NoError(t, mapping.syncStores())
	requireContent(t, mountPoint+"/file", expected)
}

func TestGuardAbortsMountThatIsKilledWhileStopped(t *testing.T) {
	requireWritableMappings(t)
	server, mountPoint := startMountProcess(t, func(*testcluster.Cluster, *mount.Mount) {})
	if server == nil {
		return
	}
	guardID := findGuard(t, server.Process.Pid)
	mapping, _, _ := stopWithDirtyPages(t, server, mountPoint+"/file")
	require.NoError(t, server.Process.Kill())
	waitUntilExited(t, guardID)
	require.Zero(t, mapping.countCachedPages(t))
}
