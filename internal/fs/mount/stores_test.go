package mount_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
)

func TestWritebackKeepsRemoteAppends(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		mapperPath, appenderPath := mounts.getPaths("file")
		writeFile(t, mapperPath, []byte{0})
		_, mapping := mapForWriting(t, mapperPath, 1)
		stop := repeatInBackground(t, func() {
			mapping[0]++
			assert.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		})
		appender, record := openFile(t, appenderPath, unix.O_WRONLY|unix.O_APPEND), bytes.Repeat([]byte("r"), 25)
		const recordCount = 100
		for range recordCount {
			_, err := unix.Write(appender, record)
			assert.NoError(t, err)
		}
		stop()
		requireContent(t, appenderPath, append([]byte{mapping[0]}, bytes.Repeat(record, recordCount)...))
	})
}

// On one kernel inode, each mmap would drop the pages that a read has pinned.
func TestReadIntoMappingSurvivesTheDropOfItsPages(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		for index, length := range []int{150_000, 150_000, 150_000, 150_000, 2*mebibyte + 100} {
			sourceMount := mounts[index%2]
			path, data := fmt.Sprintf("%s/output%d", mounts[0], index), generateBytes(length)
			writeFile(t, sourceMount+"/input", data)
			writeFile(t, path, make([]byte, length))
			descriptor, mapping := mapForWriting(t, path, length)
			// A drop costs a commit for each page, so the read of several requests gets few, each once it has pages again.
			remainingDropCount := 3
			stop := repeatInBackground(t, func() {
				if length > mebibyte && (remainingDropCount == 0 || countResidentPages(t, mapping[:2*mebibyte]) < 128) {
					time.Sleep(50 * time.Microsecond)
					return
				}
				remainingDropCount--
				other, err := unix.Mmap(descriptor, 0, 1, unix.PROT_READ, unix.MAP_SHARED)
				assert.NoError(t, err)
				assert.NoError(t, unix.Munmap(other))
			})
			count, err := unix.Read(openFile(t, sourceMount+"/input", unix.O_RDONLY), mapping)
			stop()
			require.NoError(t, err)
			require.Equal(t, length, count)
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			requireContent(t, path, data)
		}
	})
}

func TestMapDuringLargeWriteReturns(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path, data := mounts[0]+"/file", generateBytes(8*mebibyte)
		writeFile(t, path, data)
		writer := openFile(t, path, unix.O_WRONLY)
		stop := repeatInBackground(t, func() {
			descriptor := openDescriptor(t, path, unix.O_RDONLY)
			mapping, err := unix.Mmap(descriptor, 0, 1, unix.PROT_READ, unix.MAP_SHARED)
			assert.NoError(t, err)
			assert.NoError(t, unix.Munmap(mapping))
			assert.NoError(t, unix.Close(descriptor))
		})
		defer stop()
		for range 5 {
			writeAt(t, writer, data, 0)
		}
	})
}

func TestCopyRangeKeepsStoresToItsFirstAndLastPage(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path := mounts[0] + "/file"
		writeFile(t, path, make([]byte, 200))
		writeFile(t, path+".source", []byte("source"))
		source := openFile(t, path+".source", unix.O_RDONLY)
		descriptor, mapping := mapForWriting(t, path, 200)
		var storeCount byte
		mapping[0] = storeCount
		defer repeatInBackground(t, func() {
			assert.Equal(t, storeCount, mapping[0])
			storeCount++
			mapping[0] = storeCount
		})()
		for range 40 {
			length, err := unix.CopyFileRange(source, new(int64), descriptor, new(int64(100)), 100, 0)
			require.NoError(t, err)
			require.Equal(t, "source", string(mapping[100:][:length]))
		}
	})
}

func TestAppendersDoNotSeparateTheMappingsOfOneName(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path := mounts[0] + "/file"
		writeFile(t, path, []byte{0})
		_, first := mapForWriting(t, path, 1)
		for _, accessMode := range []int{unix.O_WRONLY, unix.O_WRONLY, unix.O_RDWR} {
			openFile(t, path, accessMode|unix.O_APPEND)
			for _, flags := range []int{unix.O_RDWR, unix.O_RDWR | unix.O_APPEND} {
				second := mapFile(t, openFile(t, path, flags), 1, unix.PROT_READ, unix.MAP_SHARED)
				require.Equal(t, first[0], second[0])
				first[0]++
				require.Equal(t, first[0], second[0])
			}
		}
	})
}

