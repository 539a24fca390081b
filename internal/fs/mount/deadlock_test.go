package mount_test

import (
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startLockCycle makes an owner on each mount wait for the other's lock, until the test ends. It returns the results of those waits.
func startLockCycle(t *testing.T, mounts mountPair, setCommand, waitCommand int) chan error {
	descriptors := openLockFiles(t, mounts)
	return startLockCycleOn(t, descriptors, descriptors, setCommand, waitCommand)
}

// openLockFiles opens one file on each mount, on which one process is a different lock owner.
func openLockFiles(t *testing.T, mounts mountPair) (descriptors [2]int) {
	for index, mountPoint := range mounts {
		descriptors[index] = openFile(t, mountPoint+"/file", unix.O_RDWR|unix.O_CREAT)
	}
	return descriptors
}

func startLockCycleOn(t *testing.T, holders, requesters [2]int, setCommand, waitCommand int) chan error {
	lockByte := func(descriptor, command int, lockType int16, offset int) error {
		return unix.FcntlFlock(uintptr(descriptor), command, &unix.Flock_t{Type: lockType, Start: int64(offset), Len: 1})
	}
	for index, descriptor := range holders {
		require.NoError(t, lockByte(descriptor, setCommand, unix.F_WRLCK, index))
	}
	results := make(chan error, len(requesters))
	var waiters sync.WaitGroup
	for index, descriptor := range requesters {
		waiters.Go(func() { results <- lockByte(descriptor, waitCommand, unix.F_WRLCK, 1-index) })
	}
	t.Cleanup(func() {
		for index, descriptor := range holders {
			assert.NoError(t, lockByte(descriptor, setCommand, unix.F_UNLCK, index))
		}
		waiters.Wait()
	})
	return results
}

func requireDeadlockError(t *testing.T, results chan error) {
	waitUntil(t, "a wait has ended", func() bool { return len(results) > 0 })
	require.ErrorIs(t, <-results, unix.EDEADLK)
}

func TestDeadlockOfRecordLocksIsDetected(t *testing.T) {
	mounts := startMountPair(t)
	// As on a local filesystem, another thread may release an OFD lock.
	require.NoError(t, unix.Mkdir(mounts[0]+"/descriptions", 0o755))
	descriptionResults := startLockCycle(t, mountPair{mounts[0] + "/descriptions", mounts[1] + "/descriptions"}, unix.F_OFD_SETLK, unix.F_OFD_SETLKW)
	results := startLockCycle(t, mounts, unix.F_SETLK, unix.F_SETLKW)
	requireDeadlockError(t, results)
	require.Never(t, func() bool { return len(results)+len(descriptionResults) > 0 }, time.Second, 100*time.Millisecond)
}

// Each signal restarts the call.
func TestDeadlockOfFrequentlyInterruptedWaitsIsDetected(t *testing.T) {
	results := startLockCycle(t, startMountPair(t), unix.F_SETLK, unix.F_SETLKW)
	defer repeatInBackground(t, func() {
		time.Sleep(50 * time.Millisecond)
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			_ = unix.Tgkill(os.Getpid(), threadID, unix.SIGURG)
		}
	})()
	requireDeadlockError(t, results)
}
