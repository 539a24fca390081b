package mount_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// loadInKernel returns the error of a system call that reads memory: EFAULT where a program would get SIGBUS.
func loadInKernel(t *testing.T, memory []byte) error {
	return getError(unix.Write(openFile(t, t.TempDir()+"/copy", unix.O_WRONLY|unix.O_CREAT), memory))
}

// Both calls repeat a failed page read for as long as the page is within the size of the mapping inode.
func TestPopulateAndLockBeyondTheEndReturn(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		path, remotePath := mounts.getPaths("file")
		writer, reader := openFile(t, remotePath, unix.O_WRONLY|unix.O_CREAT), openFile(t, path, unix.O_RDONLY)
		for _, size := range []int{100_000, 300_000, 5000} {
			data := generateBytes(size)
			writeAt(t, writer, data, 0)
			require.NoError(t, unix.Ftruncate(writer, int64(size)))
			mapping := mapFile(t, reader, 4*mebibyte, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
			require.True(t, bytes.Equal(append(data, 0), mapping[:size+1]))
			require.ErrorIs(t, loadInKernel(t, mapping[size+os.Getpagesize():][:1]), unix.EFAULT)

			writeAt(t, writer, []byte("new"), int64(2*size))
			require.ErrorIs(t, unix.Mlock(mapping), unix.ENOMEM)
			require.Equal(t, "new", string(mapping[2*size:][:len("new")]))
			require.NoError(t, unix.Munlock(mapping))
		}
	})
}

func TestTruncationUnmapsPrivateCopies(t *testing.T) {
	runOnMounts(t, func(mounts mountPair) {
		for index, truncatorMount := range mounts {
			name := fmt.Sprintf("/%d", index)
			writeFile(t, mounts[0]+name, make([]byte, 2*os.Getpagesize()))
			mapping := mapFile(t, openFile(t, mounts[0]+name, unix.O_RDONLY), 2*os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
			mapping[0], mapping[len(mapping)-1] = 1, 1
			require.NoError(t, os.Truncate(truncatorMount+name, 1))
			require.EqualValues(t, 1, mapping[0])
			require.ErrorIs(t, loadInKernel(t, mapping[len(mapping)-1:]), unix.EFAULT)
		}
	})
}

func TestStoreBeyondTheEndDoesNotReappear(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		for index := range 4 {
			name, resizerMount, syncsFirst := fmt.Sprintf("/%d", index), mounts[index%2], index >= 2
			writeFile(t, mounts[0]+name, []byte("old"))
			_, mapping := mapForWriting(t, mounts[0]+name, 10)
			if mapping[5] = '!'; syncsFirst {
				require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			}
			require.NoError(t, os.Truncate(resizerMount+name, 6))
			require.Equal(t, "old\x00\x00\x00", string(mapping[:6]))
			requireContent(t, mounts[0]+name, []byte("old\x00\x00\x00"))

			mapping[5] = '!'
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			requireContent(t, mounts[1]+name, []byte("old\x00\x00!"))
		}
	})
}

// A writeback that the kernel takes during an update of its page has the former value of the counter.
func TestWritebackDuringAnUpdateUndoesNoWrite(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		const counterOffset = 100
		path, remotePath := mounts.getPaths("file")
		writeFile(t, path, make([]byte, 200))
		_, mapping := mapForWriting(t, path, 200)
		defer repeatInBackground(t, func() {
			mapping[0]++
			assert.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		})()
		writer := openFile(t, remotePath, unix.O_RDWR)
		previous := make([]byte, 4)
		for value := range uint32(400) {
			require.Equal(t, previous, readAt(t, writer, len(previous), counterOffset))
			previous = binary.BigEndian.AppendUint32(nil, value+1)
			writeAt(t, writer, previous, counterOffset)
			require.Equal(t, previous, mapping[counterOffset:][:len(previous)])
		}
	})
}

// Each store has the value that its byte had before the last update.
func TestStoreThatRevertsAnUpdateIsCommitted(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path, remotePath := mounts.getPaths("file")
		writeFile(t, path, []byte{0})
		_, mapping := mapForWriting(t, path, 1)
		writer := openFile(t, remotePath, unix.O_RDWR)
		for range 100 {
			runConcurrently(2, func(index int) {
				if index == 0 {
					writeAt(t, writer, []byte{1}, 0)
					return
				}
				for mapping[0] == 0 && !t.Failed() {
					runtime.Gosched()
				}
				mapping[0] = 0
				assert.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			})
			require.Equal(t, []byte{0}, readAt(t, writer, 1, 0))
		}
	})
}

