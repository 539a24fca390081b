package soak

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/soak/history"
)

const (
	partialName = "partial"
	resultName  = "result"
	pollPause   = 40 * time.Millisecond
	// maxHandoffWrites bounds the calls for one file, and so the duration of a round.
	maxHandoffWrites = 256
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
	// isRenamed is set once the rename has returned or its effect has been observed.
	isRenamed atomic.Bool
}

func (w handoffWorkload) execute(r *round) outcome {
	clients := r.newClients(2)
	writer, poller := clients[0], clients[1]
	h := &handoffRound{round: r, length: drawLogUniform(writer.random, w.minLength, w.maxLength)}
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

func (h *handoffRound) getMiddle() (start, end int) { return h.length / 3, h.length / 2 }

func (h *handoffRound) getFinalLength() int { return h.length - h.length/16 }

// generateContent returns the file after its first pass, or with isRewritten after its second.
func (h *handoffRound) generateContent(isRewritten bool) []byte {
	content := make([]byte, h.length)
	h.pattern.FillBlock(content, 1, 0)
	if start, end := h.getMiddle(); isRewritten {
		h.pattern.FillBlock(content[start:end], 2, 0)
	}
	return content
}

func (h *handoffRound) writePartial(c *client) bool {
	descriptor, isOpen := c.open(partialName, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	if !isOpen {
		return false
	}
	defer c.close(descriptor)
	writeLength := max([]int{16 * kibibyte, 4 * mebibyte}[c.random.IntN(2)], h.length/maxHandoffWrites)
	writeInterval := func(content []byte, start, end int) bool {
		for offset := start; offset < end; offset += writeLength {
			if !c.try("pwrite", func() error { return c.write(descriptor, content[offset:min(end, offset+writeLength)], offset) }) {
				return false
			}
		}
		return true
	}
	start, end := h.getMiddle()
	return writeInterval(h.generateContent(false), 0, h.length) && writeInterval(h.generateContent(true), start, end) &&
		c.try("ftruncate", func() error { return unix.Ftruncate(descriptor, int64(h.getFinalLength())) })
}

// verify checks that the file has exactly one of its two names, and under the final name its final content.
func (h *handoffRound) verify(c *client) bool {
	wasRenamed := h.isRenamed.Load()
	partial := c.record("access", func() error { return unix.Access(c.getPath(partialName), unix.F_OK) })
	isPartialAbsent := errors.Is(partial.Err, unix.ENOENT)
	if !isPartialAbsent && !c.expectSuccess("access", partial) {
		return false
	}
	if !isPartialAbsent {
		if wasRenamed {
			h.addViolation(fmt.Errorf("access %v found the old name after the rename", partial))
		}
		return true
	}
	h.isRenamed.Store(true)
	descriptor, isOpen := c.open(resultName, unix.O_RDONLY)
	if !isOpen {
		return false
	}
	defer c.close(descriptor)
	expected := h.generateContent(true)[:h.getFinalLength()]
	readLength := []int{256 * kibibyte, 4 * mebibyte}[c.random.IntN(2)]
	for offset := 0; offset <= len(expected); offset += readLength {
		data, isPrefix, call := c.read(descriptor, offset, min(readLength, len(expected)+1-offset))
		if !c.expectSuccess("pread", call) || isPrefix {
			return false
		}
		if err := history.CompareBytes(expected[offset:min(len(expected), offset+readLength)], data); err != nil {
			h.addViolation(fmt.Errorf("read %v at offset %d of %d: %w", call, offset, len(expected), err))
		}
	}
	return true
}
