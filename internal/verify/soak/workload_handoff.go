package soak

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

const (
	partialName = "partial"
	resultName  = "result"
	pollPause   = 40 * time.Millisecond
	// maxHandoffWrites bounds the calls for a file of up to 1 GiB, and so the duration of a round.
	maxHandoffWrites = 256
	maxCallLength    = 4 * mebibyte
)

// handoffWorkload writes a file, rewrites its middle, truncates it and renames
// it. Other mounts read it as soon as it appears, and once the rename has returned.
type handoffWorkload struct {
	minLength, maxLength int
}

type handoffRound struct {
	*round
	// length is the size before the truncation.
	length int
	file   workload.Handoff
	// isRenamed is set once the rename has returned or its effect has been observed.
	isRenamed atomic.Bool
}

func (w handoffWorkload) execute(r *round) outcome {
	clients := r.newClients(2)
	writer, poller := clients[0], clients[1]
	h := newHandoffRound(r, drawLogUniform(writer.random, w.minLength, w.maxLength))
	if !h.writePartial(writer) {
		return outcome{}
	}
	var group sync.WaitGroup
	var hasReturned atomic.Bool
	group.Go(func() {
		for !hasReturned.Load() && !h.isRenamed.Load() && h.verify(poller) {
			poller.pause(pollPause)
		}
	})
	if writer.try("rename", func() error { return unix.Rename(writer.getPath(partialName), writer.getPath(resultName)) }) {
		h.isRenamed.Store(true)
	}
	hasReturned.Store(true)
	r.retry(h.verify)
	group.Wait()
	return outcome{verify: h.verify, sizeBytes: h.length}
}

func newHandoffRound(r *round, length int) *handoffRound {
	size := int64(length)
	shape := workload.HandoffShape{InitialSize: size, RewriteStart: size / 3, RewriteEnd: size / 2, FinalSize: size - size/16}
	return &handoffRound{round: r, length: length, file: workload.NewHandoff(fmt.Sprint(r.seed), shape)}
}

func (h *handoffRound) getFinalLength() int { return int(h.file.GetSize()) }

func (h *handoffRound) writePartial(c *client) bool {
	descriptor, isOpen := c.open(partialName, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	if !isOpen {
		return false
	}
	defer c.close(descriptor)
	writeLength := min(maxCallLength, max([]int{16 * kibibyte, maxCallLength}[c.random.IntN(2)], h.length/maxHandoffWrites))
	recordCall := func(name string, invoke func() error) error {
		call := c.record(name, invoke)
		c.expectSuccess(name, call)
		return call.Err
	}
	write := func(data []byte, offset int64) error {
		return recordCall("pwrite", func() error { return c.write(descriptor, data, int(offset)) })
	}
	truncate := func(size int64) error {
		return recordCall("ftruncate", func() error { return unix.Ftruncate(descriptor, size) })
	}
	return h.file.WriteContent(make([]byte, min(writeLength, h.length)), write, truncate) == nil
}

// checkNames reports whether the old name is absent, which it must be once the rename has returned.
func (h *handoffRound) checkNames(c *client) (isPartialAbsent, isChecked bool) {
	wasRenamed := h.isRenamed.Load()
	partial := c.record("access", func() error { return unix.Access(c.getPath(partialName), unix.F_OK) })
	isPartialAbsent = errors.Is(partial.Err, unix.ENOENT)
	if !isPartialAbsent && !c.expectSuccess("access", partial) {
		return false, false
	}
	if !isPartialAbsent && wasRenamed {
		h.addViolation(fmt.Errorf("access %v found the old name after the rename", partial))
	}
	return isPartialAbsent, true
}

// verify checks that the file has exactly one of its two names, and under the final name its final content.
func (h *handoffRound) verify(c *client) bool {
	if isPartialAbsent, isChecked := h.checkNames(c); !isPartialAbsent {
		return isChecked
	}
	h.isRenamed.Store(true)
	descriptor, isOpen := c.open(resultName, unix.O_RDONLY)
	if !isOpen {
		return false
	}
	defer c.close(descriptor)
	readLength := []int{256 * kibibyte, maxCallLength}[c.random.IntN(2)]
	for offset := 0; offset <= h.getFinalLength(); offset += readLength {
		if !h.verifyInterval(c, descriptor, offset, min(readLength, h.getFinalLength()+1-offset)) {
			return false
		}
	}
	return true
}

// verifyInterval checks one read of the final file. It returns false if a fault prevented the check.
func (h *handoffRound) verifyInterval(c *client, descriptor, offset, length int) bool {
	data, isPrefix, call := c.read(descriptor, offset, length)
	if !c.expectSuccess("pread", call) || isPrefix {
		return false
	}
	if err := workload.VerifyRead(h.file, data, int64(offset), int64(length)); err != nil {
		h.addViolation(fmt.Errorf("read %v at offset %d of %d: %w", call, offset, h.getFinalLength(), err))
	}
	return true
}
