package fs_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
)

func isWithDirectory(file *fs.File, directory uint64) bool {
	return schema.GetLocalityPrefix(file.GetInode()) == schema.GetLocalityPrefix(directory)
}

func TestOnlyFilesThatStayOpenTogetherSpread(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const fileCount = 40
		extractor, job := cluster.openClient(), cluster.openClient()
		extractor.openFile("/log")
		runConcurrently(16, func(threadIndex int) {
			for index := range fileCount {
				file := extractor.openFile(fmt.Sprint("/small", threadIndex, "-", index))
				assert.True(t, isWithDirectory(file, fs.RootInode) || index < 3, "file %d of a thread", index)
				assert.NoError(t, file.Close(t.Context()))
			}
		})
		localCount := 0
		for index := range fileCount {
			if isWithDirectory(job.openFile(fmt.Sprint("/output", index)), fs.RootInode) {
				localCount++
			}
		}
		assert.Less(t, localCount, fileCount/2)
	})
}

func TestFileOfAnotherClientLeavesADirectoryWithManyStreams(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const streamCount = 16
		writers, others := cluster.openClients(streamCount/4), cluster.openClients(4)
		_, err := others[0].MakeDirectory(t.Context(), superuser, fs.RootInode, "quiet", 0o755)
		require.NoError(t, err)
		var streams sync.WaitGroup
		for index := range streamCount {
			streams.Go(func() {
				stream := writers[index%len(writers)].startStream(fmt.Sprint("/stream", index))
				for range 20 {
					stream.extend(1000)
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		time.Sleep(time.Second)
		spreadCount := 0
		for index, other := range others {
			if !isWithDirectory(other.openFile(fmt.Sprint("/late", index)), fs.RootInode) {
				spreadCount++
			}
		}
		assert.NotZero(t, spreadCount)
		assert.True(t, isWithDirectory(others[0].openFile("/quiet/file"), others[0].statPath("/quiet").Inode))

		streams.Wait()
		time.Sleep(10 * time.Second)
		assert.True(t, isWithDirectory(others[0].openFile("/last"), fs.RootInode))
	})
}

func TestLargeWritesMakeADirectoryBusyUnlessTheyBeginTheirFiles(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const streamCount, lateFileCount = 32, 4 // One of two consecutive counts has at least half of the streams.
		writer, data := cluster.openClient(), makeRandomBytes(1, 129<<10)
		countSpreadFiles := func(offset int64) (spreadCount int) {
			for index := range streamCount {
				file := writer.openFile(fmt.Sprint("/stream", offset, "-", index))
				require.NoError(t, writeAt(t, file, data, offset))
				require.NoError(t, file.Close(t.Context()))
			}
			for index := range lateFileCount {
				time.Sleep(300 * time.Millisecond)
				if !isWithDirectory(writer.openFile(fmt.Sprint("/late", offset, "-", index)), fs.RootInode) {
					spreadCount++
				}
			}
			return spreadCount
		}
		assert.Zero(t, countSpreadFiles(0))
		assert.NotZero(t, countSpreadFiles(schema.ChunkSize))
	})
}
