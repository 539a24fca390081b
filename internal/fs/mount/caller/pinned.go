package caller

// A read that DeliverRead cannot serve fills the pages that it has pinned, even if they have left their file.
// The kernel reports no pin, so this file finds the mappings that may be the buffer of such a read.

import (
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ListBufferInodes returns st_ino of each file on the device of the read request whose shared
// mapping may be its buffer. It is for a request for which DeliverRead has found no call.
func (i *Inspector) ListBufferInodes(request Request) (inodes []uint64, _ error) {
	blockedCall, err := i.readSystemCall(request.ThreadID)
	if err != nil {
		return nil, ignoreNotInspectable(err)
	}
	mappings, err := listMappings(request.ThreadID)
	if err != nil {
		return nil, ignoreNotInspectable(classifyError("the mappings of a reader", err))
	}
	mappings = slices.DeleteFunc(mappings, func(mapping *procfs.ProcMap) bool { return !mapping.Perms.Shared || mapping.Dev != request.Device })
	if len(mappings) == 0 {
		return nil, nil
	}
	segments, isKnown, err := i.listPossibleBuffers(request, blockedCall)
	if err != nil {
		return nil, err
	}
	for _, mapping := range mappings {
		if !isKnown || overlapsSegment(segments, uint64(mapping.StartAddr), uint64(mapping.EndAddr)) {
			inodes = append(inodes, mapping.Inode)
		}
	}
	return inodes, nil
}

// listPossibleBuffers returns segments that include the buffer of the read request. isKnown is false if the program has reused its submission.
func (i *Inspector) listPossibleBuffers(request Request, blockedCall systemCall) (segments []unix.RemoteIovec, isKnown bool, _ error) {
	// overlayfs passes on the buffer of a call on its own file.
	if arguments, err := decodeTransfer(request.ThreadID, blockedCall); err == nil && !arguments.isWrite {
		segments = arguments.segments
	}
	if !i.findSource(request, blockedCall).IsAsynchronous() {
		return segments, true, nil
	}
	matches, err := i.listMatches(request, blockedCall)
	for _, found := range matches {
		segments = append(segments, found.segments...)
	}
	return segments, len(matches) > 0, err
}
