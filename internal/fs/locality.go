package fs

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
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
	// levels is the last wire.SpaceResponse.OverfillLevels.
	levels map[uint64]uint32
	// checkTime is that of the last request for them, or else of the first call.
	checkTime time.Time
	// fileCount counts the calls since checkTime.
	fileCount int
}

// choosePrefix returns the locality prefix of parent, unless its range has an overfilled node and another range has more space.
func (l *localityChooser) choosePrefix(ctx context.Context, client *kvclient.Client, parent, counter uint64) uint16 {
	parentPrefix := schema.GetLocalityPrefix(parent)
	if l.fileCount++; l.checkTime.IsZero() {
		l.checkTime = time.Now()
	}
	isCheckDue := l.fileCount >= spaceCheckFileCount && time.Since(l.checkTime) >= spaceCheckInterval
	if !isCheckDue && len(l.levels) == 0 {
		return parentPrefix
	}
	ctx, cancel := context.WithTimeout(ctx, spaceCheckTimeout)
	defer cancel()
	if isCheckDue {
		space, _ := client.GetSpace(ctx)
		l.levels, l.checkTime, l.fileCount = space.GetOverfillLevels(), time.Now(), 0
	}
	bestPrefix, bestLevel := parentPrefix, uint32(math.MaxUint32)
	for prefix, drawCount := parentPrefix, 0; len(l.levels) > 0 && bestLevel > 0 && drawCount < maxPrefixDrawCount; drawCount++ {
		replicas, err := client.ListReplicas(ctx, schema.MakeInode(prefix, counter))
		if err != nil {
			l.levels = nil // The next files do not wait for a route.
			break
		}
		var level uint32
		for _, replica := range replicas {
			level = max(level, l.levels[replica.NodeId])
		}
		if level < bestLevel {
			bestPrefix, bestLevel = prefix, level
		}
		prefix = uint16(rand.Uint32())
	}
	return bestPrefix
}
