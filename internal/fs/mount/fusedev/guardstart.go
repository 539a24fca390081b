package fusedev

// This file starts the guard process (guard.go), and keeps it running.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minRestartInterval separates the restarts of a guard that keeps ending.
	minRestartInterval = 100 * time.Millisecond
	// childStopped is CLD_STOPPED.
	childStopped = 5
)

// Guard keeps a guard process running. It replaces one that has ended, and resumes one that has been stopped.
type Guard struct {
	connections []*Connection
	// sharedFiles are copies, which the owners of the originals cannot close.
	sharedFiles []*os.File
	onStart     func(processID int)
	processID   atomic.Int64
	// ended is closed when no process is left, or the last one has begun GuardTasks.ProtectCaches.
	ended   chan struct{}
	endOnce sync.Once

	// mutex guards the other fields.
	mutex sync.Mutex
	// input is the standard input of the last process.
	input     io.Writer
	isStopped bool
}

// StartGuard starts the guard of connections. The guard keeps sharedFiles open until it has aborted them all.
// onStart, which may be nil, gets the ID of each of its processes. The program must begin with RunGuardIfRequested.
func StartGuard(connections []*Connection, sharedFiles []*os.File, onStart func(processID int)) (*Guard, error) {
	g, started := &Guard{connections: connections, onStart: onStart, ended: make(chan struct{})}, make(chan error)
	go func() {
		defer g.reportEnd()
		// The guard gets its signal when the thread that has started it ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer g.closeFiles()
		var command *exec.Cmd
		err := g.copyFiles(sharedFiles)
		if err == nil {
			command, err = g.startProcess()
		}
		if started <- err; err == nil {
			g.superviseProcess(command)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", guardName, err)
	}
	return g, nil
}

// GetProcessID returns the ID of the last guard process.
func (g *Guard) GetProcessID() int { return int(g.processID.Load()) }

// Stop makes the guard abort its connections, and waits for its end or for GuardTasks.ProtectCaches.
func (g *Guard) Stop() {
	g.mutex.Lock()
	g.isStopped = true
	// Closing the pipe would not do, because an isolated thread can have a copy of it.
	_, _ = g.input.Write([]byte{0})
	g.mutex.Unlock()
	<-g.ended
}

func (g *Guard) reportEnd() { g.endOnce.Do(func() { close(g.ended) }) }

func (g *Guard) copyFiles(files []*os.File) error {
	for _, file := range files {
		descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("duplicate the descriptor of %s: %w", file.Name(), err)
		}
		g.sharedFiles = append(g.sharedFiles, os.NewFile(uintptr(descriptor), file.Name()))
	}
	return nil
}

func (g *Guard) closeFiles() {
	for _, file := range g.sharedFiles {
		_ = file.Close()
	}
}

// superviseProcess returns when the process of command and its replacements have ended, and no other is needed.
func (g *Guard) superviseProcess(command *exec.Cmd) {
	logger := g.connections[0].options.Logger
	var restartTime time.Time
	for {
		resumeUntilExit(command.Process.Pid)
		exitError := command.Wait()
		if !g.isNeeded() {
			return
		}
		logger.Error("the guard has ended, and is started again", "error", exitError)
		for attemptCount := 0; ; attemptCount++ {
			time.Sleep(minRestartInterval - time.Since(restartTime))
			var err error
			restartTime = time.Now()
			if command, err = g.startProcess(); err == nil {
				break
			}
			if !g.isNeeded() {
				return
			}
			if attemptCount == 0 {
				logger.Error("the guard does not start, so a stop or a kill of this process leaves stale pages", "error", err)
			}
		}
	}
}

func (g *Guard) isNeeded() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return !g.isStopped && g.connections[0].IsConnected()
}

// resumeUntilExit returns once the child processID has exited, and does not reap it.
func resumeUntilExit(processID int) {
	for {
		var event unix.Siginfo
		err := unix.Waitid(unix.P_PID, processID, &event, unix.WEXITED|unix.WSTOPPED|unix.WNOWAIT, nil)
		if err == nil && event.Code == childStopped {
			_ = unix.Kill(processID, unix.SIGCONT) // The child exists.
		} else if !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

// startProcess returns once the new process watches the mount.
func (g *Guard) startProcess() (*exec.Cmd, error) {
	command := exec.Command("/proc/self/exe")
	command.Dir, command.SysProcAttr = "/", &syscall.SysProcAttr{Setsid: true}
	output, err := g.spawnProcess(command)
	if err != nil {
		return nil, err
	}
	if _, err := output.Read(make([]byte, 1)); err != nil {
		return nil, errors.Join(err, command.Wait())
	}
	go func() {
		if _, err := output.Read(make([]byte, 1)); err == nil {
			g.reportEnd()
		}
	}()
	if g.processID.Store(int64(command.Process.Pid)); g.onStart != nil {
		g.onStart(command.Process.Pid)
	}
	return command, nil
}

// spawnProcess starts command with the guard's arguments and files, and returns its standard output.
func (g *Guard) spawnProcess(command *exec.Cmd) (io.Reader, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var maxRequestLength int
	for _, connection := range g.connections {
		connection.mutex.Lock() // The end of Serve closes abortFile.
		defer connection.mutex.Unlock()
		if connection.isClosed || g.isStopped {
			return nil, unix.ENOTCONN
		}
		device, closeCopy, err := duplicateDevice(connection.descriptor)
		if err != nil {
			return nil, err
		}
		defer closeCopy()
		command.ExtraFiles = append(command.ExtraFiles, connection.abortFile, device)
		maxRequestLength = max(maxRequestLength, connection.options.MaxRequestLength)
	}
	command.Args = []string{guardName, strconv.Itoa(len(g.connections)), strconv.Itoa(len(g.sharedFiles)), strconv.Itoa(maxRequestLength)}
	command.ExtraFiles = append(command.ExtraFiles, g.sharedFiles...)
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	g.input = input
	return output, command.Start()
}
