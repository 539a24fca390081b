package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// exitingFlag is PF_EXITING in /proc/PID/stat. It stays set in a zombie.
const exitingFlag = 0x4

var sharedSignalsPattern = regexp.MustCompile(`(?m)^ShdPnd:\s*([0-9a-f]+)$`)

type processState int

const (
	// processAbsent also covers a zombie, and a process that reused the ID.
	processAbsent processState = iota
	// processExiting may still hold its port and its directory lock. It may also
	// be an unrelated process, so it is waited for but never signaled.
	processExiting
	processPaused
	processRunning
)

// process is the process that a pid file names.
type process struct {
	pid int
	// descriptor is a pidfd, or -1 if there was no process.
	descriptor int
	identity   []string
}

// openProcess opens the process in the file at pidPath, which is expected to have
// arguments that start with identity.
func openProcess(pidPath string, identity []string) (*process, error) {
	p := &process{descriptor: -1, identity: identity}
	content, err := os.ReadFile(pidPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// A power loss can leave a pid file with any content.
	if p.pid, _ = strconv.Atoi(strings.TrimSpace(string(content))); p.pid <= 0 {
		return p, nil
	}
	descriptor, err := unix.PidfdOpen(p.pid, 0)
	switch {
	case err == nil:
		p.descriptor = descriptor
	case errors.Is(err, unix.ESRCH), errors.Is(err, unix.ENOENT), errors.Is(err, unix.EINVAL):
		// The ID is unused or names a thread.
	default:
		return nil, fmt.Errorf("open process %d from %s: %w", p.pid, pidPath, err)
	}
	return p, nil
}

// openChildren returns the child processes, which have no identity. The caller must close them.
func (p *process) openChildren() (children []*process) {
	if !p.isAlive() {
		return nil
	}
	entries, _ := procfs.AllProcs() // isAlive has read /proc.
	for _, entry := range entries {
		if stat, err := entry.Stat(); err != nil || stat.PPID != p.pid {
			continue
		}
		if descriptor, err := unix.PidfdOpen(entry.PID, 0); err == nil {
			children = append(children, &process{pid: entry.PID, descriptor: descriptor})
		}
	}
	return children
}

func (p *process) close() {
	if p.descriptor >= 0 {
		_ = unix.Close(p.descriptor)
	}
}

// hasExited reports whether every thread has exited, which releases the process's files.
func (p *process) hasExited() bool {
	if p.descriptor < 0 {
		return true
	}
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(p.descriptor), Events: unix.POLLIN}}, 0)
	return readyCount > 0
}

func (p *process) getState() processState {
	if p.hasExited() {
		return processAbsent
	}
	// These reads fail only if the process is gone or belongs to another user.
	// The arguments vanish after exitingFlag is set, so they are read first.
	entry, err := procfs.NewProc(p.pid)
	if err != nil {
		return processAbsent
	}
	arguments, _ := entry.CmdLine()
	stat, err := entry.Stat()
	switch {
	case err != nil:
		return processAbsent
	case stat.Flags&exitingFlag != 0 || p.hasPendingKill():
		return processExiting
	case len(arguments) <= len(p.identity) || !slices.Equal(arguments[1:1+len(p.identity)], p.identity):
		return processAbsent
	case stat.State == "T":
		return processPaused
	}
	return processRunning
}

// hasPendingKill is true from the moment at which kill(pid, SIGKILL) returns.
func (p *process) hasPendingKill() bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.pid))
	match := sharedSignalsPattern.FindSubmatch(status)
	if match == nil {
		return false
	}
	pendingSignals, _ := strconv.ParseUint(string(match[1]), 16, 64)
	return pendingSignals&(1<<(unix.SIGKILL-1)) != 0
}

func (p *process) isAlive() bool { return p.getState() >= processPaused }

// sendSignals does nothing unless the process is alive.
func (p *process) sendSignals(signals ...unix.Signal) error {
	if !p.isAlive() {
		return nil
	}
	for _, signal := range signals {
		if err := unix.PidfdSendSignal(p.descriptor, signal, nil, 0); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("send %s to process %d: %w", unix.SignalName(signal), p.pid, err)
		}
	}
	return nil
}

// waitForExit reports whether the process became absent within timeout.
func (p *process) waitForExit(timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return p.getState() == processAbsent || waitUntil(ctx, p.hasExited) == nil
}

// runWithProcess calls action with the process in the member's pid file.
func (m Daemon) runWithProcess(action func(*process) error) error {
	p, err := openProcess(m.getPIDPath(), m.getIdentity())
	if err != nil {
		return err
	}
	defer p.close()
	return action(p)
}
