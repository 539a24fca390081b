package caller

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// yieldCount bounds the retries that only yield the processor. A caller
	// normally blocks within microseconds of queueing its request.
	yieldCount = 50
	// pollInterval separates the later retries.
	pollInterval = 100 * time.Microsecond
	// runningTickCount is the CPU time, in 10 ms ticks, after which a thread that
	// has not blocked is known not to wait for a request, as after a readahead. Elapsed
	// time proves nothing, because a caller can be preempted for any duration before it blocks.
	runningTickCount = 3
	// blockTimeout bounds the wait for a thread that neither blocks nor runs.
	blockTimeout = 20 * time.Second
)

// systemCall is the content of /proc/TID/syscall.
type systemCall struct {
	// number is -1 for a thread that is blocked outside a system call.
	number    int64
	arguments [6]uint64
	// isCompat reports a call of a 32-bit program, which has been translated except for what its arguments point to.
	isCompat bool
	// isWorker reports a kernel thread or a worker of an io_uring.
	isWorker bool
	// isNumberUncertain reports an untranslated call whose arguments allow a 32-bit program, for which number means another call.
	isNumberUncertain bool
}

// readSystemCall returns the system call in which a thread is blocked.
func (i *Inspector) readSystemCall(threadID uint32) (systemCall, error) {
	if threadID == 0 {
		return systemCall{}, fmt.Errorf("%w: it is outside the PID namespace of the mount", ErrNotInspectable)
	}
	var buffer [256]byte
	var deadline time.Time
	var initialTickCount int64
	for retryCount := 0; ; retryCount++ {
		content, err := i.readCachedFile(threadFile{threadID, "syscall"}, buffer[:])
		if err != nil {
			return systemCall{}, err
		}
		if !bytes.HasPrefix(content, []byte("running")) {
			call, err := parseSystemCall(content)
			return translateCompatCall(call), err
		}
		if retryCount < yieldCount {
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
			continue
		}
		tickCount, err := readTickCount(threadID)
		switch {
		case err != nil:
			return systemCall{}, err
		case retryCount == yieldCount:
			initialTickCount, deadline = tickCount, time.Now().Add(blockTimeout)
		case tickCount-initialTickCount >= runningTickCount:
			return systemCall{}, fmt.Errorf("%w: thread %d does not wait for its request", ErrNotInspectable, threadID)
		case time.Now().After(deadline):
			return systemCall{}, fmt.Errorf("thread %d did not block within %s", threadID, blockTimeout)
		}
		time.Sleep(pollInterval)
	}
}

func parseSystemCall(content []byte) (systemCall, error) {
	// A worker has no stack pointer or program counter, and can show the registers of the thread that started it.
	if bytes.HasSuffix(content, []byte(" 0x0 0x0\n")) {
		return systemCall{number: -1, isWorker: true}, nil
	}
	field, remainder, _ := bytes.Cut(content, []byte(" "))
	number, err := strconv.ParseInt(string(field), 10, 64)
	call := systemCall{number: number}
	for index := 0; err == nil && number >= 0 && index < len(call.arguments); index++ {
		field, remainder, _ = bytes.Cut(remainder, []byte(" "))
		call.arguments[index], err = strconv.ParseUint(string(field), 0, 64)
	}
	if err != nil {
		return systemCall{}, fmt.Errorf("parse system call %q: %w", string(content), err)
	}
	return call, nil
}

// readTickCount returns the sum of utime and stime of proc_pid_stat(5).
func readTickCount(threadID uint32) (int64, error) {
	content, err := readFile(threadFile{threadID, "stat"})
	if err != nil {
		return 0, err
	}
	return parseTickCount(content)
}

// cutStatFields returns the fields of proc_pid_stat(5) from fieldNumber, which is at least 3.
func cutStatFields(content []byte, fieldNumber int) string {
	// The command name, field 2, is in parentheses and can contain any byte.
	const firstFieldNumber = 3
	fields := bytes.Fields(content[bytes.LastIndexByte(content, ')')+1:])
	return string(bytes.Join(fields[min(fieldNumber-firstFieldNumber, len(fields)):], []byte(" ")))
}

func parseTickCount(content []byte) (int64, error) {
	const userTimeFieldNumber = 14
	var userTickCount, systemTickCount int64
	if _, err := fmt.Sscan(cutStatFields(content, userTimeFieldNumber), &userTickCount, &systemTickCount); err != nil {
		return 0, fmt.Errorf("parse CPU time in %q: %w", content, err)
	}
	return userTickCount + systemTickCount, nil
}

// GetOpenFlags returns the flags of the open call in which a thread is blocked.
// isOpening is false if the thread is in another call or cannot be inspected.
func (i *Inspector) GetOpenFlags(threadID uint32) (flags int, isOpening bool) {
	call, err := i.readSystemCall(threadID)
	if err != nil {
		return 0, false
	}
	switch call.number {
	case systemCallOpen:
		return int(uint32(call.arguments[1])), true
	case unix.SYS_OPENAT:
		return int(uint32(call.arguments[2])), true
	case unix.SYS_OPENAT2:
		var encodedFlags [8]byte // The first member of struct open_how.
		err := readMemory(threadID, call.arguments[2], encodedFlags[:])
		return int(binary.NativeEndian.Uint64(encodedFlags[:])), err == nil
	}
	return 0, false
}
