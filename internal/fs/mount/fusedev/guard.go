package fusedev

// A notification waits, even after SIGKILL, for the lock and the writeback of a page, and holds the FUSE device
// open meanwhile. If the process is killed then, nobody answers the requests that it waits for, and the kernel
// never ends the connection. So a child process, the guard, aborts the connections when the first thread of the mount dies.
//
// The guard has the devices too, so nothing else ends the connections. It therefore aborts
// them from a goroutine that sends no notification, and that waits for the others only with a timeout.

import (
	"io"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// guardName is os.Args[0] of the guard. It lacks the name of the program, so that a kill by that name spares the guard.
	// The other arguments are the numbers of its connections and shared files, and the highest Options.MaxRequestLength.
	guardName = "fuse-abort-guard"
	// firstGuardDescriptor is the first of the guard's descriptors: an abort file and a device for each connection, and then the shared files.
	firstGuardDescriptor = 3
	// DisableCachesTimeout bounds the delay of an abort. No writer waits longer for a dead mount, and a running invalidation outlasts the abort.
	DisableCachesTimeout = 7 * time.Second
	// resendInterval separates the resends, because a thread of a killed process can still take a request.
	resendInterval = 5 * time.Millisecond
	// refuserCount is the number of threads that fail the requests of one connection.
	refuserCount   = 4
	guardNiceValue = -20
	// guardProcessorCount bounds the threads that the runtime starts for itself. The guard's work is in system calls.
	guardProcessorCount = 4
)

// GuardTasks is the work of a guard. Each function gets the devices and the shared files of StartGuard, and may be nil.
type GuardTasks struct {
	// WatchMount runs in the background from the start.
	WatchMount func(devices []Device, sharedFiles []*os.File)
	// DisableCaches runs when the mount has ended. Every request fails meanwhile.
	DisableCaches func(devices []Device, sharedFiles []*os.File)
}

// guardState is the state of the guard process.
type guardState struct {
	abortFiles, sharedFiles []*os.File
	devices                 []Device
	maxRequestLength        int
}

// RunGuardIfRequested returns at once, unless StartGuard has started this process. It then runs tasks, and never returns.
func RunGuardIfRequested(tasks GuardTasks) {
	if len(os.Args) != 4 || os.Args[0] != guardName {
		return
	}
	g := inheritFiles(os.Args[1:])
	runtime.GOMAXPROCS(guardProcessorCount)
	// A service manager sends these to all processes of the mount, which may still have to be killed.
	signal.Ignore(unix.SIGHUP, unix.SIGINT, unix.SIGTERM, unix.SIGPIPE)
	ended := make(chan os.Signal, 1)
	signal.Notify(ended, unix.SIGUSR1)
	// The parent cannot set these, because the start of a program with file capabilities clears them. SIGCONT resumes a stopped guard.
	requestDeathSignal(unix.SIGUSR1)
	requestDeathSignal(unix.SIGCONT)
	// The writers of other mounts wait only briefly for the guard. Its process group has just its own threads.
	_ = unix.Setpriority(unix.PRIO_PGRP, 0, guardNiceValue) // It needs CAP_SYS_NICE, and affects only the delay on a busy machine.
	g.startTask(tasks.WatchMount)
	_, _ = os.Stdout.Write([]byte{0})
	go func() {
		_, _ = io.CopyN(io.Discard, os.Stdin, 1)
		ended <- unix.SIGUSR1
	}()
	<-ended
	g.endConnections(tasks)
	runtime.KeepAlive(g)
	unix.Exit(0)
}

// requestDeathSignal makes the kernel send signal when the parent thread ends. Each thread can request one signal.
func requestDeathSignal(signal unix.Signal) {
	requested := make(chan struct{})
	go func() {
		runtime.LockOSThread()
		_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(signal), 0, 0, 0) // Only a wrong signal fails.
		close(requested)
		select {}
	}()
	<-requested
}

func inheritFiles(arguments []string) *guardState {
	// StartGuard has formatted the arguments.
	connectionCount, _ := strconv.Atoi(arguments[0])
	sharedFileCount, _ := strconv.Atoi(arguments[1])
	g, descriptor := &guardState{}, firstGuardDescriptor
	g.maxRequestLength, _ = strconv.Atoi(arguments[2])
	for range connectionCount {
		g.abortFiles, g.devices = append(g.abortFiles, os.NewFile(uintptr(descriptor), guardName)), append(g.devices, Device{descriptor + 1})
		descriptor += 2
	}
	for index := range sharedFileCount {
		g.sharedFiles = append(g.sharedFiles, os.NewFile(uintptr(descriptor+index), guardName))
	}
	return g
}

// startTask returns a channel that is closed when task has returned.
func (g *guardState) startTask(task func([]Device, []*os.File)) <-chan struct{} {
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		if task != nil {
			task(g.devices, g.sharedFiles)
		}
	}()
	return returned
}

// endConnections aborts the connections, and disables their caches. An invalidation needs the end of the requests that the mount has
// left unanswered. Before Linux 6.9, only the abort achieves that. But the newest kernels refuse every notification after the abort.
func (g *guardState) endConnections(tasks GuardTasks) {
	defer g.abortConnections()
	if !g.resendRequests() {
		g.abortConnections()
	}
	for _, device := range g.devices {
		for range refuserCount {
			go device.refuseAllRequests(g.maxRequestLength)
		}
	}
	for disabled, timeout := g.startTask(tasks.DisableCaches), time.After(DisableCachesTimeout); ; {
		select {
		case <-disabled:
			return
		case <-timeout:
			return
		case <-time.After(resendInterval):
			g.resendRequests()
		}
	}
}

// resendRequests reports whether any connection could.
func (g *guardState) resendRequests() (isResent bool) {
	for _, device := range g.devices {
		isResent = device.resendRequests() || isResent
	}
	return isResent
}

func (g *guardState) abortConnections() {
	for _, abortFile := range g.abortFiles {
		_ = abortConnection(abortFile) // Nobody is left to be told.
	}
}
