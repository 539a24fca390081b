package mount_test

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// pinnedFile has a mapping of pinnedFileLength zeros. The mount of input serves the direct reads into it.
type pinnedFile struct {
	*remoteFile
	hooks             *growingFile
	descriptor, input int
	mapping           []byte
}

const pinnedFileLength = mebibyte

func startPinnedFile(t *testing.T) *pinnedFile {
	return startPinnedFileWith(t, testcluster.Config{NodeCount: 3})
}

func startPinnedFileWith(t *testing.T, config testcluster.Config) *pinnedFile {
	requireWritableMappings(t)
	f, mountPoint := &pinnedFile{remoteFile: startRemoteFileWith(t, config), hooks: &growingFile{}}, createMountPoint(t)
	f.mount.SetRetentionTimeout(conditionTimeout)
	startMountWith(t, mount.NewInterceptedStart(func(handler fuse.RawFileSystem) fuse.RawFileSystem {
		f.hooks.RawFileSystem = handler
		return f.hooks
	}), openFileSystem(t, f.cluster), mountPoint)
	f.write(t, make([]byte, pinnedFileLength), 0)
	writeFile(t, mountPoint+"/input", []byte("!"))
	f.input = openFile(t, mountPoint+"/input", unix.O_RDONLY|unix.O_DIRECT)
	f.descriptor, f.mapping = mapForWriting(t, f.path, pinnedFileLength)
	return f
}

// repeatOnPinnedFiles is repeatUntilNoLapse with a new file for each attempt. After a lapse, the guard may have dropped the pages first.
func repeatOnPinnedFiles(t *testing.T, attempt func(t *testing.T, file *pinnedFile, period fs.CachePeriod) (check func())) {
	requireWritableMappings(t)
	const maxAttemptCount = 10
	hasLapsed := true
	for index := 0; index < maxAttemptCount && hasLapsed; index++ {
		hasLapsed = false
		t.Run(fmt.Sprint("attempt ", index), func(t *testing.T) {
			file, cache := startPinnedFile(t), &callbackCache{func(fs.ContentVersion) {}}
			set := file.mount.GetFileSystem().AddCache(file.writer.GetInode(), cache)
			defer set.RemoveCache(cache)
			_, period, err := set.ConfirmPeriod(t.Context(), fs.ContentVersion{}, true)
			require.NoError(t, err)
			check := attempt(t, file, period)
			if hasLapsed = !period.IsCurrent(); !hasLapsed {
				check()
			}
		})
	}
	require.False(t, hasLapsed, "the subscription has lapsed in each of %d attempts", maxAttemptCount)
}

func (f *remoteFile) expireMount() {
	for _, cache := range f.mount.GetFileSystem().ListCaches(f.writer.GetInode()) {
		cache.Expire()
	}
}

// runRead reads "!" into the last byte of the mapping. beforeReply runs while the page is pinned.
func (f *pinnedFile) runRead(t *testing.T, read func(*testing.T, asyncRequest) int, beforeReply func()) {
	request, release := blockNextCall(t, &f.hooks.beforeRead)
	defer f.hooks.calls.Wait()
	defer release()
	f.hooks.calls.Go(func() {
		assert.Equal(t, 1, read(t, asyncRequest{descriptor: f.input, data: f.mapping[pinnedFileLength-1:]}))
	})
	request.wait(t, "asynchronous read")
	beforeReply()
}

// N16
func TestAIOReadIntoMappingSurvivesAnExpiry(t *testing.T) {
	file := startGrowingFile(t)
	writeFile(t, file.path+".input", []byte("!"))
	input := openFile(t, file.path+".input", unix.O_RDONLY|unix.O_DIRECT)
	request, release := blockNextCall(t, &file.beforeRead)
	file.calls.Go(func() { assert.Equal(t, 1, runAIO(t, asyncRequest{descriptor: input, data: file.mapping[:1]})) })
	request.wait(t, "asynchronous read")
	file.expireCaches()
	release()
	file.calls.Wait()
	require.NoError(t, unix.Msync(file.mapping, unix.MS_SYNC))
	require.Equal(t, "!", string(readAt(t, file.descriptor, 1, 0)))
}

// The read pins its page, and then waits for the cluster (N16).
func TestSnapshotReadIntoMappingSurvivesAnExpiry(t *testing.T) {
	if !caller.CanQueryMappings() {
		t.Skip("the kernel lacks PROCMAP_QUERY")
	}
	file, mountPoint := startPinnedFileWith(t, testcluster.Config{NodeCount: 3, RunsMaintenance: true}), createMountPoint(t)
	client := file.cluster.StartClient()
	startMount(t, openFileSystemOn(t, client), mountPoint)
	require.NoError(t, getError(namedsnapshot.NewCatalog(client.KV).Create(t.Context(), "first")))
	input := openFile(t, mountPoint+"/.snapshots/first/input", unix.O_RDONLY|unix.O_DIRECT)
	requireMapped(t, []byte{0}, file.mapping[:1])

	file.cluster.Network.Isolate(client.Name)
	defer file.hooks.calls.Wait()
	defer file.cluster.Heal()
	var threadID atomic.Uint32
	file.hooks.calls.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID.Store(uint32(unix.Gettid()))
		assert.NoError(t, getError(unix.Pread(input, file.mapping[:1], 0)))
	})
	waitUntil(t, "the read waits for its reply", func() bool {
		function, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/wchan", threadID.Load()))
		return strings.Contains(string(function), "request")
	})
	file.expireMount()
	file.cluster.Heal()
	file.hooks.calls.Wait()
	require.NoError(t, unix.Msync(file.mapping, unix.MS_SYNC))
	require.Equal(t, "!", string(readAt(t, file.descriptor, 1, 0)))
}

