package mount_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

// Several threads of several processes on two mounts use one file at once. Its head is divided into
// slots, each of which belongs to one thread. Its tail, which begins within the last page of the head,
// belongs to the holder of an flock. So every byte that a thread reads has one possible value.

const (
	// durationVariable replaces defaultDuration, up to 3m. Use -count for a longer run.
	durationVariable = "NEREID_TEST_CONCURRENT_DURATION"
	defaultDuration  = "5s"
	// processIndexVariable is passed to the processes of the test.
	processIndexVariable = "NEREID_TEST_PROCESS_INDEX"

	concurrentProcessCount = 4
	threadsPerProcess      = 2
	ownerCount             = concurrentProcessCount * threadsPerProcess
	slotLength             = 48
	slotsPerOwner          = 12
	headLength             = ownerCount * slotsPerOwner * slotLength
	maxTailLength          = 12000
	// hangTimeout exceeds the timeout of a request.
	hangTimeout = time.Minute
)

// mappedFile is a descriptor and its mapping.
type mappedFile struct {
	descriptor int
	mapping    []byte
}

// byteOwner is one thread of the test.
type byteOwner struct {
	t      *testing.T
	index  int
	random *rand.Rand
	path   string
	// local is on the thread's mount, and remote is read-only on the other one.
	local, remote mappedFile
	// remoteWriter is a descriptor on the other mount.
	remoteWriter int
	// source is a file of this thread on its mount, and pipe the two ends of a pipe.
	source int
	pipe   [2]int
	// expected is the file. Only the slots of this thread, and the tail while it has the lock, are known.
	expected []byte
	// hasStores reports that a store may not have been written back.
	hasStores bool
	history   []string
}

func TestConcurrentCallsLoseNoBytes(t *testing.T) {
	requireWritableMappings(t)
	runOnMountsWithFaults(t, mount.Start, newRandomFaults(t), func(mounts mountPair) {
		if processIndex, err := strconv.Atoi(os.Getenv(processIndexVariable)); err == nil {
			runConcurrently(threadsPerProcess, func(threadIndex int) { runOwner(t, mounts, processIndex*threadsPerProcess+threadIndex, processIndex%2) })
			return
		}
		writeFile(t, mounts[0]+"/file", make([]byte, headLength))
		runConcurrently(concurrentProcessCount, func(processIndex int) {
			command := exec.Command(os.Args[0], "-test.v", "-test.run=^"+regexp.QuoteMeta(t.Name())+"$")
			command.Env = append(os.Environ(), processIndexVariable+"="+strconv.Itoa(processIndex))
			command.Stdout, command.Stderr = os.Stdout, os.Stderr
			assert.NoError(t, command.Run(), "process %d", processIndex)
		})
	})
}

func runOwner(t *testing.T, mounts mountPair, index, mountIndex int) {
	debug.SetPanicOnFault(true)
	duration, err := time.ParseDuration(cmp.Or(os.Getenv(durationVariable), defaultDuration))
	require.NoError(t, err)
	endTime := time.Now().Add(duration)
	o := &byteOwner{t: t, index: index, random: rand.New(rand.NewPCG(1, uint64(index))), path: mounts[mountIndex] + "/file", expected: make([]byte, headLength)}
	defer func() {
		if assert.Nil(t, recover(), "a mapping has faulted"); t.Failed() {
			t.Logf("last steps of owner %d: %q", index, o.history[max(0, len(o.history)-12):])
		}
	}()
	o.local, o.remote = o.openMapped(o.path, unix.O_RDWR), o.openMapped(mounts[1-mountIndex]+"/file", unix.O_RDONLY)
	o.remoteWriter = openFile(t, mounts[1-mountIndex]+"/file", unix.O_WRONLY)
	o.source = openFile(t, fmt.Sprintf("%s.%d", o.path, index), unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, unix.Pipe2(o.pipe[:], unix.O_CLOEXEC))
	stepCount := 0
	for ; !t.Failed() && (stepCount < 20 || time.Now().Before(endTime)); stepCount++ {
		watchdog := time.AfterFunc(hangTimeout, func() { t.Errorf("step %d of owner %d hangs", stepCount, index) })
		o.runStep()
		watchdog.Stop()
	}
	o.syncStores()
	for slotIndex := range slotsPerOwner {
		o.checkBytes(o.getSlotOffset(slotIndex), slotLength)
	}
	t.Logf("owner %d ran %d steps", index, stepCount)
}

func (o *byteOwner) recordStep(format string, arguments ...any) {
	o.history = append(o.history[max(0, len(o.history)-100):], fmt.Sprintf(format, arguments...))
}

