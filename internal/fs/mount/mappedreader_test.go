package mount_test

import (
	"bufio"
	"errors"
	"io"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const mappedReaderProgram = `
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
print(flush=True)
for _ in sys.stdin:
    sys.stdout.buffer.write(mapping[:int(sys.argv[2])])
    sys.stdout.flush()
`

// startMappedReader maps path in another process, which reads its first length bytes at each call of readBytes.
// A fault that races with a drop of its page needs that: the kernel repeats it with the mmap_lock
// held until the reply, and a mount in the same process can need that lock to allocate memory.
func startMappedReader(t *testing.T, path string, length int) (readBytes func() []byte) {
	return startMappingProgram(t, mappedReaderProgram, length, path, strconv.Itoa(length))
}

const mappedWriterProgram = `
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
print(flush=True)
for _ in sys.stdin:
    mapping[:] = b"!" * len(mapping)
    print(flush=True)
`

// startMappedWriter maps path in another process, which fills it with '!' at each call of storeBytes.
// A store that races with a writeback needs that, because it waits with the mmap_lock held.
func startMappedWriter(t *testing.T, path string) (storeBytes func()) {
	runStep := startMappingProgram(t, mappedWriterProgram, 1, path)
	return func() { runStep() }
}

// startPythonProgram runs a program that exits at the end of its input, which is closed at the end of the test.
func startPythonProgram(t *testing.T, program string, arguments ...string) (io.Writer, *bufio.Reader) {
	command := exec.Command("python3", append([]string{"-c", program}, arguments...)...)
	command.Stderr = t.Output()
	input, err := command.StdinPipe()
	require.NoError(t, err)
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { assert.NoError(t, errors.Join(input.Close(), command.Wait())) })
	return input, bufio.NewReader(pipe)
}

// startMappingProgram runs a Python program that prints an empty line, and then length bytes for each line of its input.
func startMappingProgram(t *testing.T, program string, length int, arguments ...string) (runStep func() []byte) {
	input, output := startPythonProgram(t, program, arguments...)
	_, err := output.ReadString('\n')
	require.NoError(t, err)
	return func() []byte {
		data := make([]byte, length)
		_, writeError := io.WriteString(input, "\n")
		_, readError := io.ReadFull(output, data)
		assert.NoError(t, errors.Join(writeError, readError))
		return data
	}
}
