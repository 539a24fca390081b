package soak

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

const (
	// hangTimeout exceeds every fault, and every sequence of request timeouts within one call.
	hangTimeout = 3 * time.Minute
	// splitReadLength is the length from which the kernel can split a read, whose buffer need not be aligned.
	splitReadLength = mebibyte - 4*kibibyte
	// requestTimeout is the least time after which a mount gives up on a request.
	requestTimeout = 20 * time.Second
)

// client makes and records calls on one mount, one at a time. It uses raw system
// calls, because package os retries, and continues after a short count.
type client struct {
	round      *round
	index      int
	mountIndex int
	random     *rand.Rand
	// creationTime precedes the opening of each descriptor of the client.
	creationTime time.Duration
}

// record runs one call, and checks that it is available.
func (c *client) record(name string, invoke func() error) history.Call {
	return c.recordWithLimit(name, stallLimit, invoke)
}

func (c *client) recordWithLimit(name string, limit time.Duration, invoke func() error) history.Call {
	run := c.round.run
	watchdog := time.AfterFunc(hangTimeout, func() {
		run.abort(fmt.Errorf("%s: %s on mount %d has not returned after %v", c.round.directory, name, c.mountIndex, hangTimeout))
	})
	defer watchdog.Stop()
	call := history.Call{Client: c.index, Mount: c.mountIndex, Start: run.getTime()}
	call.Err = invoke()
	call.End = run.getTime()

	run.report.addCount("calls", 1)
	if run.observeCall != nil && limit == stallLimit {
		run.observeCall(name, call)
	}
	if call.IsIndeterminate() {
		run.report.addCount("calls with an indeterminate outcome", 1)
	}
	if limit == stallLimit && !run.timeline.isCutOff(call) {
		run.report.raiseMaximum("longest call during "+run.timeline.getFaultName(call), call.End-call.Start)
	}
	if isMountDead(call) {
		// A descriptor on a killed mount stays dead after the mount has been replaced.
		if !run.timeline.isMountKilled(c.extendToCreation(call)) {
			run.addFinding(Availability, fmt.Errorf("%s: %s %v, but the mount was not killed", c.round.directory, name, call))
		}
		return call
	}
	if run.config.IsOverloaded {
		limit = hangTimeout // Overload may delay a call, but must not fail it.
	}
	if err := run.timeline.checkAvailability(call, limit); err != nil {
		run.addFinding(Availability, fmt.Errorf("%s: %s %w", c.round.directory, name, err))
	}
	return call
}

// extendToCreation returns call with an interval that covers the lifetime of the client's descriptors.
func (c *client) extendToCreation(call history.Call) history.Call {
	call.Start = c.creationTime
	return call
}

// expectSuccess reports whether call succeeded. A definite error is a violation.
func (c *client) expectSuccess(name string, call history.Call) bool {
	if call.Err != nil && !call.IsIndeterminate() {
		c.round.addViolation(fmt.Errorf("%s %v: unexpected error", name, call))
	}
	return call.Err == nil
}

// try records a call for which only a fault is a reason to fail, and reports whether it succeeded.
func (c *client) try(name string, invoke func() error) bool {
	return c.expectSuccess(name, c.record(name, invoke))
}

// getPath returns the path of name in the directory of the round.
func (c *client) getPath(name string) string {
	return c.round.run.cluster.getPath(c.mountIndex, c.round.directory+"/"+name)
}

func (c *client) open(name string, flags int) (descriptor int, isOpen bool) {
	isOpen = c.try("open "+name, func() (err error) {
		descriptor, err = unix.Open(c.getPath(name), flags|unix.O_CLOEXEC, 0o644)
		return err
	})
	return descriptor, isOpen
}

func (c *client) close(descriptor int) {
	c.try("close", func() error { return unix.Close(descriptor) })
}

// read is one pread. isPrefix is true if the count may be short because the mount lost the cluster midway.
func (c *client) read(descriptor, offset, length int) (data []byte, isPrefix bool, call history.Call) {
	data = make([]byte, length)
	call = c.record("pread", func() error {
		count, err := unix.Pread(descriptor, data, int64(offset))
		data = data[:max(0, count)]
		return err
	})
	c.round.run.report.addCount("bytes read", len(data))
	isPrefix = len(data) >= splitReadLength && len(data) < length &&
		(c.round.run.timeline.isCutOff(call) || call.End-call.Start > requestTimeout)
	return data, isPrefix, call
}

// write is one unrecorded pwrite. It appends if the descriptor has O_APPEND.
func (c *client) write(descriptor int, data []byte, offset int) error {
	count, err := unix.Pwrite(descriptor, data, int64(offset))
	c.round.run.report.addCount("bytes written", max(0, count))
	if err == nil && count != len(data) {
		return fmt.Errorf("%w: wrote %d of %d bytes", history.ErrIndeterminate, count, len(data))
	}
	return err
}

// runCommand records a nereid command. Its duration includes starting a process
// and connecting, so only its failure counts against availability.
func (c *client) runCommand(input []byte, arguments ...string) (output []byte, call history.Call) {
	commandClient := c.round.newClient(noMount)
	call = commandClient.recordWithLimit("nereid "+arguments[0], hangTimeout, func() (err error) {
		if output, err = c.round.run.cluster.RunCommand(bytes.NewReader(input), arguments...); err != nil {
			return fmt.Errorf("%w: %w", history.ErrIndeterminate, err)
		}
		return nil
	})
	return output, call
}

// list records listDirectory as one call.
func (c *client) list(descriptor int) (types map[string]uint8, isListed bool) {
	isListed = c.try("getdents", func() (err error) {
		types, err = listDirectory(descriptor)
		return err
	})
	return types, isListed
}

// listDirectory reads the open directory to its end, in several calls if it is large.
func listDirectory(descriptor int) (types map[string]uint8, err error) {
	const lengthOffset, typeOffset, nameOffset = 16, 18, 19 // struct linux_dirent64
	types = map[string]uint8{}
	buffer := make([]byte, 16*kibibyte)
	for {
		count, err := unix.Getdents(descriptor, buffer)
		if err != nil || count == 0 {
			delete(types, ".")
			delete(types, "..")
			return types, err
		}
		for entries := buffer[:count]; len(entries) > 0; entries = entries[int(entries[lengthOffset])|int(entries[lengthOffset+1])<<8:] {
			name := unix.ByteSliceToString(entries[nameOffset:])
			if _, isDuplicate := types[name]; isDuplicate {
				return nil, fmt.Errorf("name %q is listed twice", name)
			}
			types[name] = entries[typeOffset]
		}
	}
}

// isMountDead reports whether every later call on the same descriptor must fail too.
func isMountDead(call history.Call) bool {
	return errors.Is(call.Err, syscall.ENOTCONN) || errors.Is(call.Err, syscall.ECONNABORTED)
}

// pause sleeps for a random time below limit. Half of the pauses are skipped, so that calls come in bursts and race.
func (c *client) pause(limit time.Duration) {
	if c.random.IntN(2) == 0 {
		time.Sleep(time.Duration(c.random.Int64N(int64(limit))))
	}
}
