package mount_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// cachedFile is a file of one page, which the kernel has cached for a mapping and for a splice.
type cachedFile struct {
	mapping             childMapping
	source, destination int
}

const cachedFileContent = "old"

func cacheFile(t *testing.T, mapper *mapperProcess, path string) cachedFile {
	writeFile(t, path, []byte(cachedFileContent))
	file := cachedFile{
		mapping: mapper.mapFile(t, mapper.openFile(t, path, unix.O_RDONLY), len(cachedFileContent), unix.PROT_READ),
		source:  openFile(t, path, unix.O_RDONLY), destination: openFile(t, path+".copy", unix.O_WRONLY|unix.O_CREAT),
	}
	file.mapping.requireBytes(t, []byte(cachedFileContent))
	require.NoError(t, file.spliceFrom(t, 0))
	return file
}

func (f cachedFile) spliceFrom(t *testing.T, offset int64) error {
	return getError(unix.Sendfile(openFile(t, t.TempDir()+"/copy", unix.O_WRONLY|unix.O_CREAT), f.source, &offset, 1))
}

// requireDisabled requires that no call gets the cached bytes, or the cached end of the file.
func (f cachedFile) requireDisabled(t *testing.T) {
	require.Empty(t, f.mapping.loadBytes(t))
	for _, offset := range []int64{0, int64(len(cachedFileContent))} {
		require.Error(t, f.spliceFrom(t, offset), "sendfile at offset %d", offset)
		require.Error(t, getError(unix.CopyFileRange(f.source, &offset, f.destination, nil, 1, 0)), "copy_file_range at offset %d", offset)
	}
}

func TestUnmountLeavesNoCachedPageOrSize(t *testing.T) {
	mapper, remote := startMapperProcess(t), startRemoteFile(t)
	file := cacheFile(t, mapper, remote.path)
	require.NoError(t, remote.mount.Unmount())
	file.requireDisabled(t)
}

func TestEndOfMountCommitsStores(t *testing.T) {
	requireWritableMappings(t)
	for name, endMount := range map[string]func(*testing.T, *remoteFile){
		"Unmount": func(t *testing.T, remote *remoteFile) { require.NoError(t, remote.mount.Unmount()) },
		"umount -f": func(t *testing.T, remote *remoteFile) {
			require.NoError(t, mount.Detach(strings.TrimSuffix(remote.path, "/file")))
			remote.mount.Wait()
		},
	} {
		t.Run(name, func(t *testing.T) {
			mapper, remote := startMapperProcess(t), startRemoteFile(t)
			remote.write(t, []byte("old"), 0)
			mapping := mapper.mapForWriting(t, remote.path, len("old"))
			mapping.storeByte(t, 0, 'O')
			endMount(t, remote)
			require.Empty(t, mapping.loadBytes(t))
			mountPoint := t.TempDir()
			startMount(t, openFileSystem(t, remote.cluster), mountPoint)
			requireContent(t, mountPoint+"/file", []byte("Old"))
		})
	}
}

func TestKilledMountLeavesNoCachedPageOrSize(t *testing.T) {
	server, mountPoint := startMountProcess(t, func(*testcluster.Cluster, *mount.Mount) {})
	if server == nil {
		return
	}
	file := cacheFile(t, startMapperProcess(t), mountPoint+"/file")
	guardID := findGuard(t, server.Process.Pid)
	require.NoError(t, server.Process.Kill())
	waitUntilExited(t, guardID)
	file.requireDisabled(t)
}

func waitUntilExited(t *testing.T, processID int) {
	waitUntil(t, "the process has exited", func() bool {
		statuses := listThreadFiles(processID, "stat")
		return len(statuses) == 0 || len(statuses) == 1 && strings.Contains(statuses[0], ") Z ")
	})
}

// K15
func TestForcedUnmountLeavesNoUsablePageOrSize(t *testing.T) {
	mapper, remote := startMapperProcess(t), startRemoteFile(t)
	guardID := remote.mount.GetGuardProcessID()
	t.Run("while a file is open", func(t *testing.T) {
		file := cacheFile(t, mapper, remote.path)
		require.NoError(t, mount.Detach(strings.TrimSuffix(remote.path, "/file")))
		remote.mount.Wait()
		file.requireDisabled(t)
	})
	waitUntilExited(t, guardID)
}