// Each msync holds the lock of its mapping inode while it waits for the update of the other.
func TestSimultaneousSyncsOnTwoMountsAreVisibleAtOnce(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		writeFile(t, mounts[0]+"/file", make([]byte, len(mounts)))
		var mappings [len(mounts)][]byte
		for index := range mappings {
			_, mappings[index] = mapForWriting(t, mounts[index]+"/file", len(mounts))
		}
		runConcurrently(len(mounts), func(index int) {
			for value := byte(1); value < 150 && !t.Failed(); value++ {
				mappings[index][index] = value
				assert.NoError(t, unix.Msync(mappings[index], unix.MS_SYNC))
				assert.Equal(t, value, mappings[1-index][index])
			}
		})
	})
}

func TestEveryCallSeesEarlierStores(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path := mounts[0] + "/file"
		writeFile(t, path, []byte{0})
		descriptor, mapping := mapForWriting(t, path, 1)
		destination := openFile(t, path+".copy", unix.O_RDWR|unix.O_CREAT)
		for name, readFile := range map[string]func() []byte{
			"read":   func() []byte { return readAt(t, descriptor, 1, 0) },
			"splice": func() []byte { return startSplice(t, descriptor)() },
			"copy": func() []byte {
				require.NoError(t, getError(unix.CopyFileRange(descriptor, new(int64), destination, new(int64), 1, 0)))
				return readAt(t, destination, 1, 0)
			},
		} {
			for range 5 {
				require.Equal(t, mapping, readFile(), name)
				mapping[0]++
			}
		}
	})
}

func TestMappingKeepsItsLockAndItsUnlinkedFile(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path, remotePath := mounts.getPaths("file")
		writeFile(t, path, []byte("old"))
		descriptor, remote := openDescriptor(t, path, unix.O_RDWR), openFile(t, remotePath, unix.O_RDONLY)
		require.NoError(t, unix.Flock(descriptor, unix.LOCK_EX))
		mapping, err := unix.Mmap(descriptor, 0, len("old"), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, unix.Close(descriptor))
		require.NoError(t, unix.Unlink(remotePath))
		require.Never(t, func() bool { return unix.Flock(remote, unix.LOCK_EX|unix.LOCK_NB) == nil }, unblockedCallDelay, time.Millisecond)

		copy(mapping, "new")
		require.NoError(t, unix.Munmap(mapping))
		require.NoError(t, repeatCall(t, func() error { return unix.Flock(remote, unix.LOCK_EX) }))
		require.Equal(t, "new", string(readAt(t, remote, 10, 0)))
	})
}

func TestAllNamesOfAFileShareTheirMappedPages(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path := mounts[0] + "/file"
		writeFile(t, path, []byte{0})
		require.NoError(t, os.Link(path, path+".link"))
		_, first := mapForWriting(t, path, 1)
		_, second := mapForWriting(t, path+".link", 1)
		require.Zero(t, second[0])
		first[0] = 1
		require.EqualValues(t, 1, second[0])
	})
}

func TestOnlyAChangeOfItsBytesDropsAPage(t *testing.T) {
	requireWritableMappings(t)
	const pageCount = 512
	file, data := startRemoteFile(t), generateBytes(pageCount*os.Getpagesize())
	remotePath := createMountPoint(t) + "/file"
	startMount(t, openFileSystem(t, file.cluster), remotePath[:len(remotePath)-len("/file")])
	file.write(t, data, 0)
	descriptor := openFile(t, file.path, unix.O_RDONLY)
	mapping := mapFile(t, descriptor, len(data), unix.PROT_READ, unix.MAP_SHARED)
	for _, step := range []struct {
		name              string
		run               func() error
		expectedReadCount uint64
	}{
		{"mmap", func() error {
			return loadInKernel(t, mapFile(t, openFile(t, file.path, unix.O_RDONLY), len(data), unix.PROT_READ, unix.MAP_SHARED))
		}, 0},
		{"link", func() error { return os.Link(remotePath, fmt.Sprint(remotePath, time.Now().UnixNano())) }, 0},
		{"chmod", func() error { return os.Chmod(remotePath, 0o600) }, 0},
		{"utime", func() error { return os.Chtimes(remotePath, time.Now(), time.Now()) }, 0},
		{"write", func() error {
			data[100_000]++
			file.write(t, data[100_000:][:1], 100_000)
			return nil
		}, 1},
	} {
		file.repeatUntilNoLapse(t, file.mount.GetFileSystem(), func() func() {
			requireMapped(t, data, mapping)
			formerCount := file.mount.CountMappedPageReads()
			require.NoError(t, step.run())
			requireMapped(t, data, mapping)
			readCount := file.mount.CountMappedPageReads() - formerCount
			return func() { require.Equal(t, step.expectedReadCount, readCount, "page reads after %s", step.name) }
		})
	}
}

