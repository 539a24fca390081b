package mount

// A notification waits, even after SIGKILL, for the lock and the writeback of a page, and holds the FUSE device
// open meanwhile. If the process is killed then, nobody answers the requests that it waits for, and the kernel
// never ends the connection. So a child process, the guard, aborts the connection when the first thread of the mount dies.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// guardName is os.Args[0] of the guard. It lacks the name of the program, so that a kill by that name spares the guard.
	guardName = "fuse-abort-guard"
	// guardAbortDescriptor is the guard's descriptor of the abort file.
	guardAbortDescriptor = 3
	controlDirectory     = "/sys/fs/fuse/connections/"
)

// StartGuard starts the guard, which ends with the mount. The program must begin with RunGuardIfRequested.
func (m *Mount) StartGuard() error {
	abortFile, err := openControlFile(m.server.connection.device, "abort")
	if err != nil {
		return err
	}
	defer abortFile.Close()
	// The kernel gives the device number of an ended connection to the next one.
	if !m.server.connection.isConnected() {
		return nil
	}
	command := exec.Command("/proc/self/exe")
	command.Args, command.Dir, command.ExtraFiles = []string{guardName}, "/", []*os.File{abortFile}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return err
	}
	started := make(chan error)
	go func() {
		// The guard gets its signal when the thread that has started it ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := command.Start(); err != nil {
			started <- err
			return
		}
		_, err := output.Read(make([]byte, 1))
		started <- err
		<-m.done
		_ = input.Close()
		_ = command.Wait() // The connection has ended.
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", guardName, err)
	}
	return nil
}

// openControlFile opens the file of fusectl with fileName for the connection of device.
func openControlFile(device uint64, fileName string) (*os.File, error) {
	name := fmt.Sprintf("%d/%s", unix.Minor(device), fileName)
	file, openError := os.OpenFile(controlDirectory+name, os.O_WRONLY, 0)
	if openError == nil {
		return file, nil
	}
	// A container rarely has fusectl mounted.
	root, err := mountDetached("fusectl", nil)
	if err != nil {
		return nil, openError
	}
	defer unix.Close(root)
	return os.OpenFile(fmt.Sprintf("/proc/self/fd/%d/%s", root, name), os.O_WRONLY, 0)
}

// RunGuardIfRequested returns at once, unless StartGuard or exchangeMountPoints has started this process. It then never returns.
func RunGuardIfRequested() {
	// Only exchangeMountPoints gives it PID 1. In any other namespace it would detach the mounts of other processes.
	if os.Args[0] == exchangerName && len(os.Args) == 3 && os.Getpid() == 1 {
		runExchanger(os.Args[1], os.Args[2])
	}
	if os.Args[0] != guardName {
		return
	}
	// A service manager sends these to all processes of the mount, which may still have to be killed.
	signal.Ignore(unix.SIGHUP, unix.SIGINT, unix.SIGTERM, unix.SIGPIPE)
	ended := make(chan os.Signal, 1)
	signal.Notify(ended, unix.SIGUSR1)
	// The parent cannot set this, because the start of a program with file capabilities clears it.
	_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGUSR1), 0, 0, 0) // Only a wrong signal fails.
	_, _ = os.Stdout.Write([]byte{0})
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		ended <- unix.SIGUSR1
	}()
	<-ended
	_, _ = unix.Write(guardAbortDescriptor, []byte("1")) // It has no effect on an ended connection.
	unix.Exit(0)
}
