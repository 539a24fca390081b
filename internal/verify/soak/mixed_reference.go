package soak

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

const (
	referenceCount     = 8
	maxReferenceLength = 128 * mebibyte
	referencePause     = time.Second
	// participantTimeout bounds a wait for another participant, which may be writing its largest file.
	participantTimeout = 15 * time.Minute
)

// readReferences reads parts of a few files that all participants share, on every mount, and mostly of the first file.
func (m *mixedRun) readReferences() {
	references := make([]*handoffRound, referenceCount)
	for index := range references {
		h := newHandoffRound(m.newRound(fmt.Sprintf("reference-%d", index)), min(maxReferenceLength, int(m.MaxFileSize)))
		references[index] = h
		if index%m.ParticipantCount == m.ParticipantIndex {
			h.createDirectory()
			h.retry(func(c *client) bool {
				return c.try("unlink", func() error { return ignoreErrno(unix.Unlink(c.getPath(partialName)), unix.ENOENT) }) && h.writePartial(c)
			})
			h.renameOnce()
		}
	}
	for _, h := range references {
		h.waitForFile(resultName)
	}
	readers := references[0].newClients(len(m.Directories))
	runConcurrently(len(readers), func(index int) {
		// The first read is made even if the creation of the files has outlasted the load.
		for reader, isFirst := readers[index], true; isFirst || m.load.Err() == nil; isFirst = false {
			h := references[drawSkewed(reader.random, referenceCount)]
			c := h.newClient(reader.mountIndex)
			if descriptor, isOpen := c.open(resultName, unix.O_RDONLY); isOpen {
				if h.verifyInterval(c, descriptor, reader.random.IntN(h.getFinalLength()), drawLogUniform(reader.random, 4*kibibyte, mebibyte)) {
					m.report.addCount("reference reads", 1)
				}
				c.close(descriptor)
			}
			reader.pause(m.scaleInterval(referencePause))
		}
	})
}

// waitForFile waits until another participant has created name, and aborts the run if none does.
func (r *round) waitForFile(name string) {
	c := r.newClients(1)[0]
	for startTime := time.Now(); c.record("access", func() error { return unix.Access(c.getPath(name), unix.F_OK) }).Err != nil; {
		if time.Since(startTime) > participantTimeout {
			r.run.abort(fmt.Errorf("no participant has created %s/%s within %v", r.directory, name, participantTimeout))
		}
		if !sleep(r.run.lifetime, retryDelay) {
			return
		}
	}
}