// repeatUntilNoLapse runs attempt, and then the check that it returns unless a stall of the machine has let the mount's subscription expire.
func (f *remoteFile) repeatUntilNoLapse(t *testing.T, fileSystem *fs.FileSystem, attempt func() (check func())) {
	cache := &callbackCache{func(fs.ContentVersion) {}}
	set := fileSystem.AddCache(f.writer.GetInode(), cache)
	defer set.RemoveCache(cache)
	for {
		_, period, err := set.ConfirmPeriod(t.Context(), fs.ContentVersion{}, true)
		require.NoError(t, err)
		if check := attempt(); period.IsCurrent() {
			check()
			return
		}
	}
}

// The read has pinned the pages of its buffer, and fills them only at its reply (N16). The mount would deliver an AIO read itself.
func TestAsynchronousReadIntoMappingSurvivesChangesOfItsPages(t *testing.T) {
	file := startGrowingFile(t)
	writeFile(t, file.path+".input", []byte("!"))
	input := openFile(t, file.path+".input", unix.O_RDONLY|unix.O_DIRECT)
	for name, change := range map[string]func(){
		"mmap":         func() { mapFile(t, file.descriptor, 1, unix.PROT_READ, unix.MAP_SHARED) },
		"local write":  func() { writeAt(t, file.descriptor, []byte("L"), 1) },
		"remote write": func() { file.write(t, []byte("R"), 2) },
		"truncation":   func() { require.NoError(t, unix.Ftruncate(file.descriptor, 5)) },
	} {
		file.repeatUntilNoLapse(t, file.fileSystem, func() func() {
			writeAt(t, file.descriptor, []byte("?"), 0)
			request, release := blockNextCall(t, &file.beforeRead)
			file.calls.Go(func() { assert.Equal(t, 1, runIOURing(t, asyncRequest{descriptor: input, data: file.mapping[:1]})) })
			request.wait(t, "asynchronous read")
			change()
			release()
			file.calls.Wait()
			stored := readAt(t, file.descriptor, 1, 0)
			return func() { assert.Equal(t, "!", string(stored), name) }
		})
	}
}

// The main inode zeroes its cached bytes beyond the former size after that reply (N15).
func TestGrowingTruncationKeepsStoresToAnUnreturnedAppend(t *testing.T) {
	file := startGrowingFile(t)
	reply, release := blockNextCall(t, &file.afterSetAttr)
	file.calls.Go(func() { assert.NoError(t, unix.Ftruncate(file.descriptor, int64(len("oldnew")))) })
	reply.wait(t, "reply to the truncation")
	file.commitAppend(t)
	requireMapped(t, []byte("oldnew"), file.mapping)
	copyInKernel(t, file.mapping, []byte("old\x00!!"))
	release()
	file.calls.Wait()
	requireContent(t, file.path, []byte("old\x00!!"))
}

// The kernel writes no dirty page back before a stat (T165).
func TestBlockCountOfAnotherLinkIncludesStoresToAHole(t *testing.T) {
	requireWritableMappings(t)
	file := startRemoteFile(t)
	descriptor, mapping := mapForWriting(t, file.path, mebibyte)
	require.NoError(t, unix.Ftruncate(descriptor, mebibyte))
	require.NoError(t, os.Link(file.path, file.path+".link"))
	copyInKernel(t, mapping[:1], []byte("!"))
	require.NotZero(t, getStatus(t, file.path+".link").Blocks)
}

