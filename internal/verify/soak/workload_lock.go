package soak

import (
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

const (
	lockClientCount     = 5
	incrementsPerClient = 10
	lockHoldTime        = 150 * time.Millisecond
	counterLength       = 8
)

// lockRound increments a counter under an exclusive lock.
type lockRound struct {
	*round
	recorder[history.Increment]
	// usesFlock selects flock or OFD locks. POSIX locks belong to a process, so they would not exclude its clients.
	usesFlock bool
}

func executeLock(r *round) outcome {
	clients := r.newClients(lockClientCount)
	l := &lockRound{round: r, usesFlock: clients[0].random.IntN(2) == 0}
	runConcurrently(len(clients), func(index int) {
		c := clients[index]
		descriptor, isOpen := c.open(fileName, unix.O_RDWR|unix.O_CREAT)
		if !isOpen {
			return
		}
		// After any failure, closing is what releases the lock.
		defer c.close(descriptor)
		for count := 0; count < incrementsPerClient && l.incrementCounter(c, descriptor); count++ {
			c.pause(lockHoldTime)
		}
	})
	if len(l.operations) == 0 {
		return outcome{}
	}
	return outcome{verify: l.verify, sizeBytes: counterLength}
}

func (l *lockRound) setLock(descriptor int, lockType int16) (err error) {
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		switch {
		case !l.usesFlock:
			err = unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLKW, &unix.Flock_t{Type: lockType, Len: counterLength})
		case lockType == unix.F_UNLCK:
			err = unix.Flock(descriptor, unix.LOCK_UN)
		default:
			err = unix.Flock(descriptor, unix.LOCK_EX)
		}
	}
	return err
}

func readCounter(c *client, descriptor int) (value uint64, isRead bool) {
	data, _, call := c.read(descriptor, 0, counterLength)
	return binary.LittleEndian.Uint64(append(data, make([]byte, counterLength)...)), c.expectSuccess("pread", call)
}

func (l *lockRound) incrementCounter(c *client, descriptor int) bool {
	// The wait can also include every critical section of the other clients.
	waitLimit := lockWaitLimit + lockClientCount*incrementsPerClient*lockHoldTime/4
	lock := c.recordWithLimit("lock", waitLimit, func() error { return l.setLock(descriptor, unix.F_WRLCK) })
	if !c.expectSuccess("lock", lock) {
		return false
	}
	value, isRead := readCounter(c, descriptor)
	if !isRead {
		return false
	}
	c.pause(lockHoldTime)
	write := c.record("pwrite", func() error { return c.write(descriptor, binary.LittleEndian.AppendUint64(nil, value+1), 0) })
	l.add(history.Increment{Lock: lock, Write: write, Value: value})
	return c.expectSuccess("pwrite", write) && c.try("unlock", func() error { return l.setLock(descriptor, unix.F_UNLCK) })
}

func (l *lockRound) verify(c *client) bool {
	descriptor, isOpen := c.open(fileName, unix.O_RDONLY)
	if !isOpen {
		return false
	}
	defer c.close(descriptor)
	value, isRead := readCounter(c, descriptor)
	if isRead {
		l.addViolation(history.CheckCounter(l.operations, value))
	}
	return isRead
}
