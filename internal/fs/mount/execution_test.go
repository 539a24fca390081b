package mount_test

import (
	"bufio"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProgramIsWritableOnlyAfterItsExit(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		path := mounts[0] + "/sh"
		program, err := os.ReadFile("/bin/sh")
		require.NoError(t, err)
		for range 5 {
			require.NoError(t, os.WriteFile(path, program, 0o755))
			command := exec.Command(path, "-c", "echo; read line || true")
			input, err := command.StdinPipe()
			require.NoError(t, err)
			output, err := command.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, command.Start())
			require.True(t, bufio.NewScanner(output).Scan())
			for _, flags := range []int{unix.O_WRONLY, unix.O_RDWR, unix.O_WRONLY | unix.O_APPEND, unix.O_WRONLY | unix.O_CREAT | unix.O_TRUNC, unix.O_RDONLY | unix.O_TRUNC} {
				require.ErrorIs(t, getError(unix.Open(path, flags, 0)), unix.ETXTBSY, "flags %#o", flags)
			}
			require.ErrorIs(t, unix.Truncate(path, 0), unix.ETXTBSY)
			requireContent(t, path, program)
			assert.NoError(t, input.Close())
			require.NoError(t, command.Wait())
		}
	})
}
