package fusedev

import (
	"errors"
	"slices"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// notifyResend is FUSE_NOTIFY_RESEND of Linux 6.9.
const notifyResend = 7

// Device is a descriptor of devicePath. Any process that has it can notify the kernel and answer requests.
type Device struct{ descriptor int }

// DuplicateDevices returns devices of connections that are valid until closeDevices. A notification fails if Serve had already returned.
func DuplicateDevices(connections []*Connection) (devices []Device, closeDevices func()) {
	var closers []func()
	for _, connection := range connections {
		device := Device{-1}
		if connection.mutex.Lock(); !connection.isClosed {
			if file, closeCopy, err := duplicateDevice(connection.descriptor); err == nil {
				device, closers = Device{int(file.Fd())}, append(closers, closeCopy)
			} else {
				connection.options.Logger.Error("cannot notify the kernel", "error", err)
			}
		}
		connection.mutex.Unlock()
		devices = append(devices, device)
	}
	return devices, func() {
		for _, closeCopy := range closers {
			closeCopy()
		}
	}
}

// resendRequests returns the unanswered requests to the kernel's queue, and reports whether the kernel can.
func (d Device) resendRequests() bool {
	return d.writeHeader(fuse.OutHeader{Status: notifyResend}) == nil
}

// refuseRequest fails the request with header as the end of the connection would.
func (d Device) refuseRequest(header *fuse.InHeader) {
	_ = d.writeHeader(fuse.OutHeader{Status: -int32(unix.ENOTCONN), Unique: header.Unique}) // Some requests have no reply.
}

func (d Device) writeHeader(header fuse.OutHeader) error {
	header.Length = uint32(unsafe.Sizeof(header))
	_, err := unix.Write(d.descriptor, unsafe.Slice((*byte)(unsafe.Pointer(&header)), header.Length))
	return err
}

// refuseAllRequests fails the requests that no finisher takes, and returns when the connection has ended. maxRequestLength is at least that of its Options.
func (d Device) refuseAllRequests(maxRequestLength int, finishers []CallFinisher) {
	buffer := make([]byte, maxRequestLength+messageOverhead)
	for {
		length, err := unix.Read(d.descriptor, buffer)
		if err != nil && hasConnectionEnded(err) {
			return
		}
		if err == nil && !slices.ContainsFunc(finishers, func(f CallFinisher) bool { return f.TakeRequest(d, getHeader(buffer), buffer[:length]) }) {
			d.refuseRequest(getHeader(buffer))
		}
	}
}

// StartRequest passes a copy of request, which has a short reply, to protocol in the background, and sends that reply.
func (d Device) StartRequest(protocol *fuse.ProtocolServer, request []byte) {
	request = slices.Clone(request)
	go func() {
		reply := make([]byte, getReadLength(request)+messageOverhead)
		length, _ := protocol.HandleRequest([][]byte{request}, [][]byte{reply})
		_, _ = unix.Write(d.descriptor, reply[:length]) // It fails only if the request no longer exists.
	}()
}

// hasQueuedRequest waits up to timeout for a request. It also reports the end of the connection.
func (d Device) hasQueuedRequest(timeout time.Duration) bool {
	count, _ := unix.Poll([]unix.PollFd{{Fd: int32(d.descriptor), Events: unix.POLLIN}}, int(timeout.Milliseconds()))
	return count > 0
}

// hasConnectionEnded takes the error of a read of a device.
func hasConnectionEnded(err error) bool {
	return !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ENOENT)
}
