package mount_test

import (
	"encoding/binary"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func setRecordLock(descriptor, command int, lockType int16, offset, length int64) error {
	return unix.FcntlFlock(uintptr(descriptor), command, &unix.Flock_t{Type: lockType, Start: offset, Len: length})
}

func TestBlockingLocksExcludeAcrossMounts(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		const workerCount, incrementCount = 4, 25
		for name, setLock := range map[string]func(descriptor int, isLocked bool) error{
			"flock": func(descriptor int, isLocked bool) error {
				return unix.Flock(descriptor, map[bool]int{true: unix.LOCK_EX, false: unix.LOCK_UN}[isLocked])
			},
			"ofd": func(descriptor int, isLocked bool) error {
				return setRecordLock(descriptor, unix.F_OFD_SETLKW, map[bool]int16{true: unix.F_WRLCK, false: unix.F_UNLCK}[isLocked], 0, 0)
			},
		} {
			path, _ := mounts.getPaths(name)
			writeFile(t, path, make([]byte, 8))
			runConcurrently(workerCount, func(index int) {
				descriptor := openFile(t, mounts[index%2]+"/"+name, unix.O_RDWR)
				for range incrementCount {
					require.NoError(t, setLock(descriptor, true))
					counter := binary.BigEndian.Uint64(readAt(t, descriptor, 8, 0))
					writeAt(t, descriptor, binary.BigEndian.AppendUint64(nil, counter+1), 0)
					require.NoError(t, setLock(descriptor, false))
				}
			})
			requireContent(t, path, binary.BigEndian.AppendUint64(nil, workerCount*incrementCount))
		}
	})
}

func TestAnyCloseReleasesPosixLocks(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		holderPath, otherPath := mounts.getPaths("file")
		holder, other := openFile(t, holderPath, unix.O_RDWR|unix.O_CREAT), openFile(t, otherPath, unix.O_RDWR)
		require.NoError(t, setRecordLock(holder, unix.F_SETLK, unix.F_WRLCK, 10, 20))
		require.ErrorIs(t, setRecordLock(other, unix.F_SETLK, unix.F_RDLCK, 29, 1), unix.EAGAIN)
		require.NoError(t, setRecordLock(other, unix.F_SETLK, unix.F_WRLCK, 30, 1))
		conflict := unix.Flock_t{Type: unix.F_RDLCK}
		require.NoError(t, unix.FcntlFlock(uintptr(other), unix.F_GETLK, &conflict))
		require.Equal(t, []int64{unix.F_WRLCK, 10, 20}, []int64{int64(conflict.Type), conflict.Start, conflict.Len})

		require.NoError(t, unix.Close(openDescriptor(t, holderPath, unix.O_RDONLY)))
		require.NoError(t, setRecordLock(other, unix.F_SETLK, unix.F_WRLCK, 0, 0))
	})
}

func TestLastCloseReleasesDescriptorLocks(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		holderPath, otherPath := mounts.getPaths("file")
		holder, other := openDescriptor(t, holderPath, unix.O_RDWR|unix.O_CREAT), openFile(t, otherPath, unix.O_RDWR)
		require.NoError(t, unix.Flock(holder, unix.LOCK_EX))
		require.NoError(t, setRecordLock(holder, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 0))
		duplicate, err := unix.Dup(holder)
		require.NoError(t, err)
		require.NoError(t, unix.Close(holder))
		require.ErrorIs(t, unix.Flock(other, unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
		require.ErrorIs(t, setRecordLock(other, unix.F_OFD_SETLK, unix.F_RDLCK, 0, 0), unix.EAGAIN)

		require.NoError(t, unix.Close(duplicate))
		require.NoError(t, unix.Flock(other, unix.LOCK_EX))
		require.NoError(t, setRecordLock(other, unix.F_OFD_SETLKW, unix.F_WRLCK, 0, 0))
	})
}

func TestSignalInterruptsLockWait(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		holderPath, waiterPath := mounts.getPaths("file")
		holder := openFile(t, holderPath, unix.O_RDWR|unix.O_CREAT)
		require.NoError(t, unix.Flock(holder, unix.LOCK_EX))
		// flock(1) implements its timeout with a signal that interrupts the call.
		waiter := exec.Command("flock", "--timeout", "0.2", "--conflict-exit-code", "42", waiterPath, "true")
		require.Error(t, waiter.Run())
		require.Equal(t, 42, waiter.ProcessState.ExitCode())

		require.NoError(t, unix.Flock(holder, unix.LOCK_UN))
		assert.NoError(t, unix.Flock(holder, unix.LOCK_EX|unix.LOCK_NB), "the interrupted waiter holds no lock")
	})
}
