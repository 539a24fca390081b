package fs_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

func getFileName(index int) string { return fmt.Sprintf("file-%04d", index) }

// createFiles returns a new directory with fileCount empty files, and their inodes.
func createFiles(t *testing.T, client *testClient, fileCount int) (directory *fs.Attributes, inodes []uint64) {
	directory, err := client.MakeDirectory(t.Context(), superuser, fs.RootInode, "directory", 0o755)
	require.NoError(t, err)
	for index := range fileCount {
		attributes, err := client.MakeNode(t.Context(), superuser, directory.Inode, getFileName(index), 0o644, 0)
		require.NoError(t, err)
		inodes = append(inodes, attributes.Inode)
	}
	return directory, inodes
}

func TestPrefetchSavesRequestsAndServesNothingStale(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const fileCount = 200
		writer, reader := cluster.openClient(), cluster.openClient()
		directory, inodes := createFiles(t, writer, fileCount)
		requestCount := cluster.countRequests(reader)
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(fileCount) {
			attributes, err := reader.Lookup(t.Context(), superuser, directory.Inode, getFileName(index))
			require.NoError(t, err)
			require.Equal(t, inodes[index], attributes.Inode)
		}
		require.Less(t, requestCount.Load(), int64(fileCount/8))

		_, err := writer.SetAttributes(t.Context(), superuser, inodes[7], fs.AttributeChanges{Size: new(int64(5))})
		require.NoError(t, err)
		attributes, err := reader.Lookup(t.Context(), superuser, directory.Inode, getFileName(7))
		require.NoError(t, err)
		require.EqualValues(t, 5, attributes.Size)

		require.NoError(t, writer.Unlink(t.Context(), superuser, directory.Inode, getFileName(8)))
		_, err = reader.Lookup(t.Context(), superuser, directory.Inode, getFileName(8))
		require.ErrorIs(t, err, syscall.ENOENT)

		_, err = writer.SetAttributes(t.Context(), superuser, directory.Inode, fs.AttributeChanges{Mode: new(uint32(0o700))})
		require.NoError(t, err)
		for range 2 { // The second lookup has leases.
			_, err = reader.Lookup(t.Context(), makeUser(1, 1), directory.Inode, getFileName(9))
			require.ErrorIs(t, err, syscall.EACCES)
		}
	})
}

func TestRepeatedLookupOfBusyDirectoryNeedsNoRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, reader := cluster.openClient(), cluster.openClient()
		directory, _ := createFiles(t, writer, 0)
		repeatLookup := func() *fs.Attributes {
			attributes, err := reader.RepeatLookup(t.Context(), superuser, fs.RootInode, "directory", directory)
			require.NoError(t, err)
			return attributes
		}
		repeatLookup()
		requestCount := cluster.countRequests(reader)
		for index := range 20 {
			_, err := writer.MakeNode(t.Context(), superuser, directory.Inode, getFileName(index), 0o644, 0)
			require.NoError(t, err)
			require.Equal(t, directory, repeatLookup())
		}
		require.Less(t, requestCount.Load(), int64(5))

		_, err := writer.SetAttributes(t.Context(), superuser, directory.Inode, fs.AttributeChanges{Mode: new(uint32(0o700))})
		require.NoError(t, err)
		require.EqualValues(t, syscall.S_IFDIR|0o700, repeatLookup().Mode)

		_, err = writer.Rename(t.Context(), superuser, fs.RootInode, "directory", fs.RootInode, "moved", 0)
		require.NoError(t, err)
		replacement, _ := createFiles(t, writer, 0)
		require.Equal(t, replacement, repeatLookup())
	})
}

func TestLookupsOfPrefetchedNamesNeedNoRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		directory, inodes := createFiles(t, client, 1)
		client.PrefetchNames(t.Context(), directory.Inode, []string{getFileName(0), "absent", "", ".."})
		startTime := time.Now()
		attributes, err := client.Lookup(t.Context(), superuser, directory.Inode, getFileName(0))
		require.NoError(t, err)
		require.Equal(t, inodes[0], attributes.Inode)
		_, err = client.Lookup(t.Context(), superuser, directory.Inode, "absent")
		require.ErrorIs(t, err, syscall.ENOENT)
		require.Zero(t, time.Since(startTime), "only a request takes virtual time")
	})
}

func TestLookupsAroundOwnChangesNeedNoRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		directory, _ := createFiles(t, client, 0)
		for index := range 10 {
			lookUp := func(name string) (*fs.Attributes, error) {
				startTime := time.Now()
				attributes, err := client.Lookup(t.Context(), superuser, directory.Inode, name)
				require.True(t, index == 0 || time.Since(startTime) == 0, "the lookup of %q made a request", name)
				return attributes, err
			}
			name := getFileName(index)
			_, err := lookUp(name + ".partial")
			require.ErrorIs(t, err, syscall.ENOENT)
			file, _, err := client.Create(t.Context(), superuser, directory.Inode, name+".partial", syscall.O_WRONLY, 0o644)
			require.NoError(t, err)
			require.NoError(t, file.Write(t.Context(), superuser, strings.NewReader("data"), 0, 4))
			require.NoError(t, file.Close(t.Context()))
			attributes, err := lookUp(name + ".partial")
			require.NoError(t, err)
			require.EqualValues(t, 4, attributes.Size)
			_, err = lookUp(name)
			require.ErrorIs(t, err, syscall.ENOENT)
			_, err = client.Rename(t.Context(), superuser, directory.Inode, name+".partial", directory.Inode, name, 0)
			require.NoError(t, err)
			_, err = lookUp(name)
			require.NoError(t, err)
			_, err = lookUp(name + ".partial")
			require.ErrorIs(t, err, syscall.ENOENT)
		}
	})
}

func TestLookupsAfterListingTakeOneRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, reader := cluster.openClient(), cluster.openClient()
		directory, inodes := createFiles(t, writer, 10)
		handle, err := reader.OpenDirectory(t.Context(), superuser, directory.Inode)
		require.NoError(t, err)
		defer handle.Close()
		_, err = handle.ReadEntries(t.Context(), 0)
		require.NoError(t, err)
		requestCount := cluster.countRequests(reader)
		for index, inode := range inodes {
			attributes, err := reader.Lookup(t.Context(), superuser, directory.Inode, getFileName(index))
			require.NoError(t, err)
			require.Equal(t, inode, attributes.Inode)
			names, err := reader.ListXattrs(t.Context(), superuser, inode)
			require.NoError(t, err)
			require.Empty(t, names)
		}
		require.EqualValues(t, 1, requestCount.Load())

		require.NoError(t, writer.SetXattr(t.Context(), superuser, inodes[0], "security.capability", []byte("value"), 0))
		value, err := reader.GetXattr(t.Context(), superuser, inodes[0], "security.capability")
		require.NoError(t, err)
		require.Equal(t, "value", string(value))
	})
}

func TestReadsAfterListingShareOneRequestAndServeNothingStale(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const fileCount = 10
		writer, reader := cluster.openClient(), cluster.openClient()
		directory := writer.makeDirectory("directory")
		for index := range fileCount {
			writer.writeFile("directory/"+getFileName(index), []byte(getFileName(index)))
		}
		handle, err := reader.OpenDirectory(t.Context(), superuser, directory)
		require.NoError(t, err)
		defer handle.Close()
		_, err = handle.ReadEntries(t.Context(), 0)
		require.NoError(t, err)
		readFile := func(index int) string { return lookUpAndRead(t, reader, directory, getFileName(index)) }
		requestCount := cluster.countRequests(reader)
		for index := range fileCount - 1 {
			require.Equal(t, getFileName(index), readFile(index))
		}
		require.EqualValues(t, 3, requestCount.Load(), "the attributes, the first file and the others")
		require.NoError(t, writeAt(t, writer.openFile("directory/"+getFileName(fileCount-1)), []byte("overwritten"), 0))
		require.Equal(t, "overwritten", readFile(fileCount-1))
	})
}

// lookUpAndRead makes the calls of a mount for a program that reads name in directory.
func lookUpAndRead(t *testing.T, client *testClient, directory uint64, name string) string {
	attributes, err := client.Lookup(t.Context(), superuser, directory, name)
	require.NoError(t, err)
	file, _, err := client.OpenFile(t.Context(), superuser, attributes.Inode, syscall.O_RDONLY)
	require.NoError(t, err)
	defer file.Close(t.Context())
	return string(readAll(t, file))
}

func TestSmallFileTakesOneRequestAndIsNeverStale(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const leaseExpiryDelay = time.Second
		writer, reader := cluster.openClient(), cluster.openClient()
		directory := writer.makeDirectory("directory")
		writer.writeFile("directory/file", []byte("first"))
		readFile := func(expected string) int64 {
			_, err := reader.GetAttributes(t.Context(), directory)
			require.NoError(t, err)
			requestCount := cluster.countRequests(reader)
			require.Equal(t, expected, lookUpAndRead(t, reader, directory, "file"))
			return requestCount.Load()
		}
		overwriteFile := func(content string) {
			require.NoError(t, writeAt(t, writer.openFile("directory/file"), []byte(content), 0))
		}
		require.EqualValues(t, 1, readFile("first"), "an unknown name")
		overwriteFile("leased")
		readFile("leased")

		time.Sleep(2 * leaseExpiryDelay) // A recalled key gets no lease at first.
		readFile("leased")
		time.Sleep(leaseExpiryDelay)
		require.EqualValues(t, 1, readFile("leased"), "an expired lease")

		time.Sleep(leaseExpiryDelay)
		overwriteFile("latest")
		readFile("latest")
	})
}

func TestReadsOfUnlistedNeighborsShareRequests(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const fileCount = 60
		writer, reader := cluster.openClient(), cluster.openClient()
		directory := writer.makeDirectory("directory")
		for index := range fileCount {
			writer.writeFile("directory/"+getFileName(index), []byte(getFileName(index)))
		}
		requestCount := cluster.countRequests(reader)
		for index := range fileCount {
			require.Equal(t, getFileName(index), lookUpAndRead(t, reader, directory, getFileName(index)))
		}
		t.Log(requestCount.Load(), "requests")
		require.Less(t, requestCount.Load(), int64(fileCount/3))
	})
}
