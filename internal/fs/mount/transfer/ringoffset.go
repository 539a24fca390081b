package transfer

// Some kernels do not advance the offset of an io_uring call on FUSE (ki_pos in fuse_direct_IO). A call at offset -1
// then leaves the file position unchanged, and a ring resumes a partly transferred call at its initial offset.
// No reply can move that offset, so both requests are refused. The ring then reports the count that it already has.

import (
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// maxRepetitionCount bounds the calls of one file whose repetition is awaited. It is the depth of the largest ring.
const maxRepetitionCount = 32768

// RingOffsets tells whether the kernel advances the offset, on files without and with O_DIRECT.
type RingOffsets struct {
	AreAdvanced, AreAdvancedWithDirectIO bool
}

func (o RingOffsets) isAdvanced(request caller.Request) bool {
	if request.FileFlags&syscall.O_DIRECT != 0 {
		return o.AreAdvancedWithDirectIO
	}
	return o.AreAdvanced
}

// repetitionList holds the possible repetitions of each partly transferred call, oldest first.
type repetitionList struct {
	mutex sync.Mutex
	calls [][]caller.Repetition
}

func (l *repetitionList) addCall(repetitions []caller.Repetition) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.calls = append(l.calls[max(0, len(l.calls)-maxRepetitionCount):], repetitions)
}

func (l *repetitionList) isEmpty() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.calls) == 0
}

// removeCall reports whether request was the repetition of a call.
func (l *repetitionList) removeCall(request caller.Request) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, repetitions := range l.calls {
		if slices.ContainsFunc(repetitions, func(repetition caller.Repetition) bool { return repetition.Matches(request) }) {
			l.calls = slices.Delete(l.calls, index, index+1)
			return true
		}
	}
	return false
}

func (s *Service) hasStuckOffset(request caller.Request, call *caller.Call) bool {
	return call.Source == caller.SourceRing && !call.IsAppend && !s.config.RingOffsets.isAdvanced(request)
}

// checkRingOffset refuses a request that is wrong, or makes a later one wrong, unless the kernel advances its offset.
func (s *Service) checkRingOffset(file *File, request caller.Request, call *caller.Call) error {
	if !s.hasStuckOffset(request, call) {
		return nil
	}
	if file.repetitions.removeCall(request) {
		return fmt.Errorf("an io_uring resumes a call at its initial offset %d: %w", request.Offset, syscall.EINVAL)
	}
	mayUsePosition, err := s.inspector.MayUseFilePosition(request)
	if mayUsePosition {
		return s.refuseRequest(request, fmt.Errorf("the kernel would not advance the file position %d after an io_uring call: %w", request.Offset, syscall.EOPNOTSUPP))
	}
	return err
}

// expectRepetition must precede a reply to request that transfers transferredLength bytes.
func (s *Service) expectRepetition(file *File, request caller.Request, call *caller.Call, transferredLength int) error {
	if transferredLength == request.Length || !s.hasStuckOffset(request, call) {
		return nil
	}
	repetitions, err := s.inspector.ListRepetitions(request, transferredLength)
	if len(repetitions) > 0 {
		file.repetitions.addCall(repetitions)
	}
	return err
}
