package fusedev

// A notification waits, even after SIGKILL, for the lock and the writeback of a page, and holds the FUSE device
// open meanwhile. If the process is killed then, nobody answers the requests that it waits for, and the kernel
// never ends the connection. So a child process, the guard, aborts the connections when the first thread of the mount dies.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// guardName is os.Args[0] of the guard. It lacks the name of the program, so that a kill by that name spares the guard.
	// The other arguments are the numbers of its abort files and shared files.
	guardName = "fuse-abort-guard"
	// firstGuardDescriptor is the guard's descriptor of the first of those files.
	firstGuardDescriptor = 3
)

// StartGuard starts the guard of connections. The guard keeps sharedFiles open until it has aborted them all.
// stop makes it do that, and waits for its end. The program must begin with RunGuardIfRequested.
func StartGuard(connections []*Connection, sharedFiles []*os.File) (stop func(), _ error) {
	command := exec.Command("/proc/self/exe")
	command.Args, command.Dir = []string{guardName, strconv.Itoa(len(connections)), strconv.Itoa(len(sharedFiles))}, "/"
	for _, connection := range connections {
		connection.mutex.Lock() // The end of Serve closes abortFile.
		defer connection.mutex.Unlock()
		command.ExtraFiles = append(command.ExtraFiles, connection.abortFile)
	}
	command.ExtraFiles = append(command.ExtraFiles, sharedFiles...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	started := make(chan error)
	var running sync.WaitGroup
	running.Go(func() {
		// The guard gets its signal when the thread that has started it ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := command.Start(); err != nil {
			started <- err
			return
		}
		_, err := output.Read(make([]byte, 1))
		started <- err
		_ = command.Wait() // A guard reports no result.
	})
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", guardName, err)
	}
	return func() {
		// Closing the pipe would not do, because an isolated thread can have a copy of it.
		_, _ = input.Write([]byte{0})
		running.Wait()
	}, nil
}

// RunGuardIfRequested returns at once, unless StartGuard has started this process. It then
// never returns, and runs useSharedFiles in the background if there are any.
func RunGuardIfRequested(useSharedFiles func([]*os.File)) {
	if len(os.Args) != 3 || os.Args[0] != guardName {
		return
	}
	abortFiles := inheritFiles(firstGuardDescriptor, os.Args[1])
	sharedFiles := inheritFiles(firstGuardDescriptor+len(abortFiles), os.Args[2])
	// A service manager sends these to all processes of the mount, which may still have to be killed.
	signal.Ignore(unix.SIGHUP, unix.SIGINT, unix.SIGTERM, unix.SIGPIPE)
	ended := make(chan os.Signal, 1)
	signal.Notify(ended, unix.SIGUSR1)
	// The parent cannot set this, because the start of a program with file capabilities clears it.
	_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGUSR1), 0, 0, 0) // Only a wrong signal fails.
	if len(sharedFiles) > 0 {
		go useSharedFiles(sharedFiles)
	}
	_, _ = os.Stdout.Write([]byte{0})
	go func() {
		_, _ = io.CopyN(io.Discard, os.Stdin, 1)
		ended <- unix.SIGUSR1
	}()
	<-ended
	for _, abortFile := range abortFiles {
		_ = abortConnection(abortFile) // Nobody is left to be told.
	}
	runtime.KeepAlive(sharedFiles)
	unix.Exit(0)
}

func inheritFiles(firstDescriptor int, countArgument string) (files []*os.File) {
	count, _ := strconv.Atoi(countArgument) // StartGuard has formatted it.
	for index := range count {
		files = append(files, os.NewFile(uintptr(firstDescriptor+index), guardName))
	}
	return files
}
