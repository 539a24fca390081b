package mount_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// suspendRefreshes keeps the mount's subscription from acting on later changes until resume, as a slow notification would.
func (f *remoteFile) suspendRefreshes(t *testing.T) (resume func()) {
	refresh, resumption := newEvent(), newEvent()
	cache := &callbackCache{func(version fs.ContentVersion) {
		// The mount's own changes pass no version.
		if version != (fs.ContentVersion{}) {
			refresh.signal()
			<-resumption.occurred
		}
	}}
	set := f.mount.GetFileSystem().AddCache(f.writer.GetInode(), cache)
	resume = func() {
		resumption.signal()
		set.RemoveCache(cache)
	}
	t.Cleanup(resume)
	require.NoError(t, f.writer.Allocate(new(fs.PendingChange).Defer(t.Context()), fs.Credentials{}, unix.FALLOC_FL_KEEP_SIZE, 0, 1))
	refresh.wait(t, "refresh")
	// The mapping inode has then read the file for that refresh.
	for _, other := range f.mount.GetFileSystem().ListCaches(f.writer.GetInode()) {
		if other != cache {
			require.NoError(t, other.Refresh(t.Context(), fs.ContentVersion{}))
		}
	}
	return resume
}

// commitWithoutWait writes data at offset 0, and records in change the wait for the mount, which a killed writer omits.
func (f *remoteFile) commitWithoutWait(t *testing.T, change *fs.PendingChange, data []byte) {
	require.NoError(t, f.writer.Write(change.Defer(t.Context()), fs.Credentials{}, bytes.NewReader(data), 0, int64(len(data))))
}

// The program reads the first page of a write, and stores to its second page (U1).
func TestStoreThatFollowsAnObservedWriteSurvives(t *testing.T) {
	requireWritableMappings(t)
	request := bytes.Repeat([]byte("r"), 2*os.Getpagesize())
	for name, observe := range map[string]func(t *testing.T, path string, descriptor int){
		"read": func(t *testing.T, _ string, descriptor int) {
			require.Equal(t, request[:1], readAt(t, descriptor, 1, 0))
		},
		"splice": func(t *testing.T, _ string, descriptor int) {
			require.Equal(t, request[0], startSplice(t, descriptor)()[0])
		},
		"copy": func(t *testing.T, path string, descriptor int) {
			destination := openFile(t, path+".copy", unix.O_RDWR|unix.O_CREAT)
			require.NoError(t, getError(unix.CopyFileRange(descriptor, new(int64), destination, new(int64), 1, 0)))
			require.Equal(t, request[:1], readAt(t, destination, 1, 0))
		},
		"stat": func(t *testing.T, path string, _ int) { require.NotZero(t, getStatus(t, path).Blocks) },
		"seek": func(t *testing.T, _ string, descriptor int) {
			require.NoError(t, getError(unix.Seek(descriptor, 0, unix.SEEK_DATA)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			file := startRemoteFile(t)
			descriptor, mapping := mapForWriting(t, file.path, len(request))
			require.NoError(t, unix.Ftruncate(descriptor, int64(len(request))))
			requireMapped(t, make([]byte, len(request)), mapping)
			resume := file.suspendRefreshes(t)
			var change fs.PendingChange
			file.commitWithoutWait(t, &change, request)

			observe(t, file.path, descriptor)
			// The reply has the value that the byte had before the write.
			expected := append(bytes.Clone(request[1:]), 0)
			copyInKernel(t, mapping[len(mapping)-1:], []byte{0})
			resume()
			require.NoError(t, openFileSystem(t, file.cluster).WaitForCaches(t.Context(), &change))
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			requireContent(t, file.path, expected)
			requireMapped(t, expected, mapping)
		})
	}
}

func TestStoreThatFollowsAnObservedTruncationSurvives(t *testing.T) {
	requireWritableMappings(t)
	data := bytes.Repeat([]byte("d"), 2*os.Getpagesize())
	for name, observe := range map[string]func(t *testing.T, descriptor int){
		"read": func(t *testing.T, descriptor int) { require.Empty(t, readAt(t, descriptor, 1, 0)) },
		"seek to the end": func(t *testing.T, descriptor int) {
			size, err := unix.Seek(descriptor, 0, unix.SEEK_END)
			require.NoError(t, err)
			require.Zero(t, size)
		},
		"seek to data": func(t *testing.T, descriptor int) {
			require.ErrorIs(t, getError(unix.Seek(descriptor, 0, unix.SEEK_DATA)), unix.ENXIO)
		},
	} {
		t.Run(name, func(t *testing.T) {
			file := startRemoteFile(t)
			file.write(t, data, 0)
			descriptor, mapping := mapForWriting(t, file.path, len(data))
			requireMapped(t, data, mapping)
			resume, truncator := file.suspendRefreshes(t), openFileSystem(t, file.cluster)
			var change fs.PendingChange
			require.NoError(t, getError(truncator.SetAttributes(change.Defer(t.Context()), fs.Credentials{}, file.writer.GetInode(), fs.AttributeChanges{Size: new(int64)})))

			observe(t, descriptor)
			require.NoError(t, unix.Ftruncate(descriptor, int64(len(data))))
			copyInKernel(t, mapping, data)
			resume()
			require.NoError(t, truncator.WaitForCaches(t.Context(), &change))
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			requireContent(t, file.path, data)
		})
	}
}
