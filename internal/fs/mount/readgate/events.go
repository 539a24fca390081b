package readgate

import (
	"errors"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

const (
	maxIdleReaderCount = 2
	// maxReaderCount bounds the threads that are blocked in the open of an event's file.
	maxReaderCount = 1024
	// denialWithEIO is FAN_DENY_ERRNO(EIO) of Linux 6.14.
	denialWithEIO = unix.FAN_DENY | uint32(unix.EIO)<<24
)

func (g *Gate) addReader() {
	g.readerCount.Add(1)
	g.tasks.Go(func() {
		defer g.readerCount.Add(-1)
		g.runOnOwnThread(g.runReader)
	})
}

// runReader reads events. That opens their files, which can wait for a lock or a page, so the last idle reader first starts another.
func (g *Gate) runReader() {
	for g.waitForEvent() {
		var event unix.FanotifyEventMetadata
		_, err := unix.Read(int(g.group.Fd()), unsafe.Slice((*byte)(unsafe.Pointer(&event)), unsafe.Sizeof(event)))
		switch {
		case err == nil:
			g.tasks.Go(func() { g.serveEvent(int(event.Fd), uint32(event.Pid)) })
		case !errors.Is(err, unix.EAGAIN):
			g.reportFailure("a read has failed with EPERM, because the read gate cannot open its file", err)
		}
	}
}

// waitForEvent reports false if the reader must end.
func (g *Gate) waitForEvent() bool {
	if !g.joinIdleReaders() {
		return false
	}
	// After EINTR, the read finds no event.
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(g.group.Fd()), Events: unix.POLLIN}, {Fd: int32(g.stopEvent.Fd()), Events: unix.POLLIN}}, -1)
	if g.ctx.Err() != nil {
		return false
	}
	if g.idleReaderCount.Add(-1) == 0 && g.readerCount.Load() < maxReaderCount {
		g.addReader()
	}
	return true
}

// joinIdleReaders reports false if there are enough.
func (g *Gate) joinIdleReaders() bool {
	for count := g.idleReaderCount.Load(); count < maxIdleReaderCount; count = g.idleReaderCount.Load() {
		if g.idleReaderCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// serveEvent keeps descriptor open until the response, because its number identifies the event.
func (g *Gate) serveEvent(descriptor int, threadID uint32) {
	err := g.admitRead(descriptor, threadID)
	g.runOnOwnThread(func() {
		defer unix.Close(descriptor)
		if err := g.openIfCurrent(descriptor); err != nil {
			g.reportFailure("cannot open the read gate", err)
		}
		// A response otherwise fails only if the caller has been killed. See StopAdmissions for an error at the end of the mount.
		if err == nil {
			_ = sendResponse(int(g.group.Fd()), descriptor, unix.FAN_ALLOW)
		} else if g.ctx.Err() == nil && errors.Is(sendResponse(int(g.group.Fd()), descriptor, denialWithEIO), unix.EINVAL) {
			_ = sendResponse(int(g.group.Fd()), descriptor, unix.FAN_DENY)
		}
	})
}

func (g *Gate) admitRead(descriptor int, threadID uint32) error {
	var status unix.Statx_t
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &status)
	if err != nil || status.Mode&unix.S_IFMT != unix.S_IFREG {
		return err
	}
	nodeID, err := fusedev.GetNodeID(descriptor)
	if err != nil {
		return err
	}
	return g.policy.AdmitRead(Event{NodeID: nodeID, ThreadID: threadID})
}

func sendResponse(group, descriptor int, decision uint32) error {
	response := unix.FanotifyResponse{Fd: int32(descriptor), Response: decision}
	_, err := unix.Write(group, unsafe.Slice((*byte)(unsafe.Pointer(&response)), unsafe.Sizeof(response)))
	return err
}

// reportFailure logs the failures whose number is a power of two.
func (g *Gate) reportFailure(message string, err error) {
	if errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED) {
		return
	}
	if count := g.failureCount.Add(1); bits.OnesCount64(count) == 1 {
		g.logger.Warn(message, "count", count, "error", err)
	}
}
