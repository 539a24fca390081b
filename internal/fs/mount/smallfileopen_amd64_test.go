package mount_test

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel opens the backing file with the caller's flags, and so compares the size of the mapping inode with 2 GiB.
func TestOpenWithoutLargeFileFlagSucceedsForASmallFile(t *testing.T) {
	requireGoToolchain(t)
	requireWritableMappings(t)
	// A fork can deadlock once this process has opened a file of its own mount.
	opener := exec.Command(build32BitProgram(t, "open32"))
	input, err := opener.StdinPipe()
	require.NoError(t, err)
	output, err := opener.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, opener.Start())
	defer func() { _, _ = input.Close(), opener.Wait() }()

	file := startGrowingFile(t)
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"growth", func() { file.write(t, []byte("end"), 10_000) }},
		{"expiry", file.expireCaches},
		{"expiry with pages", func() {
			requireMapped(t, []byte("old"), file.mapping[:len("old")])
			file.expireCaches()
		}},
		{"truncation of a large file", func() {
			require.NoError(t, unix.Ftruncate(file.descriptor, 1<<32))
			require.NoError(t, unix.Ftruncate(file.descriptor, int64(len("old"))))
		}},
	} {
		step.run()
		var errno int
		require.NoError(t, getError(fmt.Fprintln(input, file.path)))
		require.NoError(t, getError(fmt.Fscanln(output, &errno)))
		assert.Zero(t, errno, "errno after the %s", step.name)
	}
	file.write(t, []byte("new"), 1<<32)
	mapping, err := unix.Mmap(file.descriptor, 1<<32, len("new"), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	requireMapped(t, []byte("new"), mapping)
	require.NoError(t, unix.Munmap(mapping))
}
