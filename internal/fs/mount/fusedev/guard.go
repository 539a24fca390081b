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
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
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
	// ListFinishers is called when the mount has ended, if the kernel can resend requests.
	ListFinishers func(sharedFiles []*os.File) []CallFinisher
	// ProtectCaches runs after the abort if the first connection has ended before DisableCaches. Guard.Stop does not wait for it.
	ProtectCaches func(sharedFiles []*os.File)
}

// CallFinisher gives some of the calls that a dead mount leaves on its first connection a better result than a failed request would.
type CallFinisher interface {
	// TakeRequest reports false if request, which has header, must fail. Otherwise it has answered it, or left it for a resend.
	TakeRequest(device Device, header *fuse.InHeader, request []byte) bool
	// FinishCalls returns once the connection may be aborted. It can suspend the resends, which repeat each unanswered request.
	FinishCalls(suspendResends func() (resume func()))
}

// guardState is the state of the guard process.
type guardState struct {
	abortFiles, sharedFiles []*os.File
	devices                 []Device
	maxRequestLength        int
	// resendLock is shared while the resends on the first connection are suspended.
	resendLock sync.RWMutex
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
	go g.runTask(tasks.WatchMount)
	_, _ = os.Stdout.Write([]byte{0})
	go func() {
		_, _ = io.CopyN(io.Discard, os.Stdin, 1)
		ended <- unix.SIGUSR1
	}()
	<-ended
	if isDisabled := g.endConnections(tasks); !isDisabled && tasks.ProtectCaches != nil {
		_, _ = os.Stdout.Write([]byte{0})
		tasks.ProtectCaches(g.sharedFiles)
	}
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

func (g *guardState) runTask(task func([]Device, []*os.File)) {
	if task != nil {
		task(g.devices, g.sharedFiles)
	}
}

// endConnections aborts the connections, and disables their caches. An invalidation needs the end of the requests that the mount has
// left unanswered. Before Linux 6.9, only the abort achieves that. But the newest kernels refuse every notification after the abort.
// It reports false if the first connection has refused them.
func (g *guardState) endConnections(tasks GuardTasks) (isDisabled bool) {
	defer g.abortConnections()
	var finishers []CallFinisher
	if !g.resendRequests() {
		g.abortConnections()
	} else if tasks.ListFinishers != nil {
		finishers = tasks.ListFinishers(g.sharedFiles)
	}
	for range refuserCount {
		go g.devices[0].refuseAllRequests(g.maxRequestLength, finishers)
		for _, device := range g.devices[1:] {
			go device.refuseAllRequests(g.maxRequestLength, nil)
		}
	}
	var running sync.WaitGroup
	running.Go(func() { g.runTask(tasks.DisableCaches) })
	for _, finisher := range finishers {
		running.Go(func() { finisher.FinishCalls(g.suspendResends) })
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		running.Wait()
	}()
	for timeout := time.After(DisableCachesTimeout); ; {
		select {
		case <-finished:
		case <-timeout:
		case <-time.After(resendInterval):
			g.resendRequests()
			continue
		}
		return g.devices[0].AcceptsNotifications()
	}
}

// suspendResends first lets the threads of a killed mount leave their reads.
func (g *guardState) suspendResends() (resume func()) {
	time.Sleep(2 * resendInterval)
	g.resendLock.RLock()
	return g.resendLock.RUnlock
}

// resendRequests reports whether any connection could.
func (g *guardState) resendRequests() (isResent bool) {
	if g.resendLock.TryLock() {
		isResent = g.devices[0].resendRequests()
		g.resendLock.Unlock()
	}
	for _, device := range g.devices[1:] {
		isResent = device.resendRequests() || isResent
	}
	return isResent
}

func (g *guardState) abortConnections() {
	for _, abortFile := range g.abortFiles {
		_ = abortConnection(abortFile) // Nobody is left to be told.
	}
}
