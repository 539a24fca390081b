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

func (f *faultInjector) crashOneNode() {
	s := f.simulation
	_, leaderIndex := s.cluster.FindLeader(s.drawInode())
	f.crashNodes(drawElement(leaderIndex, rand.IntN(s.cluster.CountNodes())))
}

func (f *faultInjector) crashSeveralNodes() {
	f.crashNodes(drawSubset(0.6, rand.Perm(f.simulation.cluster.CountNodes())...)...)
}

func (f *faultInjector) crashAllNodes() {
	f.crashNodes(rand.Perm(f.simulation.cluster.CountNodes())...)
}

// crashNodes cuts the power of indexes at one instant. Each restarts at its own time.
func (f *faultInjector) crashNodes(indexes ...int) {
	f.simulation.recordEvent("fault: crash the nodes %v", indexes)
	f.cutPower(indexes)
	var restarts sync.WaitGroup
	for _, index := range indexes {
		restarts.Go(func() {
			if drawBool(0.6) {
				f.waitForOutage()
			}
			f.restartNode(index)
		})
	}
	restarts.Wait()
}

// cutPower disconnects indexes at once. They are closed in turn, which a stalled disk can delay.
func (f *faultInjector) cutPower(indexes []int) {
	f.crashingIndexes = indexes
	f.simulation.cluster.CrashNode(indexes...)
	f.crashingIndexes = nil
}

func (f *faultInjector) restartNode(index int) {
	s := f.simulation
	s.recordEvent("restart node%d", index)
	s.cluster.RestartNode(index)
	s.scheduler.SetProcess(0)
}

// restartLastFollower leaves a leader with one follower, which then forgets its promise in a restart and joins the others.
func (f *faultInjector) restartLastFollower() {
	s := f.simulation
	leader, leaderIndex := s.cluster.FindLeader(s.drawInode())
	if leader == nil || len(leader.GetPeerAddresses()) == 0 {
		return
	}
	followerIndex := slices.Index(s.cluster.ListAddresses(), drawElement(leader.GetPeerAddresses()...))
	leaderName := s.cluster.GetNodeName(leaderIndex)
	f.partitionEndpoints([]string{leaderName}, slices.Delete(s.cluster.ListAddresses(), followerIndex, followerIndex+1))
	time.Sleep(liveness.Duration + rand.N(liveness.Duration))
	f.partitionEndpoints([]string{leaderName, drawElement(s.listClientNames()...)}, s.listEndpointNames())
	s.recordEvent("fault: crash node%d", followerIndex)
	s.cluster.CrashNode(followerIndex)
	f.restartNode(followerIndex)
	time.Sleep(2 * liveness.Duration)
	s.cluster.Heal()
}

// mayLoseDisk reports whether every range has recovered from the previous loss.
func (f *faultInjector) mayLoseDisk() bool {
	for index := range f.simulation.cluster.CountNodes() {
		nodeStore := f.simulation.cluster.GetStore(index)
		if nodeStore == nil {
			return false
		}
		for _, replica := range nodeStore.GetHost().ListReplicas() {
			if replica.GetDescriptor().FindReplica(f.lostNodeID) != nil || replica.LacksRows() {
				return false
			}
		}
	}
	return true
}

func (f *faultInjector) crashVictim() {
	f.lostNodeID = f.simulation.cluster.GetNode(f.victimIndex).GetID()
	f.simulation.cluster.CrashNode(f.victimIndex)
}

func (f *faultInjector) wipeDisk() {
	if !f.mayLoseDisk() {
		return
	}
	f.simulation.recordEvent("fault: wipe the disk of node%d", f.victimIndex)
	f.crashVictim()
	f.simulation.cluster.WipeDisk(f.victimIndex)
	f.waitForOutage()
	f.restartNode(f.victimIndex)
}

// restoreDisk brings the victim back with an old image of its disk. Only peers can
// detect that (see package replication), so they are reachable when it starts.
func (f *faultInjector) restoreDisk() {
	s := f.simulation
	const detectionTime = 2 * time.Second
	if !f.mayLoseDisk() {
		return
	}
	backup := s.cluster.CopyDisk(f.victimIndex)
	clock.Sleep(s.faultPhase, drawDuration(maxOutageDuration))
	f.quietLock.Lock()
	defer f.quietLock.Unlock()
	s.recordEvent("fault: restore the disk of node%d", f.victimIndex)
	f.crashVictim()
	s.cluster.RestoreDisk(f.victimIndex, backup)
	f.restartNode(f.victimIndex)
	time.Sleep(detectionTime)
}

// corruptPayloads inverts a few bytes in each payload segment of the victim.
func (f *faultInjector) corruptPayloads() {
	s := f.simulation
	s.recordEvent("fault: corrupt the payloads of node%d", f.victimIndex)
	f.hasCorruptPayloads = true
	disk := s.cluster.GetDisk(f.victimIndex)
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
