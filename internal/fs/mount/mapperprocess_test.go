package mount_test

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

//go:embed testdata/mapper.py
var mapperProgram string

// mapperProcess is a child process that owns the mappings of a test whose own process serves the mount.
// A fault, a populating madvise and munmap can wait for a reply with the mmap_lock held, which the mount needs to allocate memory.
type mapperProcess struct {
	mutex    sync.Mutex
	requests *json.Encoder
	replies  *json.Decoder
}

// startMapperProcess must precede the test's first open on the mount, after which a fork can deadlock.
func startMapperProcess(t *testing.T) *mapperProcess {
	input, output := startPythonProgram(t, mapperProgram)
	return &mapperProcess{requests: json.NewEncoder(input), replies: json.NewDecoder(output)}
}

// callFunction calls a function of mapperProgram, and decodes its value into result unless that is nil.
func (p *mapperProcess) callFunction(result any, nameAndArguments ...any) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	reply := struct {
		Result any
		Errno  unix.Errno
	}{Result: result}
	if err := errors.Join(p.requests.Encode(nameAndArguments), p.replies.Decode(&reply)); err != nil || reply.Errno == 0 {
		return err
	}
	return reply.Errno
}

// openFile returns a descriptor of p, which is closed at the end of the test.
func (p *mapperProcess) openFile(t *testing.T, path string, flags int) (descriptor int) {
	require.NoError(t, p.callFunction(&descriptor, "open_file", path, flags))
	t.Cleanup(func() { _ = p.callFunction(nil, "call_libc", "close", descriptor) })
	return descriptor
}

// childMapping is an interval of a shared mapping in a mapperProcess.
type childMapping struct {
	process         *mapperProcess
	address, length int
}

// mapFile returns a shared mapping of a descriptor of p, which is unmapped at the end of the test.
func (p *mapperProcess) mapFile(t *testing.T, descriptor, length, protection int) childMapping {
	mapping := childMapping{process: p, length: length}
	require.NoError(t, p.callFunction(&mapping.address, "call_libc", "mmap", 0, length, protection, unix.MAP_SHARED, descriptor, 0))
	t.Cleanup(func() { assert.NoError(t, p.callFunction(nil, "call_libc", "munmap", mapping.address, length)) })
	return mapping
}

func (p *mapperProcess) mapForWriting(t *testing.T, path string, length int) childMapping {
	return p.mapFile(t, p.openFile(t, path, unix.O_RDWR), length, unix.PROT_READ|unix.PROT_WRITE)
}

func (m childMapping) getInterval(offset, length int) childMapping {
	return childMapping{m.process, m.address + offset, length}
}

// loadBytes returns the bytes of m that precede the first failed fault.
func (m childMapping) loadBytes(t *testing.T) (data []byte) {
	require.NoError(t, m.process.callFunction(&data, "load_bytes", m.address, m.length))
	return data
}

func (m childMapping) requireBytes(t *testing.T, expected []byte) {
	t.Helper()
	require.True(t, bytes.Equal(expected, m.loadBytes(t)))
}

func (m childMapping) storeByte(t *testing.T, offset int, value byte) {
	require.NoError(t, m.process.callFunction(nil, "store_bytes", m.address+offset, []byte{value}))
}

func (m childMapping) syncStores() error {
	return m.process.callFunction(nil, "call_libc", "msync", m.address, m.length, unix.MS_SYNC)
}

func (m childMapping) populatePages() error {
	return m.process.callFunction(nil, "call_libc", "madvise", m.address, m.length, unix.MADV_POPULATE_READ)
}

// startAsynchronousRead reads the first bytes of a descriptor of m.process into m, with Linux AIO on another thread.
func (m childMapping) startAsynchronousRead(t *testing.T, descriptor int) (waitForCount func() int) {
	var callIndex int
	systemCalls := []int{unix.SYS_IO_SETUP, unix.SYS_IO_SUBMIT, unix.SYS_IO_GETEVENTS}
	require.NoError(t, m.process.callFunction(&callIndex, "start_call", "read_asynchronously", systemCalls, descriptor, m.address, m.length))
	return func() (byteCount int) {
		require.NoError(t, m.process.callFunction(&byteCount, "wait_for_call", callIndex))
		return byteCount
	}
}
