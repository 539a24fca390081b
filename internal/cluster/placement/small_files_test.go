package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// updateAvailableBytes derives the available bytes of each node from its replicas.
func (s *simulation) updateAvailableBytes(diskBytes int64) {
	for index, usedBytes := range s.measureLoad().bytes {
		record := s.Members[index].Record
		record.CapacityBytes, record.AvailableBytes = uint64(diskBytes), uint64(max(0, diskBytes-int64(usedBytes)))
	}
}

// fillDirectory grows the last of the ranges that split from one, until it has a replica on a full node.
// It returns the part of the disks that is then used.
func (s *simulation) fillDirectory(diskBytes int64) float64 {
	const stepBytes, splitBytes = 16 << 20, 96 << 20
	route := s.Routes[1]
	isFull := func(replica *wire.ReplicaDescriptor) bool {
		return s.Members[s.memberIndexes[replica.NodeId]].Record.AvailableBytes < stepBytes
	}
	for writtenBytes := int64(0); ; writtenBytes += stepBytes {
		s.updateAvailableBytes(diskBytes)
		s.runUntilStable()
		if s.updateAvailableBytes(diskBytes); slices.ContainsFunc(route.Range.Replicas, isFull) {
			return float64(gossip.ReplicaCount*writtenBytes) / float64(diskBytes*int64(len(s.Members)))
		}
		if s.SizeBytes[route.Range.RangeId] += stepBytes; s.SizeBytes[route.Range.RangeId] == splitBytes {
			s.SizeBytes[route.Range.RangeId] = splitBytes / 2
			route = route.CloneVT()
			route.Range.RangeId = s.random.Uint64()
			s.Routes, s.routesByID[route.Range.RangeId], s.SizeBytes[route.Range.RangeId] = append(s.Routes, route), route, splitBytes/2
		}
	}
}

func TestSmallFilesOfOneDirectoryFillAllDisks(t *testing.T) {
	usedShare := newSimulation(t, makeDefaultDomains(7), 28, 1).fillDirectory(440 << 20)
	knownbug.ExpectFailure(t, "K22", func() error {
		if usedShare < 0.85 {
			return fmt.Errorf("a node is full when %.0f%% of the space is used", 100*usedShare)
		}
		return nil
	})
}
