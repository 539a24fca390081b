package soak

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	smallFileLength  = 128 * kibibyte
	mediumFileLength = 128 * mebibyte
	// maxSendingCount bounds the files that a participant writes at once.
	maxSendingCount = 16
	inboxPause      = 100 * time.Millisecond

	// The names in an inbox: a round whose rename is imminent, the same with
	// renamedSuffix once it has returned, and endName after the last round.
	renamedSuffix = ".renamed"
	endName       = "end"
)

// drawFileLength returns a length under 128 KiB four times in five, and over half
// of maxLength once in 200. With a maxLength of 4 GiB, the mean is 19 MB.
func drawFileLength(random *rand.Rand, maxLength int) int {
	switch choice := random.IntN(200); {
	case choice < 160:
		return min(maxLength, drawLogUniform(random, 64, smallFileLength))
	case choice < 199:
		return min(maxLength, drawLogUniform(random, smallFileLength, mediumFileLength))
	default:
		return drawLogUniform(random, maxLength/2, maxLength)
	}
}

// newSharedHandoff returns the same file on every participant.
func (m *mixedRun) newSharedHandoff(directory string) *handoffRound {
	r := m.newRound(directory)
	return newHandoffRound(r, drawFileLength(rand.New(rand.NewPCG(r.seed, 0)), int(m.MaxFileSize)))
}

func (m *mixedRun) newInbox(participantIndex int) *round {
	inbox := m.newRound(fmt.Sprintf("inbox-%d", participantIndex%m.ParticipantCount))
	inbox.createDirectory()
	return inbox
}

func (r *round) createEmptyFile(name string) {
	r.changeOnce("mknod", unix.EEXIST, func(c *client) error { return unix.Mknod(c.getPath(name), unix.S_IFREG|0o644, 0) })
}

func (h *handoffRound) renameOnce() {
	h.changeOnce("rename", unix.ENOENT, func(c *client) error { return unix.Rename(c.getPath(partialName), c.getPath(resultName)) })
}

// sendHandoffs writes files for the next participant. No clock is compared: the
// name with renamedSuffix is created after the rename has returned, so whoever lists it must see the rename.
func (m *mixedRun) sendHandoffs() {
	inbox := m.newInbox(m.ParticipantIndex + 1)
	slots := make(chan struct{}, maxSendingCount)
	for index := 0; sleep(m.load, time.Duration(float64(time.Second)/m.FileRate)); index++ {
		slots <- struct{}{}
		go func() {
			defer func() { <-slots }()
			h := m.newSharedHandoff(fmt.Sprintf("handoff-%d-%d", m.ParticipantIndex, index))
			h.createDirectory()
			if !h.writePartial(h.newClients(1)[0]) {
				h.remove()
				return
			}
			inbox.createEmptyFile(h.directory)
			h.renameOnce()
			inbox.createEmptyFile(h.directory + renamedSuffix)
		}()
	}
	for range maxSendingCount {
		slots <- struct{}{}
	}
	inbox.createEmptyFile(endName)
}

// receiveHandoffs verifies and removes the files of the previous participant.
func (m *mixedRun) receiveHandoffs() {
	inbox := m.newInbox(m.ParticipantIndex)
	lastArrivalTime := time.Now()
	for isEnded := false; !isEnded && !inbox.hasViolation.Load() && sleep(m.lifetime, inboxPause); {
		var names map[string]uint8
		inbox.retry(func(c *client) (isListed bool) {
			if descriptor, isOpen := c.open(".", unix.O_RDONLY|unix.O_DIRECTORY); isOpen {
				defer c.close(descriptor)
				names, isListed = c.list(descriptor)
			}
			return isListed
		})
		for name := range names {
			lastArrivalTime = time.Now()
			if name == endName {
				isEnded = true
			} else if directory, isRenamed := strings.CutSuffix(name, renamedSuffix); isRenamed {
				m.acceptHandoff(inbox, directory)
			} else if _, isRenamed := names[name+renamedSuffix]; !isRenamed {
				// This leaves the state before the rename in the caches that will be checked.
				h := m.newSharedHandoff(name)
				h.checkNames(h.newClients(1)[0])
			}
		}
		if m.load.Err() != nil && time.Since(lastArrivalTime) > participantTimeout {
			m.abort(fmt.Errorf("the previous participant has sent no file for %v, and has not finished", participantTimeout))
		}
	}
}

func (m *mixedRun) acceptHandoff(inbox *round, directory string) {
	for _, name := range []string{directory, directory + renamedSuffix} {
		inbox.changeOnce("unlink", unix.ENOENT, func(c *client) error { return unix.Unlink(c.getPath(name)) })
	}
	m.startRound(func() (finish func()) {
		h := m.newSharedHandoff(directory)
		h.isRenamed.Store(true)
		defer m.report.addCount("bytes handed off", h.getFinalLength())
		return h.verifyOutcome("shared-handoff", outcome{verify: h.verify, sizeBytes: h.length})
	})
}

// ignoreErrno returns nil if err is errno.
func ignoreErrno(err error, errno unix.Errno) error {
	if errors.Is(err, errno) {
		return nil
	}
	return err
}
