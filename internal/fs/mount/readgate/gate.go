package readgate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

const (
	groupLimitName = "fs.fanotify.max_user_groups"
	// minGroupLimit replaces the default of 128, because each mount of a machine takes a group.
	minGroupLimit = 4096
	// readerStopTimeout bounds the wait for the open of an event's file, which can wait for a request that needs the cluster.
	readerStopTimeout = time.Second
)

// Event is a call that waits to read a regular file.
type Event struct {
	NodeID uint64
	// ThreadID is 0 for a caller outside the PID namespace.
	ThreadID uint32
}

// Policy knows the state of the kernel's caches.
type Policy interface {
	// IsCurrent reports whether every cache is valid at this instant. It judges by the
	// clock, because the process may just have been resumed. It must not block.
	IsCurrent() bool
	// AdmitRead returns once the call of event may use the caches of its node. An error fails the
	// call with EIO, or with EPERM before Linux 6.14. Calls are concurrent, and must end before Stop can.
	AdmitRead(event Event) error
}

// Gate is the fanotify group of one mount.
type Gate struct {
	logger *slog.Logger
	// group, heartbeatTimer and stopEvent are a fanotify group, a timerfd and an eventfd.
	group, heartbeatTimer, stopEvent *os.File
	policy                           Policy

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// ownThreads is the set of the IDs of the threads in runOnOwnThread.
	ownThreads                   sync.Map
	readerCount, idleReaderCount atomic.Int32
	failureCount                 atomic.Uint64

	// markLock is shared from a call of IsCurrent until its mark exists, so that Close removes that mark too.
	markLock sync.RWMutex
	// mayBeOpen is false only if no kernel mount has a mark.
	mayBeOpen atomic.Bool
	// staysClosed is set by CloseForever.
	staysClosed atomic.Bool
}

// New returns a gate that stops no call until Start. The caller must call Stop.
func New(logger *slog.Logger) (*Gate, error) {
	g := &Gate{logger: logger}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	var groupError, timerError, eventError error
	g.group, groupError = openGroup(logger)
	g.heartbeatTimer, timerError = wrapDescriptor(unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC))
	g.stopEvent, eventError = wrapDescriptor(unix.Eventfd(0, unix.EFD_CLOEXEC))
	if err := errors.Join(groupError, timerError, eventError); err != nil {
		g.Stop()
		return nil, fmt.Errorf("create the fanotify group of the read gate: %w", err)
	}
	return g, nil
}

func wrapDescriptor(descriptor int, err error) (*os.File, error) {
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), "read gate"), nil
}

func openGroup(logger *slog.Logger) (*os.File, error) {
	raiseError := fusedev.RaiseSysctl(groupLimitName, minGroupLimit, logger)
	// Only FAN_CLASS_PRE_CONTENT can choose an errno. The kernel permits a call whose event does not fit in the queue.
	const groupFlags = unix.FAN_CLASS_PRE_CONTENT | unix.FAN_UNLIMITED_QUEUE | unix.FAN_UNLIMITED_MARKS | unix.FAN_REPORT_TID | unix.FAN_NONBLOCK | unix.FAN_CLOEXEC
	// Reading an event opens its file, which for a FIFO would wait for a writer.
	const fileFlags = unix.O_RDONLY | unix.O_NONBLOCK | unix.O_LARGEFILE | unix.O_CLOEXEC
	group, err := wrapDescriptor(unix.FanotifyInit(groupFlags, fileFlags))
	if errors.Is(err, unix.EMFILE) {
		return nil, errors.Join(fmt.Errorf("the sysctl %s is too low: %w", groupLimitName, err), raiseError)
	}
	return group, err
}

// Start marks the filesystem of connection, which is being served. Since
// Linux 6.14, a file that was opened before that never asks for permission.
func (g *Gate) Start(connection *fusedev.Connection, policy Policy) error {
	g.policy = policy
	g.addReader()
	g.tasks.Go(g.runHeartbeat)
	return fusedev.RunIsolated(func() (err error) {
		g.runOnOwnThread(func() { err = g.markFilesystem(connection) })
		return err
	})
}

