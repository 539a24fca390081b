package readgate

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

var errOutdated = errors.New("the cache is outdated")

func requireDenial(t *testing.T, err error) {
	t.Helper()
	require.Contains(t, []error{unix.EIO, unix.EPERM}, err)
}

func TestGateClosesAndReopensForEveryKernelMount(t *testing.T) {
	m, bindPoint := startGatedMount(t, t.TempDir(), false), t.TempDir()
	require.NoError(t, unix.Mount(m.mountPoint, bindPoint, "", unix.MS_BIND, ""))
	defer func() { assert.NoError(t, unix.Unmount(bindPoint, unix.MNT_DETACH)) }()
	descriptors := []int{openNode(t, m.mountPoint, fileNodeID), openNode(t, bindPoint, fileNodeID)}
	countEventsOfReads := func() int64 {
		m.eventCount.Store(0)
		for index := range 100 {
			require.NoError(t, readFile(descriptors[index%len(descriptors)]))
		}
		return m.eventCount.Load()
	}
	require.EqualValues(t, 1, countEventsOfReads(), "only the first read through the bind mount")

	m.expireCaches()
	for _, descriptor := range descriptors {
		result := startRead(descriptor)
		receiveValue(t, m.admissions).result <- nil
		require.NoError(t, receiveValue(t, result))
		result = startRead(descriptor)
		receiveValue(t, m.admissions).result <- errOutdated
		requireDenial(t, receiveValue(t, result))
	}
	m.isExpired.Store(false)
	require.EqualValues(t, len(descriptors), countEventsOfReads())
}

func TestEventNamesNodeAndThreadOfEachKindOfRead(t *testing.T) {
	m := startGatedMount(t, t.TempDir(), false)
	source := openNode(t, m.mountPoint, fileNodeID)
	target, err := unix.Open(fmt.Sprint(m.mountPoint, "/", otherNodeID), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(target)
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	require.NoError(t, readFile(source))
	m.expireCaches()
	for name, call := range map[string]func(offset int64) (int, error){
		"pread":           func(offset int64) (int, error) { return unix.Pread(source, make([]byte, 1), offset) },
		"sendfile":        func(offset int64) (int, error) { return unix.Sendfile(pipe[1], source, &offset, 1) },
		"copy_file_range": func(offset int64) (int, error) { return unix.CopyFileRange(source, &offset, target, nil, 1, 0) },
	} {
		for _, offset := range []int64{0, int64(len(fileContent))} {
			var threadID atomic.Uint32
			result := startCall(func() error {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				threadID.Store(uint32(unix.Gettid()))
				_, err := call(offset)
				return err
			})
			waiting := receiveValue(t, m.admissions)
			require.Equal(t, Event{NodeID: fileNodeID, ThreadID: threadID.Load()}, waiting.Event, "%s at offset %d", name, offset)
			waiting.result <- errOutdated
			requireDenial(t, receiveValue(t, result))
		}
	}
}

func TestBlockedOpensOfEventsDelayNoOtherFile(t *testing.T) {
	const blockedCount = 40
	m := startGatedMount(t, t.TempDir(), false)
	blocked, other := openNode(t, m.mountPoint, fileNodeID), openNode(t, m.mountPoint, otherNodeID)
	var openCount atomic.Int32
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	m.beforeOwnOpen.Store(new(func(nodeID uint64) {
		if nodeID == fileNodeID {
			openCount.Add(1)
			<-released
		}
	}))
	m.expireCaches()
	var results []<-chan error
	for range blockedCount {
		results = append(results, startRead(blocked))
	}
	waitUntil(t, "each event is being read", func() bool { return openCount.Load() == blockedCount })
	result := startRead(other)
	receiveValue(t, m.admissions).result <- nil
	require.NoError(t, receiveValue(t, result))

	m.isExpired.Store(false)
	release()
	for _, result := range results {
		require.NoError(t, receiveValue(t, result))
	}
}

// An overflow, at which the kernel permits the call, would take 16,385 blocked threads.
func TestEventQueueIsUnlimited(t *testing.T) {
	m := startGatedMount(t, t.TempDir(), false)
	_, description, _ := strings.Cut(readText(t, fmt.Sprint("/proc/self/fdinfo/", m.gate.group.Fd())), "fanotify flags:")
	var flags uint
	_, err := fmt.Sscanf(description, "%x", &flags)
	require.NoError(t, err)
	require.NotZero(t, flags&unix.FAN_UNLIMITED_QUEUE)
}

func TestFIFOWithoutWriterPassesClosedGate(t *testing.T) {
	m := startGatedMount(t, t.TempDir(), false)
	descriptor := openNode(t, m.mountPoint, fifoNodeID)
	m.expireCaches()
	require.NoError(t, receiveValue(t, startCall(func() error {
		_, err := unix.Read(descriptor, make([]byte, 1))
		return err
	})))
	require.Zero(t, m.eventCount.Load())
}

func TestHolderOfWriteLeasePassesClosedGate(t *testing.T) {
	m := startGatedMount(t, t.TempDir(), false)
	descriptor := openNode(t, m.mountPoint, fileNodeID)
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_WRLCK)
	require.NoError(t, err)
	m.expireCaches()
	m.isExpired.Store(false)
	knownbug.ExpectFailure(t, "T91", func() error { return readFile(descriptor) })
}

