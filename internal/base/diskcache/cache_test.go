package diskcache

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/buffer"
)

const mebibyte = 1 << 20

// fixture is a Cache on a disk with a simulated capacity. All its streams have the same bytes.
type fixture struct {
	*Cache
	t         *testing.T
	config    Config
	stream    []byte
	diskBytes atomic.Int64
}

func runWithFixture(t *testing.T, maxBytes int64, body func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, config: Config{Path: t.TempDir() + "/cache", MaxBytes: maxBytes}, stream: make([]byte, mebibyte)}
		_, _ = rand.Read(f.stream)
		f.diskBytes.Store(1 << 40)
		f.restartCache()
		defer func() { f.Close() }()
		body(t, f)
	})
}

func (f *fixture) restartCache() {
	f.Close()
	opened, err := openDirectory(f.config)
	require.NoError(f.t, err)
	opened.getAvailableBytes = func(*os.File) (int64, error) { return max(0, f.diskBytes.Load()-opened.index.getByteCount()), nil }
	f.Cache = startCache(opened, slog.New(slog.DiscardHandler))
	synctest.Wait()
}

func (f *fixture) addInterval(key Key, offset, length int) {
	data := buffer.Allocate(length)
	copy(data.Bytes(), f.stream[offset%WindowBytes:])
	f.Add(key, int64(offset), data)
	data.Release()
	synctest.Wait()
}

// hasInterval fails the test if the cache returns wrong bytes.
func (f *fixture) hasInterval(key Key, offset, length int) bool {
	data := f.Find(key, int64(offset), length)
	defer data.Release()
	require.True(f.t, data == nil || bytes.Equal(f.stream[offset%WindowBytes:][:length], data.Bytes()), "%d bytes at offset %d", length, offset)
	return data != nil
}

func (f *fixture) getPath(key Key) string {
	return filepath.Join(f.config.Path, window{key: key}.getFileName())
}

func (f *fixture) sumFileSizes() (byteCount int64) {
	entries, err := os.ReadDir(f.config.Path)
	require.NoError(f.t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(f.t, err)
		byteCount += getAllocatedBytes(info)
	}
	return byteCount
}

func TestUnalignedIntervalsAreJoinedAndSurviveARestart(t *testing.T) {
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		const partLength, partCount, firstOffset = 5001, 40, 3*WindowBytes + 7
		random, isAdded := mathrand.New(mathrand.NewPCG(1, 1)), make([]bool, partCount)
		for _, partIndex := range random.Perm(partCount) {
			f.addInterval(Key{}, firstOffset+partIndex*partLength, partLength)
			isAdded[partIndex] = true
			for range 20 {
				length := 1 + random.IntN(3*partLength)
				position := random.IntN(partCount*partLength - length)
				isCovered := !slices.Contains(isAdded[position/partLength:(position+length-1)/partLength+1], false)
				require.Equal(t, isCovered, f.hasInterval(Key{}, firstOffset+position, length))
			}
		}
		f.addInterval(Key{}, firstOffset+blockBytes, 10)
		f.restartCache()
		assert.True(t, f.hasInterval(Key{}, firstOffset, partCount*partLength))
		assert.False(t, f.hasInterval(Key{}, firstOffset-1, 2))
		assert.False(t, f.hasInterval(Key{}, firstOffset, partCount*partLength+1))
		assert.Zero(t, f.errorCount.Load())
	})
}

func TestDamagedFileIsAMissUntilItsBytesAreAddedAgain(t *testing.T) {
	const length = 4 * blockBytes
	flipByte := func(offset int) func([]byte) []byte {
		return func(content []byte) []byte {
			content[offset] ^= 0x10
			return content
		}
	}
	for name, damageContent := range map[string]func([]byte) []byte{
		"data":            flipByte(tableBytes + blockBytes),
		"interval start":  flipByte(1),
		"interval end":    flipByte(3),
		"checksum":        flipByte(entryBytes + 4),
		"truncated data":  func(content []byte) []byte { return content[:len(content)-1] },
		"truncated table": func(content []byte) []byte { return content[:entryBytes] },
		"unwritten data":  func(content []byte) []byte { return append(content[:tableBytes], make([]byte, length)...) },
		"moved block": func(content []byte) []byte {
			copy(content[:entryBytes], content[entryBytes:])
			copy(content[tableBytes:][:blockBytes], content[tableBytes+blockBytes:])
			return content
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 0, func(t *testing.T, f *fixture) {
				f.addInterval(Key{}, 0, length)
				content, err := os.ReadFile(f.getPath(Key{}))
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(f.getPath(Key{}), damageContent(content), probationaryMode))
				assert.False(t, f.hasInterval(Key{}, 0, length))
				f.addInterval(Key{}, 0, length)
				assert.True(t, f.hasInterval(Key{}, 0, length))
			})
		})
	}
}

