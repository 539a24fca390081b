package fs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
)

func TestClientThatCannotPinDelaysOnlyItsOwnFiles(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		remover, process := cluster.openClient(), cluster.StartClient()
		fileSystem, err := fs.Open(t.Context(), fs.Config{KV: process.KV, ClientName: "worker:/mnt"})
		require.NoError(t, err)
		defer fileSystem.Close()
		stalled := &testClient{FileSystem: fileSystem, t: t, process: process}
		resumePins := stalled.SuspendPinRounds()
		formatProblems := func() string {
			status, err := monitor.GetStatus(t.Context(), cluster.Admin, cluster.ListAddresses())
			require.NoError(t, err)
			return fmt.Sprint(status.Problems)
		}

		var files []*fs.File
		for index := range schema.HeartbeatIntervalCount + 2 {
			otherInode := remover.writeFile("other", nil)
			remover.writeFile("open", []byte("data"))
			files = append(files, stalled.openFile("open"))
			remover.unlinkPath("open")
			remover.unlinkPath("other")
			if index < schema.HeartbeatIntervalCount {
				require.Less(t, cluster.waitUntilReclaimed(otherInode), 2*reclamationBound)
			}
		}
		time.Sleep(observationTime)
		for _, file := range files {
			require.Equal(t, "data", string(readAll(t, file)))
		}
		require.Contains(t, formatProblems(), `reclamation_delayed warning 1 client unable to register open files: "worker:/mnt"`)

		require.NoError(t, files[0].Close(t.Context()))
		require.Less(t, cluster.waitUntilReclaimed(files[0].GetInode()), reclamationBound)
		resumePins()
		cluster.WaitUntil("no client is stalled", func() bool { return !strings.Contains(formatProblems(), "reclamation_delayed") })
		time.Sleep(observationTime)
		require.Equal(t, "data", string(readAll(t, files[1])))
	})
}

func TestOrphansOfADirectoryShareLogEntries(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const fileCount = 500
		client, inodes := cluster.openClient(), make([]uint64, fileCount)
		for index := range inodes {
			inodes[index] = client.writeFile(fmt.Sprint(index), []byte("data"))
		}
		pinned := client.openFile("100")
		require.NoError(t, getError(client.Link(t.Context(), superuser, inodes[200], fs.RootInode, "link")))
		runConcurrently(fileCount, func(index int) { client.unlinkPath(fmt.Sprint(index)) })
		leader, _ := cluster.FindLeader(inodes[0])
		require.True(t, leader.GetDescriptor().ContainsGroup(inodes[fileCount-1]))
		startIndex := leader.GetStatus().AppliedIndex
		time.Sleep(reclamationBound)
		require.Less(t, leader.GetStatus().AppliedIndex-startIndex, uint64(fileCount/10))

		attributes, err := client.ListAttributes(t.Context(), inodes)
		require.NoError(t, err)
		for index := range attributes {
			require.Equal(t, index == 100 || index == 200, attributes[index] != nil, "file %d", index)
		}
		require.Equal(t, "data", string(readAll(t, pinned)))
	})
}