// T24
func TestTruncationWithManyDirtyPagesOutlastsAnExpiry(t *testing.T) {
	requireWritableMappings(t)
	file, expected := startRemoteFile(t), bytes.Repeat([]byte("!"), 3000*os.Getpagesize())
	descriptor, mapping := mapForWriting(t, file.path, len(expected))
	require.NoError(t, unix.Ftruncate(descriptor, int64(len(expected))))
	var truncation sync.WaitGroup
	defer truncation.Wait()
	defer file.cluster.Heal()
	isolation, storeBytes := newEvent(), startMappedWriter(t, file.path)
	file.runAfterNextCommit(t, func() {
		stored := newEvent()
		truncation.Go(func() {
			storeBytes()
			stored.signal()
		})
		select {
		case <-stored.occurred:
		case <-time.After(5 * time.Second): // A store can wait for a writeback, which waits for this subscriber.
		}
		file.cluster.Network.Isolate(file.mountClient.Name)
		isolation.signal()
	})
	truncation.Go(func() { assert.NoError(t, unix.Ftruncate(descriptor, int64(len(expected)+1))) })
	isolation.wait(t, "commit of the truncation")
	waitUntil(t, "the pages are dropped", func() bool { return countResidentPages(t, mapping) == 0 })
	file.cluster.Heal()
	truncation.Wait()
	requireContent(t, file.path, append(expected, 0))
}

// The mount flushes the stores without opening the main inode (T91).
func TestWriteLeaseSurvivesTheWritebackOfStores(t *testing.T) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		path, remotePath := mounts.getPaths("file")
		writeFile(t, remotePath, []byte("old"))
		descriptor, mapping := mapForWriting(t, path, len("old"))
		require.NoError(t, getError(unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_WRLCK)))
		require.NoError(t, unix.Flock(descriptor, unix.LOCK_EX))
		mapping[0] = 'O'
		require.NoError(t, unix.Flock(descriptor, unix.LOCK_UN))
		require.NoError(t, unix.Ftruncate(descriptor, 2))
		writeAt(t, openFile(t, remotePath, unix.O_WRONLY), []byte("new"), 2)
		requireContent(t, remotePath, []byte("Olnew"))
		lease, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETLEASE, 0)
		require.NoError(t, err)
		require.Equal(t, unix.F_WRLCK, lease)
	})
}

func TestThreadsWriteOneFileInParallel(t *testing.T) {
	requireFUSE(t)
	requireWritableMappings(t)
	const writerCount, partLength = 8, 10_000
	var writeCount atomic.Int32
	allWrites := newEvent()
	hooks := &interceptor{beforeWrite: func() {
		if writeCount.Add(1) == writerCount {
			allWrites.signal()
		}
		allWrites.wait(t, "concurrent request from every writer")
	}}
	path := startInterceptor(t, openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3})), hooks) + "/file"
	data := generateBytes(writerCount * partLength)
	writeFile(t, path, make([]byte, len(data)))
	descriptor, mapping := mapForWriting(t, path, len(data))
	requireMapped(t, make([]byte, len(data)), mapping)
	hooks.isActive.Store(true)
	runConcurrently(writerCount, func(index int) { writeAt(t, descriptor, data[index*partLength:][:partLength], int64(index*partLength)) })
	requireMapped(t, data, mapping)
	requireContent(t, path, data)
}

func TestStoresToAnUnreturnedAppendSurviveATruncationInService(t *testing.T) {
	file, commit, released := startGrowingFile(t), newEvent(), newEvent()
	file.write(t, []byte("removed"), int64(len("old")))
	file.runAfterNextCommit(t, func() {
		commit.signal()
		released.wait(t, "release of the truncation")
	})
	file.calls.Go(func() { assert.NoError(t, unix.Ftruncate(file.descriptor, int64(len("old")))) })
	commit.wait(t, "commit of the truncation")
	file.commitAppend(t)
	requireMapped(t, []byte("oldnew"), file.mapping)
	copyInKernel(t, file.mapping, []byte("old\x00!!"))
	released.signal()
	file.calls.Wait()
	requireContent(t, file.path, []byte("old\x00!!"))
}

// singleNameCreator gives each CREATE the same name, as if another mount had taken it since the kernel's lookup.
type singleNameCreator struct{ fuse.RawFileSystem }

func (c singleNameCreator) Create(cancel <-chan struct{}, input *fuse.CreateIn, _ string, out *fuse.CreateOut) fuse.Status {
	return c.RawFileSystem.Create(cancel, input, "file", out)
}

func TestFailedCreateLeavesNoMappingInode(t *testing.T) {
	start := mount.NewInterceptedStart(func(handler fuse.RawFileSystem) fuse.RawFileSystem { return singleNameCreator{handler} })
	for _, started := range runOnMountsWith(t, start, func(mounts mountPair) {
		writeFile(t, mounts[0]+"/file", nil)
		_, err := unix.Open(mounts[0]+"/other", unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o600)
		require.ErrorIs(t, err, unix.EEXIST)
	}) {
		waitUntil(t, "no mapping inode remains", func() bool { return started.CountMappingInodes() == 0 })
	}
}
