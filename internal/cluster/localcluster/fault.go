package localcluster

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// faultTimeout bounds the wait for a signal to take effect.
const faultTimeout = 30 * time.Second

// guardTimeout exceeds the time within which the guard of a killed mount aborts its connections.
const guardTimeout = 10 * time.Second

// Kill sends SIGKILL and waits for the process, and a mount's guard, to exit. A dead member stays dead.
// A killed mount stays in the mount table, so its callers get ENOTCONN and never
// reach the directory below it.
func (m Daemon) Kill(context.Context) error {
	return m.runWithProcess(func(p *process) error {
		var guards []*process
		if m.kind == KindMount {
			guards = p.openChildren()
		}
		err := m.kill(p, 0)
		// A call that races with the guard's abort of the connection gets ECONNABORTED.
		for _, guard := range guards {
			ctx, cancel := context.WithTimeout(context.Background(), guardTimeout)
			_ = waitUntil(ctx, guard.hasExited) // A guard that is paused, or blocked after its abort, does not exit.
			cancel()
			guard.close()
		}
		return err
	})
}

// Pause sends SIGSTOP and waits for the process to stop.
func (m Daemon) Pause(ctx context.Context) error {
	return m.runWithLiveProcess(func(p *process) error {
		return m.signalAndWait(ctx, p, unix.SIGSTOP, func() bool { return false })
	})
}

// Resume sends SIGCONT.
func (m Daemon) Resume(context.Context) error {
	return m.runWithLiveProcess(func(p *process) error { return p.sendSignals(unix.SIGCONT) })
}

// Isolate makes the process silently drop all its traffic until Heal, or until it is restarted.
func (m Daemon) Isolate(ctx context.Context) error {
	return m.runWithLiveProcess(func(p *process) error { return m.requestIsolation(ctx, p, true) })
}

// Heal ends the isolation of every member.
func (c *Cluster) Heal(ctx context.Context) error {
	return forEachDaemon(c.listDaemons(KindNode, KindMount), func(m Daemon) error {
		return m.runWithProcess(func(p *process) error { return m.requestIsolation(ctx, p, false) })
	})
}

// restoreDaemons resumes and heals every live member.
func (c *Cluster) restoreDaemons(ctx context.Context) error {
	if err := forEachDaemon(c.listDaemons(KindNode, KindMount), func(m Daemon) error {
		return m.runWithProcess(func(p *process) error { return p.sendSignals(unix.SIGCONT) })
	}); err != nil {
		return err
	}
	return c.Heal(ctx)
}

// requestIsolation returns when the process has applied the request. A paused
// process applies it when it resumes.
func (m Daemon) requestIsolation(ctx context.Context, p *process, isIsolated bool) error {
	control := controlFiles(m.getControlPath())
	if err := control.writeState(requestedSuffix, isIsolated); err != nil {
		return err
	}
	return m.signalAndWait(ctx, p, isolationSignal, func() bool { return control.readState(appliedSuffix) == isIsolated })
}

// signalAndWait sends signal and waits until hasTakenEffect is true or p is no longer running.
func (m Daemon) signalAndWait(ctx context.Context, p *process, signal unix.Signal, hasTakenEffect func() bool) error {
	if err := p.sendSignals(signal); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, faultTimeout,
		fmt.Errorf("%s (process %d) has not reacted to %s after %v", m, p.pid, unix.SignalName(signal), faultTimeout))
	defer cancel()
	return waitUntil(ctx, func() bool { return hasTakenEffect() || p.getState() != processRunning })
}

func (m Daemon) runWithLiveProcess(action func(*process) error) error {
	return m.runWithProcess(func(p *process) error {
		if !p.isAlive() {
			return fmt.Errorf("%s is not running; its log is %s", m, m.getLogPath())
		}
		return action(p)
	})
}
