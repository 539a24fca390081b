package fs

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A client asks for the overfilled nodes at most once in spaceCheckInterval, and only after spaceCheckFileCount new files.
	spaceCheckInterval  = 250 * time.Millisecond
	spaceCheckFileCount = 32
	// spaceCheckTimeout bounds the delay of a create. Without an answer, the file stays with its directory.
	spaceCheckTimeout  = 100 * time.Millisecond
	maxPrefixDrawCount = 64
)

// localityChooser keeps the small files of one directory from filling the three nodes of its range.
// Their bytes are in their inodes, and moving those takes several times their space. It is not safe for concurrent use.
type localityChooser struct {
	// shares is the last wire.SpaceResponse.AvailableShares.
	shares   map[uint64]uint32
	shareSum uint64
	// checkTime is the time of the last request for them, or else of the first call.
	checkTime time.Time
	// fileCount counts the calls since checkTime.
	fileCount int
}

// choosePrefix returns preferredPrefix, unless its range has an overfilled node and another range has more space.
func (l *localityChooser) choosePrefix(ctx context.Context, client *kvclient.Client, preferredPrefix uint16, counter uint64) uint16 {
	if l.fileCount++; l.checkTime.IsZero() {
		l.checkTime = time.Now()
	}
	isCheckDue := l.fileCount >= spaceCheckFileCount && time.Since(l.checkTime) >= spaceCheckInterval
	if !isCheckDue && len(l.shares) == 0 {
		return preferredPrefix
	}
	ctx, cancel := context.WithTimeout(ctx, spaceCheckTimeout)
	defer cancel()
	if isCheckDue {
		space, _ := client.GetSpace(ctx)
		l.shares, l.shareSum, l.checkTime, l.fileCount = space.GetAvailableShares(), 0, time.Now(), 0
		for _, share := range l.shares {
			l.shareSum += uint64(share)
		}
	}
	if len(l.shares) == 0 {
		return preferredPrefix
	}
	prefix, err := l.drawPrefix(preferredPrefix, func(prefix uint16) ([]*wire.ReplicaDescriptor, error) {
		return client.ListReplicas(ctx, schema.MakeInode(prefix, counter))
	})
	if err != nil {
		l.shares = nil // The next files do not wait for a route.
	}
	return prefix
}

// drawPrefix returns the best prefix that it has found, also with an error.
func (l *localityChooser) drawPrefix(preferredPrefix uint16, listReplicas func(uint16) ([]*wire.ReplicaDescriptor, error)) (uint16, error) {
	replicas, err := listReplicas(preferredPrefix)
	if err != nil {
		return preferredPrefix, err
	}
	// A mean over all nodes would react too late in a small cluster, in which the parent's are the majority.
	otherShare := l.computeMeanShareWithout(replicas)
	bestPrefix, best := preferredPrefix, l.measureRange(replicas, otherShare)
	if float64(best.minShare) >= wire.OverfillRatio*float64(otherShare) {
		return preferredPrefix, nil
	}
	for drawCount := 0; best.minShare < otherShare && drawCount < maxPrefixDrawCount; drawCount++ {
		prefix := uint16(rand.Uint32())
		if replicas, err = listReplicas(prefix); err != nil {
			break
		}
		// A file that avoids an overfilled node must not go to a dead one.
		if drawn := l.measureRange(replicas, otherShare); !drawn.hasAbsentNode && drawn.cost < best.cost {
			bestPrefix, best = prefix, drawn
		}
	}
	return bestPrefix, err
}

// computeMeanShareWithout returns 1 if replicas are on all nodes.
func (l *localityChooser) computeMeanShareWithout(replicas []*wire.ReplicaDescriptor) uint64 {
	shareSum, nodeCount := l.shareSum, uint64(len(l.shares))
	for _, replica := range replicas {
		if share, isPresent := l.shares[replica.NodeId]; isPresent {
			shareSum, nodeCount = shareSum-uint64(share), nodeCount-1
		}
	}
	return max(shareSum/max(nodeCount, 1), 1)
}

// rangeSpace describes the nodes of one range.
type rangeSpace struct {
	minShare uint64
	// cost is the sum of the inverse shares. In a small cluster every range includes one of the fullest nodes, so minShare cannot decide.
	cost          uint64
	hasAbsentNode bool
}

// measureRange assumes defaultShare for a node that is not live.
func (l *localityChooser) measureRange(replicas []*wire.ReplicaDescriptor, defaultShare uint64) rangeSpace {
	space := rangeSpace{minShare: math.MaxUint64}
	for _, replica := range replicas {
		share := cmp.Or(uint64(l.shares[replica.NodeId]), defaultShare)
		space.minShare, space.cost = min(space.minShare, share), space.cost+math.MaxUint32/share
		space.hasAbsentNode = space.hasAbsentNode || l.shares[replica.NodeId] == 0
	}
	return space
}