func TestCallsThroughAnotherNameWriteBackStores(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path, remotePath := mounts.getPaths("file")
		writeFile(t, path, []byte("0"))
		remote := openFile(t, remotePath, unix.O_RDONLY) // A later open would commit the stores.
		require.NoError(t, os.Link(path, path+".link"))
		_, mapping := mapForWriting(t, path, 1)
		link := openFile(t, path+".link", unix.O_RDWR)
		require.NoError(t, unix.Flock(link, unix.LOCK_EX))
		mapping[0] = 'A'
		require.NoError(t, unix.Flock(link, unix.LOCK_UN))
		require.Equal(t, "A", string(readAt(t, remote, 2, 0)))
		mapping[0] = 'B'
		require.NoError(t, unix.Fsync(link))
		require.Equal(t, "B", string(readAt(t, remote, 2, 0)))
		mapping[0] = 'C'
		writeAt(t, link, []byte("D"), 0)
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		require.Equal(t, "D", string(readAt(t, remote, 2, 0)))
	})
}

func TestUnlockWritesBackMappingThatIsNoLongerWritable(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path, remotePath := mounts.getPaths("file")
		writeFile(t, path, []byte("0"))
		remote := openFile(t, remotePath, unix.O_RDONLY) // A later open would commit the stores.
		descriptor, mapping := mapForWriting(t, path, 1)
		require.NoError(t, unix.Flock(descriptor, unix.LOCK_EX))
		mapping[0] = 'A'
		require.NoError(t, unix.Mprotect(mapping, unix.PROT_READ))
		require.NoError(t, unix.Flock(descriptor, unix.LOCK_UN))
		require.Equal(t, "A", string(readAt(t, remote, 2, 0)))
	})
}

// LMDB takes a shared lock before it maps its lock file, and a writer makes no further lock call.
func TestSharedLockOfWritableMappingRefusesDescriptorThatCanBeMapped(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		lockByte := func(path string, flags int, offset int64) error {
			return setRecordLock(openFile(t, path, flags), unix.F_OFD_SETLK, unix.F_RDLCK, offset, 1)
		}
		firstPath, secondPath := mounts.getPaths("file")
		writeFile(t, firstPath, []byte{0})
		descriptor, mapping := mapForWriting(t, firstPath, 1)
		mapping[0] = 1
		require.NoError(t, setRecordLock(descriptor, unix.F_OFD_SETLK, unix.F_RDLCK, 0, 1))

		require.ErrorIs(t, lockByte(secondPath, unix.O_RDWR, 0), unix.ENOLCK)
		require.ErrorIs(t, lockByte(secondPath, unix.O_RDONLY, 0), unix.ENOLCK)
		require.NoError(t, lockByte(secondPath, unix.O_RDONLY, 2))
		require.NoError(t, lockByte(firstPath, unix.O_RDONLY, 0))
		require.NoError(t, lockByte(secondPath, unix.O_RDWR, 1))
		require.NoError(t, lockByte(firstPath, unix.O_RDWR, 0))
	})
}

// The stores are made by another process: a fault that is repeated after a drop holds the mmap_lock until its reply.
func TestEvictionOfPageCopiesLosesNoStore(t *testing.T) {
	requireWritableMappings(t)
	const length, maxPageCount = 8 * mebibyte, 64
	hasMarker := func(path string) bool { return unix.Access(path, unix.F_OK) == nil }
	start := func(ctx context.Context, config mount.Config) (*mount.Mount, error) {
		started, err := mount.Start(ctx, config)
		if err == nil {
			started.LimitPageCopies(maxPageCount)
			t.Cleanup(repeatInBackground(t, func() {
				if time.Sleep(time.Millisecond); hasMarker(config.MountPoint+".stored") && started.CountPageCopies() <= maxPageCount {
					assert.NoError(t, os.WriteFile(config.MountPoint+".evicted", nil, 0o644))
				}
			}))
		}
		return started, err
	}
	runOnMountsWith(t, start, func(mounts mountPair) {
		path, remotePath := mounts.getPaths("file")
		data := generateBytes(length)
		writeFile(t, remotePath, generateBytes(length))
		_, mapping := mapForWriting(t, path, length)
		copyInKernel(t, mapping, data)
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		writeFile(t, mounts[0]+".stored", nil)
		waitUntil(t, "copies are evicted", func() bool { return hasMarker(mounts[0] + ".evicted") })
		requireContent(t, path, data)
	})
}

func TestCopyRangeIntoMappedFileIsAtomic(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		const length = 2*mebibyte + 100
		path, remotePath := mounts.getPaths("file")
		writeFile(t, path, make([]byte, length+2))
		descriptor, mapping := mapForWriting(t, path, length+2)
		reader := openFile(t, remotePath, unix.O_RDONLY)
		defer repeatInBackground(t, func() {
			content := readAt(t, reader, length+1, 0)
			assert.True(t, isUniform(content[1:]), "a read has seen a part of a call")
		})()
		for value := range byte(4) {
			writeFile(t, path+".source", bytes.Repeat([]byte{value}, length))
			mapping[0]++
			source, offset := openFile(t, path+".source", unix.O_RDONLY), int64(1)
			count, err := unix.CopyFileRange(source, nil, descriptor, &offset, length, 0)
			require.NoError(t, err)
			require.Equal(t, length, count)
			require.Equal(t, length, bytes.Count(readAt(t, reader, length, 1), []byte{value}))
			require.Equal(t, []byte{value + 1, value, value, 0}, []byte{mapping[0], mapping[1], mapping[length], mapping[length+1]})
		}
	})
}