func (o *byteOwner) openMapped(path string, flags int) mappedFile {
	protection := unix.PROT_READ
	if flags&unix.O_ACCMODE == unix.O_RDWR {
		protection |= unix.PROT_WRITE
	}
	descriptor := openDescriptor(o.t, path, flags)
	mapping, err := unix.Mmap(descriptor, 0, headLength+maxTailLength, protection, unix.MAP_SHARED)
	require.NoError(o.t, err)
	return mappedFile{descriptor, mapping}
}

func (o *byteOwner) getSlotOffset(slotIndex int) int {
	return (slotIndex*ownerCount + o.index) * slotLength
}

func (o *byteOwner) runStep() {
	// Half of the steps use the page in which the file ends.
	offset := o.getSlotOffset(min(slotsPerOwner-1, o.random.IntN(2*slotsPerOwner)))
	switch choice := o.random.IntN(20); {
	case choice < 10:
		o.changeBytes(offset, slotLength)
		o.checkBytes(offset, slotLength)
	case choice < 13:
		o.syncStores()
	case choice < 15:
		o.recordStep("reopen")
		require.NoError(o.t, unix.Munmap(o.local.mapping))
		require.NoError(o.t, unix.Close(o.local.descriptor))
		o.local, o.hasStores = o.openMapped(o.path, unix.O_RDWR), false
	case choice < 17:
		o.checkBytes(offset, slotLength)
	default:
		o.changeTail()
	}
}

func (o *byteOwner) syncStores() {
	o.recordStep("sync")
	if o.random.IntN(2) == 0 {
		require.NoError(o.t, unix.Msync(o.local.mapping, unix.MS_SYNC))
	} else {
		require.NoError(o.t, unix.Fsync(o.local.descriptor))
	}
	o.hasStores = false
}

// generateData returns bytes of which some are zero, because the kernel's zeros must be told from those of a program.
func (o *byteOwner) generateData(length int) []byte {
	data := make([]byte, length)
	for index := range data {
		if o.random.IntN(8) > 0 {
			data[index] = byte(o.random.Uint32())
		}
	}
	return data
}

func (o *byteOwner) requireLength(expected, length int, err error) {
	o.t.Helper()
	require.NoError(o.t, err)
	require.Equal(o.t, expected, length)
}

// changeBytes replaces bytes within the file by one of the calls that can.
func (o *byteOwner) changeBytes(offset, length int) {
	data, descriptor, mapped := o.generateData(length), o.local.descriptor, o.local.mapping[offset:][:length]
	methods := []string{"store", "store", "store", "read into mapping", "AIO into mapping", "reply", "pwrite", "pwritev", "AIO", "punch", "copy_file_range", "sendfile"}
	method := methods[o.random.IntN(len(methods))]
	o.recordStep("%s %d+%d", method, offset, length)
	if slices.Contains([]string{"read into mapping", "AIO into mapping", "copy_file_range", "sendfile"}, method) {
		writeAt(o.t, o.source, data, 0)
	}
	count, err := length, error(nil)
	switch method {
	case "store":
		copy(mapped, data)
		o.hasStores = true
	case "read into mapping":
		count, err = unix.Pread(o.source, mapped, 0)
		o.hasStores = true
	case "AIO into mapping":
		count = runAIO(o.t, asyncRequest{descriptor: o.source, data: mapped})
		o.hasStores = true
	case "reply":
		o.replyToRemoteWrite(offset, data)
	case "pwrite":
		count, err = unix.Pwrite(descriptor, data, int64(offset))
	case "pwritev":
		count, err = unix.Pwritev(descriptor, [][]byte{data[:length/2], data[length/2:]}, int64(offset))
	case "AIO":
		count = runAIO(o.t, asyncRequest{descriptor: descriptor, data: data, offset: int64(offset), isWrite: true})
	case "punch":
		clear(data)
		err = unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), int64(length))
	case "copy_file_range":
		count, err = unix.CopyFileRange(o.source, new(int64), descriptor, new(int64(offset)), length, 0)
	case "sendfile":
		_, err = unix.Seek(descriptor, int64(offset), unix.SEEK_SET)
		require.NoError(o.t, err)
		count, err = unix.Sendfile(descriptor, o.source, new(int64), length)
	}
	o.requireLength(length, count, err)
	copy(o.expected[offset:], data)
}

