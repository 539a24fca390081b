package mount

import (
	"errors"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

func envInt(name string, value int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return value
}

var (
	maxReaderCount = int32(envInt("X_READERS", 4))
	pollDuration   = time.Duration(envInt("X_POLL", 100)) * time.Microsecond
	xSingle        = envInt("X_SINGLE", 0)
	xYield         = envInt("X_YIELD", 0)
	xPollers       = int32(envInt("X_POLLERS", 1))
)

const (
	// messageBufferLength holds the largest request or reply with its headers.
	messageBufferLength = maxRequestLength + 4096
	// maxSpareCount bounds the idle workers that do not read, each of which keeps its buffers.
	maxSpareCount = 16

	opcodeForget      = 2
	opcodeBatchForget = 42
)

// transport moves messages between the FUSE device and go-fuse's protocol decoder.
type transport struct {
	descriptor int
	protocol   *fuse.ProtocolServer
	logger     *slog.Logger
	// cancelRequests makes the requests in progress return. It is called when the connection has ended.
	cancelRequests func()

	workers sync.WaitGroup
	// readerCount is the number of workers that wait for a request, or are about to.
	readerCount atomic.Int32
	pollerCount atomic.Int32
	spareCount  atomic.Int32
	// promotions turns a spare worker into a reader.
	promotions chan struct{}
	ended      chan struct{}
	endOnce    sync.Once
}

// serve returns once the connection has ended and no request is in progress.
func (t *transport) serve() {
	t.promotions, t.ended = make(chan struct{}), make(chan struct{})
	t.addReader()
	t.workers.Wait()
}

func (t *transport) addReader() {
	t.readerCount.Add(1)
	select {
	case t.promotions <- struct{}{}:
	default:
		t.workers.Go(t.runWorker)
	}
}

func (t *transport) end(cause error) {
	t.endOnce.Do(func() {
		if !errors.Is(cause, unix.ENODEV) && !errors.Is(cause, unix.ECONNABORTED) {
			t.logger.Error("cannot read FUSE requests", "error", cause)
		}
		close(t.ended)
		t.cancelRequests()
	})
}

func (t *transport) runWorker() {
	// Unlike the Go heap, a mapping costs only the pages that messages have touched.
	memory, err := unix.Mmap(-1, 0, 2*messageBufferLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.end(err)
		return
	}
	defer unix.Munmap(memory) //nolint:errcheck // Only a wrong address fails.
	request, reply := memory[:messageBufferLength], memory[messageBufferLength:]
	for {
		length, err := unix.Read(t.descriptor, request)
		if errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) {
			continue
		} else if err != nil {
			t.end(err)
			return
		}
		opcode := (*fuse.InHeader)(unsafe.Pointer(&request[0])).Opcode
		if opcode == opcodeForget || opcode == opcodeBatchForget {
			t.protocol.HandleRequest([][]byte{request[:length]}, nil)
			continue
		}
		if t.readerCount.Add(-1) == 0 && xSingle == 0 {
			t.addReader()
		}
		if length, _ = t.protocol.HandleRequest([][]byte{request[:length]}, [][]byte{reply}); length > 0 {
			// A write fails only if the request or the connection no longer exists.
			_, _ = unix.Write(t.descriptor, reply[:length])
		}
		if t.readerCount.Load() < maxReaderCount {
			t.readerCount.Add(1)
			t.pollBriefly()
		} else if !t.waitAsSpare() {
			return
		}
	}
}

func (t *transport) waitAsSpare() bool {
	defer t.spareCount.Add(-1)
	if t.spareCount.Add(1) > maxSpareCount {
		return false
	}
	select {
	case <-t.promotions:
		return true
	case <-t.ended:
		return false
	}
}

func (t *transport) pollBriefly() {
	defer t.pollerCount.Add(-1)
	if t.pollerCount.Add(1) > xPollers {
		return
	}
	descriptors := []unix.PollFd{{Fd: int32(t.descriptor), Events: unix.POLLIN}}
	for start := time.Now(); time.Since(start) < pollDuration; {
		if count, _ := unix.Poll(descriptors, 0); count != 0 {
			return
		}
		if xYield != 0 {
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		}
	}
}