// A consumer clears each record as soon as a call has shown it, which can be before the append returns.
func TestStoresToBytesThatWereJustReadAreCommitted(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		const recordCount, recordLength = 150, 32
		for _, method := range []string{"pread", "splice"} {
			path, producerPath := mounts.getPaths(method)
			producer := openFile(t, producerPath, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
			descriptor, mapping := mapForWriting(t, path, recordCount*recordLength)
			sink := openFile(t, "/dev/null", unix.O_WRONLY)
			hasRecord := func(offset int64) bool {
				if method == "pread" {
					return len(readAt(t, descriptor, recordLength, offset)) > 0
				}
				length, err := unix.Sendfile(sink, descriptor, &offset, recordLength)
				require.NoError(t, err)
				return length > 0
			}
			runConcurrently(2, func(index int) {
				for offset := 0; offset < len(mapping); offset += recordLength {
					if index == 0 {
						writeAt(t, producer, bytes.Repeat([]byte("r"), recordLength), 0)
						continue
					}
					for !hasRecord(int64(offset)) && !t.Failed() {
						runtime.Gosched()
					}
					clear(mapping[offset:][:recordLength])
				}
			})
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			requireContent(t, producerPath, make([]byte, len(mapping)))
		}
	})
}

// A drop would lose the bytes of an asynchronous read into the mapping, or of a direct read of another filesystem.
func TestOwnWritebackDropsNoPage(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path, length := mounts[0]+"/file", 4*os.Getpagesize()
		writeFile(t, path, make([]byte, length))
		_, mapping := mapForWriting(t, path, length)
		// An overloaded machine can let the subscription expire, which drops the pages too.
		for value := range byte(20) {
			copy(mapping, bytes.Repeat([]byte{value + 1}, length))
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			// Each renewal of the subscription refreshes the node. Nothing shows one that changes nothing.
			time.Sleep(time.Second)
			if countResidentPages(t, mapping) == length/os.Getpagesize() {
				return
			}
		}
		t.Error("the pages were dropped after every writeback")
	})
}

func TestStatAfterOwnWritebackDropsNoPage(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path, length := mounts[0]+"/file", 4*os.Getpagesize()
		writeFile(t, path, make([]byte, length))
		_, mapping := mapForWriting(t, path, length)
		// An overloaded machine can let the subscription expire, which drops the pages too.
		for value := range byte(20) {
			copy(mapping, bytes.Repeat([]byte{value + 1}, length))
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			if getStatus(t, path); countResidentPages(t, mapping) == length/os.Getpagesize() {
				return
			}
		}
		t.Error("the pages were dropped by every stat")
	})
}

func TestEarlierStoreUndoesNoLaterCall(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path := mounts[0] + "/file"
		writeFile(t, path, []byte{0})
		descriptor, mapping := mapForWriting(t, path, 1)
		mapping[0] = 1
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1000, 0)))
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		assert.EqualValues(t, 1000, getStatus(t, path).Mtim.Sec)

		mapping[0] = 2
		require.NoError(t, unix.IoctlSetInt(descriptor, mount.IoctlBegin, 0))
		require.NoError(t, unix.Ftruncate(descriptor, 0))
		require.NoError(t, unix.Ftruncate(descriptor, 1))
		require.NoError(t, unix.IoctlSetInt(descriptor, mount.IoctlCommit, 0))
		requireContent(t, path, []byte{0})
	})
}

func TestStoresToBytesThatOnlyTheMappingHasShownAreCommitted(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		const appendCount = 100
		mapperPath, appenderPath := mounts.getPaths("file")
		writeFile(t, appenderPath, []byte("x"))
		appender := openFile(t, appenderPath, unix.O_RDWR|unix.O_APPEND)
		_, mapping := mapForWriting(t, mapperPath, os.Getpagesize())
		offset := 0
		stop := repeatInBackground(t, func() {
			if mapping[offset] == 'x' {
				mapping[offset] = 0
				offset++
			}
		})
		defer stop()
		for range appendCount {
			writeAt(t, appender, []byte("x"), 0)
		}
		stop()
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		require.Equal(t, make([]byte, offset), readAt(t, appender, offset, 0))
	})
}
