package mount_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const sizeCheckCount = 1500

func TestSeekToEndIsFreshDuringStat(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		for name, getSize := range map[string]func(index int) int64{
			"growing":   func(index int) int64 { return int64(index) },
			"shrinking": func(int) int64 { return rand.Int64N(10000) },
		} {
			writerPath, readerPath := mounts.getPaths(name)
			writer := openFile(t, writerPath, unix.O_WRONLY|unix.O_CREAT)
			reader := openFile(t, readerPath, unix.O_RDONLY)
			stopFstat := repeatInBackground(t, func() { assert.NoError(t, unix.Fstat(reader, new(unix.Stat_t))) })
			stopLookup := repeatInBackground(t, func() { assert.NoError(t, unix.Access(readerPath, unix.F_OK)) })
			staleCount := 0
			for index := range sizeCheckCount {
				expectedSize := getSize(index)
				require.NoError(t, unix.Ftruncate(writer, expectedSize))
				size, err := unix.Seek(reader, 0, unix.SEEK_END)
				require.NoError(t, err)
				if size != expectedSize {
					staleCount++
				}
			}
			stopFstat()
			stopLookup()
			require.Zero(t, staleCount, name)
		}
	})
}

// A stat that races with a local growth must return the size before or after
// it, never the smaller size that the kernel cached before the remote change.
func TestStatIsFreshDuringGrowingTruncate(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		remotePath, localPath := mounts.getPaths("file")
		remote := openFile(t, remotePath, unix.O_WRONLY|unix.O_CREAT)
		local := openFile(t, localPath, unix.O_RDWR)
		staleCount := 0
		for index := range int64(sizeCheckCount) {
			const cachedSize, largeSize = 10, 1 << 30
			remoteSize := 100 + index
			require.NoError(t, unix.Ftruncate(local, cachedSize))
			require.NoError(t, unix.Ftruncate(remote, remoteSize))
			var status unix.Stat_t
			runConcurrently(2, func(role int) {
				switch {
				case role == 0:
					assert.NoError(t, unix.Fstat(local, &status))
				case index%2 == 0:
					assert.NoError(t, unix.Ftruncate(local, largeSize))
				default:
					assert.NoError(t, unix.Fallocate(local, 0, largeSize-1, 1))
				}
			})
			if status.Size != remoteSize && status.Size != largeSize {
				staleCount++
			}
		}
		require.Zero(t, staleCount)
	})
}

func TestWriteIsVisibleAtOnce(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		writerPath, readerPath := mounts.getPaths("file")
		writer := openFile(t, writerPath, unix.O_WRONLY|unix.O_CREAT)
		reader := openFile(t, readerPath, unix.O_RDONLY)
		require.EqualValues(t, 4*mebibyte, getStatus(t, writerPath).Blksize)
		for index := range int64(200) {
			data := generateBytes(4096)
			writeAt(t, writer, data, index*1000)
			require.Equal(t, data, readAt(t, reader, 8192, index*1000))
			require.Equal(t, index*1000+4096, getStatus(t, readerPath).Size)
		}
		require.EqualValues(t, mebibyte/8, getStatus(t, readerPath).Blksize)
	})
}
