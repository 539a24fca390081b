package readgate

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	heartbeatInterval = 20 * time.Millisecond
	// HeartbeatTimeout is the time from the last true result of IsCurrent until the watchdog closes the
	// gate, so the caches must stay valid for longer. A needless closure costs one event per kernel mount.
	HeartbeatTimeout = 40 * time.Millisecond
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
