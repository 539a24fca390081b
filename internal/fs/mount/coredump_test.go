package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const coreDumpProgram = `
import ctypes, mmap, os, resource, sys
os.chdir(sys.argv[1])
resource.setrlimit(resource.RLIMIT_CORE, (65536, 65536))
ring = ctypes.CDLL(None).syscall(int(sys.argv[2]), 64, ctypes.create_string_buffer(120))
assert ctypes.CDLL(None).mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, ring, ctypes.c_long(0x10000000)) != -1
os.abort()
`

func TestProcessWithRingDumpsCore(t *testing.T) {
	pattern, _ := os.ReadFile("/proc/sys/kernel/core_pattern")
	var limit unix.Rlimit
	if !strings.HasPrefix(string(pattern), "core") || unix.Getrlimit(unix.RLIMIT_CORE, &limit) != nil || limit.Max < mebibyte {
		t.Skip("needs core dumps in the working directory")
	}
	runOnMounts(t, func(mounts mountPair) {
		require.ErrorContains(t, exec.Command("python3", "-c", coreDumpProgram, mounts[0], fmt.Sprint(unix.SYS_IO_URING_SETUP)).Run(), "aborted")
		paths, _ := filepath.Glob(mounts[1] + "/core*")
		require.Len(t, paths, 1)
		require.NotZero(t, getStatus(t, paths[0]).Size)
	})
}
