package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

// One injector runs all faults of this file, so every node is running when one of them begins.

func (s *simulation) crashOneNode() {
	_, leaderIndex := s.cluster.FindLeader(s.drawInode())
	s.crashNodes(drawElement(leaderIndex, rand.IntN(s.cluster.CountNodes())))
}

func (s *simulation) crashSeveralNodes() {
	s.crashNodes(drawSubset(0.6, rand.Perm(s.cluster.CountNodes())...)...)
}

func (s *simulation) crashAllNodes() { s.crashNodes(rand.Perm(s.cluster.CountNodes())...) }

// crashNodes cuts the power of indexes at one instant. Each restarts at its own time.
func (s *simulation) crashNodes(indexes ...int) {
	s.recordEvent("fault: crash the nodes %v", indexes)
	s.cluster.CrashNode(indexes...)
	var restarts sync.WaitGroup
	for _, index := range indexes {
		restarts.Go(func() {
			if drawBool(0.6) {
				s.waitForOutage()
			}
			s.restartNode(index)
		})
	}
	restarts.Wait()
}

func (s *simulation) restartNode(index int) {
	s.recordEvent("restart node%d", index)
	s.cluster.RestartNode(index)
	s.scheduler.SetProcess(0)
}

// restartLastFollower leaves a leader with one follower, which then forgets its promise in a restart and joins the others.
func (s *simulation) restartLastFollower() {
	leader, leaderIndex := s.cluster.FindLeader(s.drawInode())
	if leader == nil || len(leader.GetPeerAddresses()) == 0 {
		return
	}
	followerIndex := slices.Index(s.cluster.ListAddresses(), drawElement(leader.GetPeerAddresses()...))
	leaderName := s.cluster.GetNodeName(leaderIndex)
	s.partitionEndpoints([]string{leaderName}, slices.Delete(s.cluster.ListAddresses(), followerIndex, followerIndex+1))
	time.Sleep(liveness.Duration + rand.N(liveness.Duration))
	s.partitionEndpoints([]string{leaderName, drawElement(s.listClientNames()...)}, s.listEndpointNames())
	s.recordEvent("fault: crash node%d", followerIndex)
	s.cluster.CrashNode(followerIndex)
	s.restartNode(followerIndex)
	time.Sleep(2 * liveness.Duration)
	s.cluster.Heal()
}

// mayLoseDisk reports whether every range has recovered from the previous loss.
func (s *simulation) mayLoseDisk() bool {
	for index := range s.cluster.CountNodes() {
		nodeStore := s.cluster.GetStore(index)
		if nodeStore == nil {
			return false
		}
		for _, replica := range nodeStore.GetHost().ListReplicas() {
			if replica.GetDescriptor().FindReplica(s.faults.lostNodeID) != nil || replica.LacksRows() {
				return false
			}
		}
	}
	return true
}

func (s *simulation) crashVictim() {
	s.faults.lostNodeID = s.cluster.GetNode(s.faults.victimIndex).GetID()
	s.cluster.CrashNode(s.faults.victimIndex)
}

func (s *simulation) wipeDisk() {
	if !s.mayLoseDisk() {
		return
	}
	s.recordEvent("fault: wipe the disk of node%d", s.faults.victimIndex)
	s.crashVictim()
	s.cluster.WipeDisk(s.faults.victimIndex)
	s.waitForOutage()
	s.restartNode(s.faults.victimIndex)
}

// restoreDisk brings the victim back with an old image of its disk. Only peers can
// detect that (see package replication), so they are reachable when it starts.
func (s *simulation) restoreDisk() {
	const detectionTime = 2 * time.Second
	if !s.mayLoseDisk() {
		return
	}
	backup := s.cluster.CopyDisk(s.faults.victimIndex)
	clock.Sleep(s.faultPhase, drawDuration(maxOutageDuration))
	s.faults.quietLock.Lock()
	defer s.faults.quietLock.Unlock()
	s.recordEvent("fault: restore the disk of node%d", s.faults.victimIndex)
	s.crashVictim()
	s.cluster.RestoreDisk(s.faults.victimIndex, backup)
	s.restartNode(s.faults.victimIndex)
	time.Sleep(detectionTime)
}

// corruptPayloads inverts a few bytes in each payload segment of the victim.
func (s *simulation) corruptPayloads() {
	s.recordEvent("fault: corrupt the payloads of node%d", s.faults.victimIndex)
	s.faults.hasCorruptPayloads = true
	disk := s.cluster.GetDisk(s.faults.victimIndex)
	directory := disk.FS.PathJoin(disk.Directory, "store", "payload")
	names, _ := disk.FS.List(directory) // The directory is absent while the node replaces a stale store.
	for _, name := range names {
		if !strings.HasSuffix(name, ".segment") {
			continue
		}
		file, err := disk.FS.OpenReadWrite(disk.FS.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(s.t, err)
		info, err := file.Stat()
		require.NoError(s.t, err)
		for range min(info.Size(), 3) {
			offset, data := rand.Int64N(info.Size()), []byte{0}
			_, err = file.ReadAt(data, offset)
			require.NoError(s.t, err)
			_, err = file.WriteAt([]byte{^data[0]}, offset)
			require.NoError(s.t, err)
		}
		require.NoError(s.t, file.Close())
	}
}
