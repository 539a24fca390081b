package syncbarrier

// The end of a connection completes the flusher's SETATTR, and sets no error. So the guard of a
// dead mount sets the error first, and serves the hidden file's requests for that itself.

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// guardTimeout bounds the suspension of the resends, which the invalidations of the main inodes can need.
const guardTimeout = 3 * time.Second

// openDescriptorQueue returns a pair of sockets. Their queue holds an O_PATH descriptor
// of the error file while the barrier is active, so the guard needs to do nothing until the mount dies.
func openDescriptorQueue() (receiver, sender *os.File, _ error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("create the sockets of the sync barrier: %w", err)
	}
	return os.NewFile(uintptr(sockets[0]), "sync barrier"), os.NewFile(uintptr(sockets[1]), "sync barrier"), nil
}

func sendDescriptor(sender *os.File, path string) error {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %s: %w", path, err)
	}
	defer unix.Close(descriptor)
	return os.NewSyscallError("sendmsg", unix.Sendmsg(int(sender.Fd()), []byte{0}, unix.UnixRights(descriptor), nil, unix.MSG_DONTWAIT))
}

// receiveDescriptor returns -1 if there is none.
func receiveDescriptor(receiver *os.File) int {
	control := make([]byte, unix.CmsgSpace(4))
	_, length, _, _, receiveError := unix.Recvmsg(int(receiver.Fd()), make([]byte, 1), control, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
	messages, parseError := unix.ParseSocketControlMessage(control[:length])
	if errors.Join(receiveError, parseError) != nil || len(messages) == 0 {
		return -1
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(descriptors) == 0 {
		return -1
	}
	return descriptors[0]
}

// finisher implements fusedev.CallFinisher.
type finisher struct {
	descriptor int
	errorFile  hiddenFile
	protocol   *fuse.ProtocolServer
	isFinished atomic.Bool
}

// NewFinisher returns the part of a guard that makes syncfs fail if the barrier was active when its mount died. file is the result of GetGuardFile.
func NewFinisher(file *os.File) fusedev.CallFinisher {
	f := &finisher{descriptor: receiveDescriptor(file)}
	f.isFinished.Store(f.descriptor < 0)
	f.protocol = fuse.NewProtocolServer(&handler{RawFileSystem: fuse.NewDefaultRawFileSystem(), files: map[uint64]*hiddenFile{errorNodeID: &f.errorFile}}, &fuse.MountOptions{})
	return f
}

func (f *finisher) TakeRequest(device fusedev.Device, header *fuse.InHeader, request []byte) bool {
	if f.isFinished.Load() {
		return false
	}
	if isOwnThread := unix.Tgkill(os.Getpid(), int(header.Pid), 0) == nil; isOwnThread && header.NodeId == errorNodeID {
		device.StartRequest(f.protocol, request)
		return true
	}
	return header.NodeId == barrierNodeID // It fails after a later resend.
}

func (f *finisher) FinishCalls(suspendResends func() (resume func())) {
	if f.isFinished.Load() {
		return
	}
	defer suspendResends()()
	defer f.isFinished.Store(true)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		defer unix.Close(f.descriptor)
		_ = f.errorFile.setWritebackError(fmt.Sprintf("/proc/self/fd/%d", f.descriptor)) // Nobody is left to be told.
	}()
	select {
	case <-finished:
	case <-time.After(guardTimeout):
	}
}
