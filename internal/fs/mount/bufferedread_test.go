package mount_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

func TestBufferedReadsAgreeWithLocalFile(t *testing.T) {
	runOnMountsWith(t, mount.StartAsOnOldestKernel, func(mounts mountPair) {
		for seed := range uint64(3) {
			exerciseFile(t, mounts, seed, false)
		}
	})
}

// Each version of the file repeats one byte, whose value determines the size before and after its truncation.
func TestBufferedReadIsOneSnapshot(t *testing.T) {
	runOnMountsWith(t, mount.StartAsOnOldestKernel, func(mounts mountPair) {
		getSizes := func(value byte) []int { return []int{2*mebibyte + 1000*int(value), 300_000 + 1000*int(value)} }
		for writerIndex, mountPoint := range mounts {
			name := fmt.Sprintf("/%d", writerIndex)
			writer := openFile(t, mountPoint+name, unix.O_RDWR|unix.O_CREAT)
			writeAt(t, writer, make([]byte, getSizes(0)[1]), 0)
			reader := openFile(t, mounts[0]+name, unix.O_RDONLY)
			stops := []func(){repeatInBackground(t, func() {
				assert.NoError(t, unix.Fadvise(reader, rand.Int64N(2*mebibyte), 100_000, unix.FADV_WILLNEED))
				getStatus(t, mounts[0]+name)
			})}
			for range 3 {
				buffer := make([]byte, 3*mebibyte)
				stops = append(stops, repeatInBackground(t, func() {
					length, err := unix.Pread(reader, buffer, 0)
					require.NoError(t, err)
					assert.True(t, isUniform(buffer[:length]), "the read mixes versions")
					assert.Contains(t, getSizes(buffer[0]), length)
				}))
			}
			for value := byte(1); value < 100 && !t.Failed(); value++ {
				writeAt(t, writer, bytes.Repeat([]byte{value}, getSizes(value)[0]), 0)
				assert.Equal(t, []byte{value}, readAt(t, reader, 1, 0))
				require.NoError(t, unix.Ftruncate(writer, int64(getSizes(value)[1])))
			}
			for _, stop := range stops {
				stop()
			}
		}
	})
}