// replyToRemoteWrite stores reply at offset as soon as a read shows a write of the other mount there, which may not have returned.
func (o *byteOwner) replyToRemoteWrite(offset int, reply []byte) {
	o.syncStores()
	request := o.generateData(len(reply))
	request[0] = ^o.expected[offset]
	var write sync.WaitGroup
	defer write.Wait()
	write.Go(func() { assert.NoError(o.t, getError(unix.Pwrite(o.remoteWriter, request, int64(offset)))) })
	for !o.t.Failed() && !bytes.Equal(request, readAt(o.t, o.local.descriptor, len(request), int64(offset))) {
	}
	copy(o.local.mapping[offset:], reply)
	o.hasStores = true
}

// checkBytes reads bytes within the file by one of the calls that can, on each mount on which they must be visible.
func (o *byteOwner) checkBytes(offset, length int) {
	for index, file := range []mappedFile{o.local, o.remote} {
		if index == 1 && o.hasStores {
			return
		}
		data, method := make([]byte, length), []string{"load", "load", "pread", "AIO", "splice"}[o.random.IntN(5)]
		o.recordStep("check %s %d+%d on file %d", method, offset, length, index)
		count, err := length, error(nil)
		switch method {
		case "load":
			copy(data, file.mapping[offset:])
		case "pread":
			count, err = unix.Pread(file.descriptor, data, int64(offset))
		case "AIO":
			count = runAIO(o.t, asyncRequest{descriptor: file.descriptor, data: data, offset: int64(offset)})
		case "splice":
			count, err = unix.Sendfile(o.pipe[1], file.descriptor, new(int64(offset)), length)
			o.requireLength(length, count, err)
			count, err = unix.Read(o.pipe[0], data)
		}
		o.requireLength(length, count, err)
		if expected := o.expected[offset:][:length]; !bytes.Equal(expected, data) {
			wrongIndex := 0
			for ; expected[wrongIndex] == data[wrongIndex]; wrongIndex++ {
			}
			endIndex := min(length, wrongIndex+slotLength)
			require.Equal(o.t, expected[wrongIndex:endIndex], data[wrongIndex:endIndex], "bytes from offset %d", offset+wrongIndex)
		}
	}
}

// changeTail resizes, changes and checks the tail, unless another thread has it.
func (o *byteOwner) changeTail() {
	descriptor := o.local.descriptor
	if err := unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB); err != nil {
		require.ErrorIs(o.t, err, unix.EAGAIN)
		return
	}
	o.resizeFile(headLength, func() error { return unix.Ftruncate(descriptor, headLength) })
	for range 12 {
		size := len(o.expected)
		length := 1 + o.random.IntN([]int{100, 100, 4000}[o.random.IntN(3)])
		switch choice := o.random.IntN(8); {
		case size+length > headLength+maxTailLength || choice == 0:
			size = headLength + o.random.IntN(size-headLength+1)
			o.resizeFile(size, func() error { return unix.Truncate(o.path, int64(size)) })
		case choice < 3:
			o.resizeFile(size+length, func() error { return unix.Ftruncate(descriptor, int64(size+length)) })
			o.changeBytes(size, length)
		case choice == 3:
			o.resizeFile(size+length, func() error { return unix.Fallocate(descriptor, 0, int64(size), int64(length)) })
			o.changeBytes(size, length)
		default:
			o.appendBytes(o.generateData(length), choice%2 == 0)
		}
		if size = len(o.expected); size > headLength && o.random.IntN(2) == 0 {
			o.checkBytes(headLength, size-headLength)
		}
	}
	o.syncStores()
	if size := len(o.expected); size > headLength {
		o.checkBytes(headLength, size-headLength)
	}
	size, err := unix.Seek(o.remote.descriptor, 0, unix.SEEK_END)
	o.requireLength(len(o.expected), int(size), err)
	require.NoError(o.t, unix.Flock(descriptor, unix.LOCK_UN))
	o.expected = o.expected[:headLength]
}

func (o *byteOwner) resizeFile(size int, resize func() error) {
	o.recordStep("resize to %d", size)
	require.NoError(o.t, resize())
	o.expected = append(o.expected, make([]byte, max(0, size-len(o.expected)))...)[:size]
}

func (o *byteOwner) appendBytes(data []byte, usesAppendFlag bool) {
	o.recordStep("append %d+%d, O_APPEND %t", len(o.expected), len(data), usesAppendFlag)
	if usesAppendFlag {
		descriptor := openDescriptor(o.t, o.path, unix.O_WRONLY|unix.O_APPEND)
		count, err := unix.Write(descriptor, data)
		o.requireLength(len(data), count, err)
		require.NoError(o.t, unix.Close(descriptor))
	} else {
		writeAt(o.t, o.local.descriptor, data, int64(len(o.expected)))
	}
	o.expected = append(o.expected, data...)
}
