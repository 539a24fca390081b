package localcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

const (
	// shutdownTimeout is the time between SIGTERM and SIGKILL. A kill loses no data.
	shutdownTimeout = 3 * time.Second
	// killTimeout allows for a process that is blocked on a saturated disk.
	killTimeout = time.Minute
)

// Stop ends every process and removes every mount. It keeps the data.
func (c *Cluster) Stop(ctx context.Context) error {
	return c.runLocked(ctx, func() error {
		// Mounts stop first, with the nodes reachable, so that they can close their sessions.
		// A member that cannot be restored is stopped all the same.
		_ = c.restoreDaemons(ctx)
		return errors.Join(stopDaemons(c.listDaemons(KindMount)), stopDaemons(c.listDaemons(KindNode)))
	})
}

func stopDaemons(daemons []Daemon) error {
	return forEachDaemon(daemons, Daemon.stop)
}

// stop ends the member's process, if any, and removes what that process left behind.
func (m Daemon) stop() error { return errors.Join(m.endProcess(), m.unmount()) }

// endProcesses leaves the stale mount of each dead member, which covers the local directory until a new mount replaces it.
func endProcesses(daemons []Daemon) error { return forEachDaemon(daemons, Daemon.endProcess) }

func (m Daemon) endProcess() error {
	return m.runWithProcess(func(p *process) error {
		if err := p.sendSignals(unix.SIGTERM, unix.SIGCONT); err != nil {
			return err
		}
		if err := m.kill(p, shutdownTimeout); err != nil {
			return err
		}
		return errors.Join(removeIfPresent(m.getPIDPath()), removeIfPresent(m.getDebugPath()))
	})
}

// kill sends SIGKILL unless p exits within delay, and waits for its exit.
func (m Daemon) kill(p *process, delay time.Duration) error {
	if p.waitForExit(delay) {
		return nil
	}
	if err := p.sendSignals(unix.SIGKILL); err != nil || p.waitForExit(killTimeout) {
		return err
	}
	return fmt.Errorf("%s (process %d) has not exited %v after SIGKILL", m, p.pid, killTimeout)
}

// unmount detaches the mount of a mount member, even if it is busy or stale.
func (m Daemon) unmount() error {
	if m.kind != KindMount {
		return nil
	}
	mountPoint := m.getDirectory()
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(mountPoint))
	if err != nil || len(mounts) == 0 {
		return err
	}
	return mount.Detach(mountPoint)
}
