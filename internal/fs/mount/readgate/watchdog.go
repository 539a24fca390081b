package readgate

import (
	"bytes"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	heartbeatInterval = 20 * time.Millisecond
	// HeartbeatTimeout is the time from the last true result of IsCurrent until the watchdog closes the
	// gate, so the caches must stay valid for longer. A needless closure costs one event per kernel mount.
	HeartbeatTimeout = 40 * time.Millisecond
	// markCheckInterval bounds how long DenyReads outlasts its filesystem.
	markCheckInterval = 100 * time.Millisecond
	// GuardFileCount is the length of the result of GetGuardFiles.
	GuardFileCount = 2
)

// GetGuardFiles returns the argument of RunWatchdog.
func (g *Gate) GetGuardFiles() []*os.File { return []*os.File{g.group, g.heartbeatTimer} }

// RunWatchdog runs in another process, and closes the gate of files whenever its heartbeat is overdue.
func RunWatchdog(files []*os.File) {
	group, heartbeatTimer := files[0], files[1]
	var expirationCount [8]byte
	for {
		if _, err := heartbeatTimer.Read(expirationCount[:]); err != nil {
			return
		}
		removeMarks(group, unix.FAN_MARK_MOUNT)
	}
}

// DenyReads runs in another process after the end of the connection, and returns once the gate of files has
// no filesystem to protect. The kernel denies each event that is read, with EPERM, because it cannot open its file.
func DenyReads(files []*os.File) {
	group := int(files[0].Fd())
	for removeMarks(files[0], unix.FAN_MARK_MOUNT); hasFilesystemMark(group); {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(group), Events: unix.POLLIN}}, int(markCheckInterval.Milliseconds()))
		var event unix.FanotifyEventMetadata
		// The open of a special file needs no request.
		if _, err := unix.Read(group, unsafe.Slice((*byte)(unsafe.Pointer(&event)), unsafe.Sizeof(event))); err == nil {
			_ = sendResponse(group, int(event.Fd), unix.FAN_ALLOW)
			_ = unix.Close(int(event.Fd))
		}
	}
}

// hasFilesystemMark reports false after the last descriptor and mount of the filesystem have ended.
func hasFilesystemMark(group int) bool {
	description, _ := os.ReadFile(fmt.Sprintf("/proc/self/fdinfo/%d", group))
	return bytes.Contains(description, []byte("\nfanotify sdev:"))
}

func (g *Gate) runHeartbeat() {
	for clock.Sleep(g.ctx, heartbeatInterval) {
		if g.policy.IsCurrent() {
			g.sendHeartbeat()
		}
	}
}

// sendHeartbeat sets a periodic timer, because a thread can add a mark just after the first expiration.
func (g *Gate) sendHeartbeat() {
	timeout := unix.NsecToTimespec(HeartbeatTimeout.Nanoseconds())
	_ = unix.TimerfdSettime(int(g.heartbeatTimer.Fd()), 0, &unix.ItimerSpec{Value: timeout, Interval: timeout}, nil) // Only wrong arguments fail.
}
