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
	command := exec.Command("python3", "-c", mappedReaderProgram, path, strconv.Itoa(length))
	command.Stderr = t.Output()
	input, err := command.StdinPipe()
	require.NoError(t, err)
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { assert.NoError(t, errors.Join(input.Close(), command.Wait())) })
	output := bufio.NewReader(pipe)
	_, err = output.ReadString('\n')
	require.NoError(t, err)
	return func() []byte {
		data := make([]byte, length)
		_, writeError := io.WriteString(input, "\n")
		_, readError := io.ReadFull(output, data)
		assert.NoError(t, errors.Join(writeError, readError))
		return data
	}
}
