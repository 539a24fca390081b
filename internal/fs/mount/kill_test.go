package mount_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestKilledMountEndsWriteFromItsOwnMapping(t *testing.T) {
	if mountPoint := os.Getenv(servedPathVariable); mountPoint != "" {
		startMount(t, openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3})), mountPoint)
		fmt.Println("mounted")
		_, _ = io.ReadAll(os.Stdin)
		return
	}
	requireFUSE(t)
	const length = 256 * mebibyte
	mountPoint := t.TempDir()
	server := newTestCommand(t, servedPathVariable, mountPoint)
	_, err := server.StdinPipe()
	require.NoError(t, err)
	output, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	defer func() {
		_ = server.Process.Kill()
		assert.NoError(t, unix.Unmount(mountPoint, unix.MNT_FORCE|unix.MNT_DETACH))
		_ = server.Wait()
	}()
	line, _ := bufio.NewReader(output).ReadString('\n')
	require.Equal(t, "mounted\n", line)

	source, target := openFile(t, mountPoint+"/source", unix.O_RDWR|unix.O_CREAT), openFile(t, mountPoint+"/target", unix.O_WRONLY|unix.O_CREAT)
	require.NoError(t, unix.Ftruncate(source, length))
	mapping := mapFile(t, source, length, unix.PROT_READ, unix.MAP_PRIVATE)
	require.NoError(t, unix.Madvise(mapping, unix.MADV_RANDOM)) // Each fault is then a synchronous request.
	results := make(chan error, 1)
	go func() {
		_, err := unix.Write(target, mapping)
		results <- err
	}()
	waitUntil(t, "the mount reads the buffer", func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", server.Process.Pid))
		return len(slices.DeleteFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path)
			return !strings.HasPrefix(string(content), fmt.Sprint(unix.SYS_PROCESS_VM_READV, " "))
		})) >= 4
	})
	require.NoError(t, server.Process.Kill())
	waitUntil(t, "the write has returned", func() bool { return len(results) > 0 })
	require.Error(t, <-results)
}