func (g *Gate) markFilesystem(connection *fusedev.Connection) error {
	root, err := connection.OpenRoot(unix.O_PATH)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	if err := g.addMark(root, unix.FAN_MARK_FILESYSTEM); err != nil {
		return err
	}
	return g.openIfCurrent(root)
}

// ExemptInode opens the gate for the inode of descriptor, and keeps that cached until the unmount. It is meant for RunIsolated.
func (g *Gate) ExemptInode(descriptor int) error {
	return g.addMark(descriptor, unix.FAN_MARK_INODE|unix.FAN_MARK_IGNORED_MASK|unix.FAN_MARK_IGNORED_SURV_MODIFY)
}

// addMark marks the inode, the filesystem or the kernel mount of descriptor. It sends a GETATTR.
func (g *Gate) addMark(descriptor int, flags uint) error {
	path := fmt.Sprintf("/proc/thread-self/fd/%d", descriptor) // fanotify_mark takes no O_PATH descriptor.
	return os.NewSyscallError("fanotify_mark", unix.FanotifyMark(int(g.group.Fd()), unix.FAN_MARK_ADD|flags, unix.FAN_ACCESS_PERM, unix.AT_FDCWD, path))
}

// openIfCurrent opens the gate for the kernel mount of descriptor.
func (g *Gate) openIfCurrent(descriptor int) error {
	g.markLock.RLock()
	defer g.markLock.RUnlock()
	if !g.policy.IsCurrent() {
		return nil
	}
	g.sendHeartbeat()
	g.mayBeOpen.Store(true)
	return g.addMark(descriptor, unix.FAN_MARK_MOUNT|unix.FAN_MARK_IGNORED_MASK|unix.FAN_MARK_IGNORED_SURV_MODIFY)
}

// Close makes every later read wait for AdmitRead, until IsCurrent, which must already be false, is true
// again. It can wait for IsCurrent and for a GETATTR of an own thread, so the caller holds no lock that those need.
func (g *Gate) Close() {
	g.markLock.Lock()
	defer g.markLock.Unlock()
	if g.mayBeOpen.Swap(false) {
		removeMarks(g.group, unix.FAN_MARK_MOUNT)
	}
}

func removeMarks(group *os.File, markType uint) {
	_ = unix.FanotifyMark(int(group.Fd()), unix.FAN_MARK_FLUSH|markType, 0, unix.AT_FDCWD, "") // Only wrong arguments fail.
}

// IsOwnThread reports whether a request of threadID comes from the gate. The OPEN, GETATTR and
// FLUSH requests of such a thread must succeed without waiting, and change no cache.
func (g *Gate) IsOwnThread(threadID uint32) bool {
	_, isOwn := g.ownThreads.Load(threadID)
	return isOwn
}

func (g *Gate) runOnOwnThread(function func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := uint32(unix.Gettid())
	g.ownThreads.Store(threadID, nil)
	defer g.ownThreads.Delete(threadID)
	function()
}

// StopAdmissions precedes the failure of requests. The kernel denies a call with EPERM if the open of its event's file fails.
// So the calls at the gate instead wait for the end of the group, which permits them, and then get the error of their own request.
func (g *Gate) StopAdmissions() {
	g.cancel()
	_, _ = g.stopEvent.Write([]byte{7: 1}) // Any 64-bit value but 0 wakes the readers.
	for startTime := time.Now(); g.readerCount.Load() > 0 && time.Since(startTime) < readerStopTimeout; {
		time.Sleep(time.Millisecond)
	}
}

// CloseForever follows the end of the connection if its caches remain. The guard must then run DenyReads.
func (g *Gate) CloseForever() {
	g.staysClosed.Store(true)
	g.Close()
}

// Stop follows the end of the connection.
func (g *Gate) Stop() {
	g.StopAdmissions()
	g.tasks.Wait()
	// The guard and isolated threads can keep the group open for longer.
	if !g.staysClosed.Load() {
		removeMarks(g.group, unix.FAN_MARK_FILESYSTEM)
	}
	g.Close()
	for _, file := range []*os.File{g.group, g.heartbeatTimer, g.stopEvent} {
		_ = file.Close()
	}
}
