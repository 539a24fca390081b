package soak

import (
	"bytes"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

const (
	sequenceFileCount = 5
	// The snapshot begins after sequenceLeadCount writes, which earn each file a write delegation.
	sequenceLeadCount     = 10 * sequenceFileCount
	maxSequenceWriteCount = 1000
)

// sequenceRound extends files in several directories and on several mounts in turn, one write at a time, during
// a snapshot. Only the program orders those writes, so their timestamps can disagree with that order.
type sequenceRound struct {
	roundSnapshot
	writes []history.SequenceWrite
	// cachingMount has read the snapshot, and its caches would hide a loss of the bytes.
	cachingMount int
}

func getSequenceFileName(fileIndex int) string { return fmt.Sprint(fileIndex, "/file") }

// generateWrite returns the bytes of a write. A few are too long to be inline.
func (s *sequenceRound) generateWrite(writeIndex int) []byte {
	data := make([]byte, 256)
	if writeIndex%97 == 0 {
		data = make([]byte, 160*kibibyte)
	}
	s.round.content.FillRecord(data, uint32(writeIndex+1))
	return data
}

func executeSequenceSnapshot(r *round) outcome {
	s := &sequenceRound{roundSnapshot: roundSnapshot{round: r}, cachingMount: noMount}
	clients := r.newClients(sequenceFileCount)
	var descriptors, sizes [sequenceFileCount]int
	for index, c := range clients {
		isOpen := c.try("mkdir", func() error { return unix.Mkdir(c.getPath(fmt.Sprint(index)), 0o755) })
		if isOpen {
			descriptors[index], isOpen = c.open(getSequenceFileName(index), unix.O_WRONLY|unix.O_CREAT)
		}
		if !isOpen {
			return outcome{}
		}
		defer c.close(descriptors[index])
	}
	var creation sync.WaitGroup
	for writeIndex, isLast := 0, false; writeIndex < maxSequenceWriteCount && !isLast; writeIndex++ {
		if writeIndex == sequenceLeadCount {
			creation.Go(s.create)
		}
		index, data := writeIndex%sequenceFileCount, s.generateWrite(writeIndex)
		isLast = s.hasReturned.Load()
		call := clients[index].record("pwrite", func() error { return clients[index].write(descriptors[index], data, sizes[index]) })
		s.writes, sizes[index] = append(s.writes, history.SequenceWrite{Call: call}), sizes[index]+len(data)
		isLast = !clients[index].expectSuccess("pwrite", call) || isLast
	}
	if creation.Wait(); !s.hasReturned.Load() || s.creation.Err != nil {
		return outcome{}
	}
	// From here on, only the snapshot retains the bytes.
	for index, c := range clients {
		c.try("ftruncate", func() error { return unix.Ftruncate(descriptors[index], 0) })
	}
	return s.getOutcome(s.verify)
}

func (s *sequenceRound) verify(c *client) bool {
	if c.mountIndex == s.cachingMount {
		return false
	}
	var remainders [sequenceFileCount][]byte
	var sizes [sequenceFileCount]int
	for index := range remainders {
		if !c.try("read", func() (err error) {
			remainders[index], err = os.ReadFile(c.getPath(s.getName(getSequenceFileName(index))))
			return err
		}) {
			return false
		}
		sizes[index] = len(remainders[index])
	}
	s.cachingMount = c.mountIndex
	s.recordObservation(sizes)
	for writeIndex := range s.writes {
		index := writeIndex % sequenceFileCount
		remainders[index], s.writes[writeIndex].IsInSnapshot = bytes.CutPrefix(remainders[index], s.generateWrite(writeIndex))
	}
	for index, remainder := range remainders {
		if len(remainder) > 0 {
			s.round.addViolation(fmt.Errorf("the last %d of the %d bytes of file %d in the snapshot are no whole write", len(remainder), sizes[index], index))
		}
	}
	s.round.addViolation(history.CheckSequenceSnapshot(s.writes, s.creation))
	return true
}
