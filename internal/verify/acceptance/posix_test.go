package acceptance

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDocumentedTransactionExampleIsAtomic(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	_, example, _ := strings.Cut(string(readFile(t, "../../../docs/semantics.md")), "```python\n")
	example, _, _ = strings.Cut(example, "```")
	require.Contains(t, example, "/mnt/nereid")
	// The generator reports its last block, and then waits for the end of its input.
	script := `import sys
def generate_blocks():
    yield from [b"new" * 1000000] * 8
    print(flush=True)
    sys.stdin.read()
` + strings.ReplaceAll(example, "/mnt/nereid", c.getMountPath(0, ""))
	path, oldContent := c.getMountPath(1, "sample.bam"), generateBytes(30*mebibyte)
	writeFile(t, path, oldContent)

	for _, isKilled := range []bool{true, false} {
		command := exec.CommandContext(t.Context(), "python3", "-c", script)
		command.Stderr = t.Output()
		input, err := command.StdinPipe()
		require.NoError(t, err)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		require.True(t, bufio.NewScanner(output).Scan())
		assertContent(t, oldContent, path)
		if isKilled {
			require.NoError(t, command.Process.Kill())
			require.Error(t, command.Wait())
			assertContent(t, oldContent, path)
		} else {
			require.NoError(t, input.Close())
			require.NoError(t, command.Wait())
			assertContent(t, []byte(strings.Repeat("new", 8_000_000)), path)
		}
	}
}

func TestTimesAreIdenticalAndCausalAcrossMounts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	var previousTime int64
	for index := range 100 {
		// Directories are spread over the ranges, whose leaders assign the times.
		name := fmt.Sprint(index % 20)
		require.NoError(t, os.MkdirAll(c.getMountPath(index%2, name), 0o755))
		writeFile(t, c.getMountPath(index%2, name+"/file"), []byte(name))
		var statuses [2]unix.Statx_t
		for mountIndex := range statuses {
			require.NoError(t, unix.Statx(unix.AT_FDCWD, c.getMountPath(mountIndex, name+"/file"), 0, unix.STATX_ALL, &statuses[mountIndex]))
		}
		listTimes := func(s unix.Statx_t) []unix.StatxTimestamp {
			return []unix.StatxTimestamp{s.Atime, s.Btime, s.Ctime, s.Mtime}
		}
		require.Equal(t, listTimes(statuses[0]), listTimes(statuses[1]))
		modifyTime := statuses[0].Mtime.Sec*1e9 + int64(statuses[0].Mtime.Nsec)
		require.Greater(t, modifyTime, previousTime)
		previousTime = modifyTime
	}
}

func TestDocumentedLimitsGiveTheirErrno(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	path, otherPath := c.getMountPath(0, "file"), c.getMountPath(1, "file")
	file := openForUpdate(t, path)
	assertLimit := func(description string, limit int, expected unix.Errno, call func(value int) error) {
		assert.NoError(t, call(limit), description)
		assert.ErrorIs(t, call(limit+1), expected, description)
	}
	assertLimit("name", 255, unix.ENAMETOOLONG, func(length int) error { return unix.Mkfifo(c.getMountPath(0, strings.Repeat("\xfe", length)), 0o600) })
	assertLimit("target", 4095, unix.ENAMETOOLONG, func(length int) error { return unix.Symlink(strings.Repeat("t", length), fmt.Sprint(path, length)) })
	target, err := os.Readlink(otherPath + "4095")
	require.NoError(t, err)
	assert.Len(t, target, 4095)
	assertLimit("size", 1<<62, unix.EFBIG, func(size int) error { return file.Truncate(int64(size)) })
	assertLimit("end of a write", 1<<62, unix.EFBIG, func(size int) error {
		_, err := file.WriteAt([]byte{1}, int64(size-1))
		return err
	})
	assertLimit("attribute name", 255, unix.ERANGE, func(length int) error { return unix.Setxattr(path, "user."+strings.Repeat("n", length-5), nil, 0) })
	assertLimit("attribute value", 64<<10, unix.E2BIG, func(length int) error { return unix.Setxattr(otherPath, "user.large", make([]byte, length), 0) })
	for index := 3; index < 256; index++ {
		require.NoError(t, unix.Setxattr(path, fmt.Sprint("user.", index), nil, 0))
	}
	assertLimit("attribute count", 256, unix.ENOSPC, func(index int) error { return unix.Setxattr(otherPath, fmt.Sprint("user.", index), nil, 0) })
	assert.ErrorIs(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_COLLAPSE_RANGE, 0, 4096), unix.EOPNOTSUPP)
	assert.ErrorIs(t, unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, path+".new", unix.RENAME_WHITEOUT), unix.EINVAL)
}

// The kernel serializes the renames of one mount, so each contender has its own.
func TestRacesKeepOneOutcomeWhileNodeIsKilled(t *testing.T) {
	t.Parallel()
	const mountCount, roundCount = 3, 12
	c := startCluster(t, 3, mountCount)
	countWinners := func(call func(mountIndex int) error, expectedErrors ...error) int {
		var winnerCount atomic.Int32
		var contenders sync.WaitGroup
		for mountIndex := range mountCount {
			contenders.Go(func() {
				if err := call(mountIndex); err == nil {
					winnerCount.Add(1)
				} else {
					assert.Contains(t, expectedErrors, err)
				}
			})
		}
		contenders.Wait()
		return int(winnerCount.Load())
	}
	var killer sync.WaitGroup
	defer killer.Wait()
	for round := range roundCount {
		if round == roundCount/3 {
			killer.Go(func() { assert.NoError(t, c.newControlCommand("kill-node", "0").Run()) })
		}
		getPath := func(mountIndex int, name string) string {
			return c.getMountPath(mountIndex, fmt.Sprint(round, "-", name))
		}
		getDirectory := func(mountIndex, ownerIndex int) string { return getPath(mountIndex, fmt.Sprint(ownerIndex%mountCount)) }
		require.Equal(t, mountCount, countWinners(func(index int) error { return unix.Mkdir(getDirectory(index, index), 0o755) }))
		require.Equal(t, 1, countWinners(func(index int) error {
			descriptor, err := unix.Open(getPath(index, "job"), unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o644)
			if err != nil {
				return err
			}
			return unix.Close(descriptor)
		}, unix.EEXIST), "exclusive create")
		require.Equal(t, 1, countWinners(func(index int) error {
			return unix.Rename(getPath(index, "job"), getDirectory(index, index)+"/job")
		}, unix.ENOENT), "claim into separate directories")
		moveCount := countWinners(func(index int) error {
			return unix.Rename(getDirectory(index, index), getDirectory(index, index+1)+"/child")
		}, unix.ENOENT, unix.EINVAL)
		require.Contains(t, []int{1, 2}, moveCount, "three moves would make a cycle")
	}
	require.Contains(t, c.runClient("fsck"), ": 0 problems")
}
