package caller

// A program can reuse a ring entry before the mount has read it. Its request then equals one with an explicit offset.
// So the mount remembers the rings in which it has seen offset -1. See journal/bugs/t174-first-call-at-file-position.md.

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// positionRings is the set of the rings that have had a read, or a write, at the position of a file of this mount.
type positionRings struct {
	mutex sync.Mutex
	rings map[positionRing]bool
}

type positionRing struct {
	inode   uint64
	isWrite bool
}

func (p *positionRings) addRing(ring positionRing) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rings == nil || len(p.rings) > maxEntryCount {
		p.rings = map[positionRing]bool{}
	}
	p.rings[ring] = true
}

func (p *positionRings) hasRing(ring positionRing) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.rings[ring]
}

// recordPositionRings reports whether one of ringInodes, which hold submissions, is in positionRings for the direction of request.
func (i *Inspector) recordPositionRings(request Request, submissions []submission, ringInodes []uint64) bool {
	isChecked := map[int32]bool{}
	for _, candidate := range submissions {
		ring := positionRing{candidate.ringInode, !candidate.isRead}
		if candidate.isTruncation || candidate.hasFixedFile || candidate.offset != currentPosition || isChecked[candidate.descriptor] || i.positionRings.hasRing(ring) {
			continue
		}
		if status, err := readFileStatus(request.ThreadID, candidate.descriptor); err == nil && unix.Mkdev(status.Dev_major, status.Dev_minor) == request.Device {
			i.positionRings.addRing(ring)
		} else {
			isChecked[candidate.descriptor] = true
		}
	}
	return slices.ContainsFunc(ringInodes, func(inode uint64) bool { return i.positionRings.hasRing(positionRing{inode, request.IsWrite}) })
}

// isAtFilePosition reports whether request begins at the position of a descriptor that its thread has of its file.
func isAtFilePosition(request Request) bool {
	return slices.ContainsFunc(listNumericNames(threadFile{request.ThreadID, "fd"}.getPath()), func(descriptor uint32) bool {
		return isAtPositionOf(request, int32(descriptor))
	})
}

func isAtPositionOf(request Request, descriptor int32) bool {
	if verifyFile(request, descriptor) != nil {
		return false
	}
	position, err := transfer{descriptor: descriptor, offset: currentPosition}.readOffset(request.ThreadID)
	return err == nil && position == request.Offset
}

// hasPolledRing reports whether a thread is that of IORING_SETUP_SQPOLL, or one of its workers.
// That frees each entry at once, so that the mount may never see one.
func hasPolledRing(threadID uint32) bool {
	name, _ := readFile(threadFile{threadID, "comm"})
	if _, err := fmt.Sscanf(string(name), "iou-wrk-%d", &threadID); err == nil {
		name, _ = readFile(threadFile{threadID, "comm"})
	}
	return bytes.HasPrefix(name, []byte("iou-sqp-"))
}