func TestFileOfAnotherKeyOrNamespaceIsAMiss(t *testing.T) {
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		f.addInterval(Key{}, 0, blockBytes)
		require.NoError(t, os.Link(f.getPath(Key{}), f.getPath(Key{1})))
		assert.False(t, f.hasInterval(Key{1}, 0, blockBytes))
		f.config.Namespace++
		f.restartCache()
		assert.False(t, f.hasInterval(Key{}, 0, blockBytes))
	})
}

func TestScanStaysWithinTheLimitAndEvictsNoReusedWindow(t *testing.T) {
	const maxBytes = 4 * mebibyte
	runWithFixture(t, maxBytes, func(t *testing.T, f *fixture) {
		require.NoError(t, os.WriteFile(f.config.Path+"/foreign.chunk", nil, probationaryMode))
		f.addInterval(Key{}, 0, mebibyte)
		require.True(t, f.hasInterval(Key{}, 0, mebibyte))
		for index := range 12 {
			if index == 6 {
				f.restartCache()
			}
			f.addInterval(Key{1}, index*WindowBytes, mebibyte)
			require.LessOrEqual(t, f.sumFileSizes(), int64(maxBytes))
		}
		assert.True(t, f.hasInterval(Key{}, 0, mebibyte))
		assert.True(t, f.hasInterval(Key{1}, 11*WindowBytes, mebibyte))
		assert.FileExists(t, f.config.Path+"/foreign.chunk")
	})
}

func TestCacheThatIsFullOfReusedWindowsAdmitsNewOnes(t *testing.T) {
	runWithFixture(t, 8*minChargedBytes, func(t *testing.T, f *fixture) {
		for index := range 20 {
			f.addInterval(Key{}, index*WindowBytes, 1)
			require.True(t, f.hasInterval(Key{}, index*WindowBytes, 1))
		}
		assert.False(t, f.hasInterval(Key{}, 0, 1))
	})
}

func TestIdleCacheYieldsItsSpaceWhenTheDiskFills(t *testing.T) {
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		for index := range 4 {
			f.addInterval(Key{}, index*WindowBytes, mebibyte)
		}
		f.diskBytes.Store(5 * mebibyte)
		time.Sleep(spaceCheckInterval)
		synctest.Wait()
		assert.Equal(t, int64(2), f.sumFileSizes()/mebibyte)
	})
}

func TestFailedWriteIsAMiss(t *testing.T) {
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		require.NoError(t, os.Mkdir(f.getPath(Key{}), 0o700))
		f.addInterval(Key{}, 0, 1)
		assert.Equal(t, int64(1), f.errorCount.Load())
		assert.False(t, f.hasInterval(Key{}, 0, 1))
	})
}

func TestAddDropsBytesWhileTheWritersAreBehind(t *testing.T) {
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		token := <-f.writerSlots[0]
		for range maxPendingBytes/mebibyte + 1 {
			f.addInterval(Key{}, 0, mebibyte)
		}
		assert.Equal(t, int64(mebibyte), f.droppedBytes.Load())
		f.writerSlots[0] <- token
		f.restartCache()
		assert.True(t, f.hasInterval(Key{}, 0, mebibyte))
	})
}

// The open of a FIFO blocks like an access to a stalled disk.
func TestStalledDiskIsBypassedUntilItResponds(t *testing.T) {
	f := &fixture{t: t, config: Config{Path: t.TempDir() + "/cache"}}
	var err error
	f.Cache, err = Open(f.config, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer f.Close()
	require.NoError(t, unix.Mkfifo(f.getPath(Key{}), probationaryMode))
	for range 3 {
		assert.False(t, f.hasInterval(Key{}, 0, 1))
	}
	assert.Equal(t, int64(1), f.overdueLookupCount.Load())
	writer, err := os.OpenFile(f.getPath(Key{}), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	assert.Eventually(t, func() bool { return f.overdueLookupCount.Load() == 0 }, time.Minute, time.Millisecond)
}

func TestOpenRefusesASharedDirectory(t *testing.T) {
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		_, err := Open(f.config, nil)
		assert.ErrorContains(t, err, "another process uses it")
		path := t.TempDir()
		require.NoError(t, os.Chmod(path, 0o777))
		_, err = Open(Config{Path: path}, nil)
		assert.ErrorContains(t, err, "must be writable only by user")
	})
}