// N16
func TestSyncReportsRingReadIntoADroppedPage(t *testing.T) {
	syncMapping := func(_ *testing.T, file *pinnedFile) error { return unix.Msync(file.mapping, unix.MS_SYNC) }
	for name, scenario := range map[string]struct {
		beforeExpiry, afterExpiry, afterRead func(*testing.T, *pinnedFile)
		sync                                 func(*testing.T, *pinnedFile) error
	}{
		"msync":  {sync: syncMapping},
		"fsync":  {sync: func(_ *testing.T, file *pinnedFile) error { return unix.Fsync(file.descriptor) }},
		"close":  {sync: func(t *testing.T, file *pinnedFile) error { return closeDuplicate(t, file.descriptor) }},
		"rename": {sync: func(_ *testing.T, file *pinnedFile) error { return os.Rename(file.path, file.path+".done") }},
		"writeback before the expiry": {sync: syncMapping, beforeExpiry: func(t *testing.T, file *pinnedFile) {
			require.NoError(t, unix.Fsync(file.descriptor))
		}},
		"load before the reply": {sync: syncMapping, afterExpiry: func(t *testing.T, file *pinnedFile) {
			requireMapped(t, []byte{0}, file.mapping[pinnedFileLength-1:])
		}},
		"store after the read": {sync: syncMapping, afterRead: func(t *testing.T, file *pinnedFile) {
			copyInKernel(t, file.mapping[pinnedFileLength-2:][:1], []byte("s"))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			repeatOnPinnedFiles(t, func(t *testing.T, file *pinnedFile, _ fs.CachePeriod) func() {
				runStep := func(step func(*testing.T, *pinnedFile)) {
					if step != nil {
						step(t, file)
					}
				}
				file.runRead(t, runIOURing, func() {
					runStep(scenario.beforeExpiry)
					file.expireMount()
					runStep(scenario.afterExpiry)
				})
				runStep(scenario.afterRead)
				err := scenario.sync(t, file)
				return func() { require.ErrorIs(t, err, unix.EIO) }
			})
		})
	}
}

// The read is delivered, and the program then restores the former byte. So the dropped page differs from the current one.
func TestExpiryFailsNoSyncAfterADeliveredRead(t *testing.T) {
	if !caller.CanQueryMappings() {
		t.Skip("the kernel lacks PROCMAP_QUERY")
	}
	repeatOnPinnedFiles(t, func(t *testing.T, file *pinnedFile, _ fs.CachePeriod) func() {
		var blockCount int
		file.runRead(t, runAIO, func() {
			file.expireMount()
			blockCount = file.mount.CountRetainedBlocks()
		})
		requireMapped(t, []byte("!"), file.mapping[pinnedFileLength-1:])
		copyInKernel(t, file.mapping[pinnedFileLength-1:], []byte{0})
		require.NoError(t, unix.Msync(file.mapping[:1], unix.MS_SYNC))
		require.NoError(t, unix.Msync(file.mapping, unix.MS_SYNC))
		return func() { require.Positive(t, blockCount) }
	})
}

func TestExpiryFailsNoSyncWithoutADirectRead(t *testing.T) {
	repeatOnPinnedFiles(t, func(t *testing.T, file *pinnedFile, period fs.CachePeriod) func() {
		expected := generateBytes(pinnedFileLength)
		copyInKernel(t, file.mapping, expected)
		file.expireMount()
		blockCount := file.mount.CountRetainedBlocks()
		require.NoError(t, unix.Msync(file.mapping, unix.MS_SYNC))
		expected[0]++
		file.write(t, expected[:1], 0)
		requireMapped(t, expected, file.mapping)
		require.NoError(t, unix.Msync(file.mapping, unix.MS_SYNC))
		copyInKernel(t, file.mapping, expected)
		require.NoError(t, unix.Msync(file.mapping, unix.MS_SYNC))
		waitUntil(t, "the pipes of the rewritten pages are closed", func() bool { return file.mount.CountRetainedBlocks() == 0 || !period.IsCurrent() })
		return func() { require.Positive(t, blockCount) }
	})
}

// The loss is reported, but the program reads the former bytes until then.
func TestRingReadIntoMappingSurvivesAnExpiry(t *testing.T) {
	file := startPinnedFile(t)
	file.runRead(t, runIOURing, file.expireMount)
	stored := string(readAt(t, file.descriptor, 1, pinnedFileLength-1))
	knownbug.ExpectFailure(t, "N16", func() error {
		if stored != "!" {
			return fmt.Errorf("the file has %q after the read", stored)
		}
		return nil
	})
}

// The entry of a completed read matches a request whose own entry has been reused (T405).
func TestCompletedRingEntryGetsNoStore(t *testing.T) {
	file := startGrowingFile(t)
	writeFile(t, file.path+".input", []byte("!"))
	input, idle, active := openFile(t, file.path+".input", unix.O_RDONLY|unix.O_DIRECT), openRing(t), openRing(t)
	defer idle.close()
	defer active.close()
	require.Equal(t, 1, idle.runRequest(t, asyncRequest{descriptor: input, data: file.mapping[:1]}))
	copyInKernel(t, file.mapping, []byte("S"))
	request, release := blockNextCall(t, &file.beforeRead)
	file.calls.Go(func() { active.runRequest(t, asyncRequest{descriptor: input, data: make([]byte, 1)}) })
	request.wait(t, "asynchronous read")
	clear(active.entries)
	file.expireCaches()
	release()
	file.calls.Wait()
	require.Equal(t, "S", string(readAt(t, file.descriptor, 1, 0)))
}