func TestMachineCanHaveThreeHundredGates(t *testing.T) {
	requirePrivileges(t)
	if err := unix.Access("/proc/sys/fs/fanotify/max_user_groups", unix.W_OK); err != nil {
		t.Skip("the group limit is not writable: ", err)
	}
	var gates []*Gate
	for range 300 {
		if gate, err := New(slog.Default()); assert.NoError(t, err) {
			gates = append(gates, gate)
		}
	}
	var stopping sync.WaitGroup
	for _, gate := range gates {
		stopping.Go(gate.Stop)
	}
	stopping.Wait()
}

func TestGuardClosesGateOfStoppedProcessAndFreesCallersOfKilledOne(t *testing.T) {
	const mountPointVariable = "NEREID_TEST_GATED_MOUNT_POINT"
	if mountPoint := os.Getenv(mountPointVariable); mountPoint != "" {
		fmt.Println(startGatedMount(t, mountPoint, true).gate.group.Fd())
		_, _ = io.ReadAll(os.Stdin)
		return
	}
	requirePrivileges(t)
	mountPoint := t.TempDir()
	server := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	server.Env = append(os.Environ(), mountPointVariable+"="+mountPoint)
	_, inputError := server.StdinPipe()
	output, outputError := server.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, server.Start()))
	defer func() {
		_ = server.Process.Kill()
		assert.NoError(t, fusedev.Detach(mountPoint))
		_ = server.Wait()
	}()
	groupDescriptor, _, err := bufio.NewReader(output).ReadLine()
	require.NoError(t, err)
	descriptor := openNode(t, mountPoint, fileNodeID)
	require.NoError(t, readFile(descriptor), "this read caches the page")

	require.NoError(t, server.Process.Signal(unix.SIGSTOP))
	require.NoError(t, unix.Waitid(unix.P_PID, server.Process.Pid, nil, unix.WSTOPPED, nil))
	waitUntil(t, "the guard has closed the gate", func() bool {
		return !strings.Contains(readText(t, fmt.Sprintf("/proc/%d/fdinfo/%s", server.Process.Pid, groupDescriptor)), "fanotify mnt_id:")
	})
	threadIDs := make(chan int, 1)
	result := startCall(func() error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- unix.Gettid()
		return readFile(descriptor)
	})
	waitPath := fmt.Sprintf("/proc/self/task/%d/wchan", <-threadIDs)
	waitUntil(t, "the read of the cached page waits", func() bool { return strings.Contains(readText(t, waitPath), "fanotify") })

	require.NoError(t, server.Process.Kill())
	waitUntil(t, "the read has returned", func() bool { return len(result) > 0 })
}
