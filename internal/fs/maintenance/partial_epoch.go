package maintenance

import (
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A session is stalled once its pins lag stallEpochs behind its list of unpinned inodes.
	stallEpochs = 6
	// maxUnpinnedIntervalCount bounds the data of schema.PartialEpochKey.
	maxUnpinnedIntervalCount = 4096
)

// partialEpoch computes the value of schema.PartialEpochKey from the heartbeats of all sessions.
type partialEpoch struct {
	epoch    int64
	unpinned []schema.InodeInterval
	// stalledClients describes the sessions that have long had unpinned inodes.
	stalledClients []string
}

func (p *partialEpoch) addHeartbeats(heartbeats []*wire.Row) {
	for _, row := range heartbeats {
		passedEpoch, listedEpoch := row.Value.GetField(schema.HeartbeatFieldPassedEpoch), row.Value.GetField(schema.HeartbeatFieldListedEpoch)
		if p.epoch = min(p.epoch, max(passedEpoch, listedEpoch)); listedEpoch <= passedEpoch {
			continue
		}
		unpinned := listUnpinnedIntervals(row.Value)
		if p.unpinned = append(p.unpinned, unpinned...); len(unpinned) > 0 && listedEpoch-passedEpoch >= stallEpochs {
			p.stalledClients = append(p.stalledClients, describeClient(row))
		}
	}
}

func listUnpinnedIntervals(heartbeat *wire.Value) (intervals []schema.InodeInterval) {
	for index := range uint32(schema.HeartbeatIntervalCount) {
		field := schema.HeartbeatFieldFirstUnpinned + 2*index
		intervals = append(intervals, schema.InodeInterval{FirstInode: uint64(heartbeat.GetField(field)), LastInode: uint64(heartbeat.GetField(field + 1))})
	}
	return slices.DeleteFunc(intervals, func(interval schema.InodeInterval) bool { return interval.LastInode == 0 })
}

func describeClient(heartbeat *wire.Row) string {
	if len(heartbeat.Value.Data) == 0 {
		return fmt.Sprint("session ", schema.ParseTrailingID(heartbeat.Key))
	}
	return fmt.Sprintf("%.256q", heartbeat.Value.Data)
}

// buildPublication returns no operation while safeEpoch is almost as high.
func (p *partialEpoch) buildPublication(safeEpoch int64) []*wire.Operation {
	if p.epoch-safeEpoch < stallEpochs/2 {
		return nil
	}
	data := schema.EncodeInodeSet(schema.NewInodeSet(p.unpinned, maxUnpinnedIntervalCount))
	return []*wire.Operation{kvclient.Put(schema.EpochGroup, schema.PartialEpochKey(), &wire.Value{Fields: []int64{p.epoch}, Data: data})}
}

// passedEpochs tells which epoch every session has passed for an inode.
type passedEpochs struct {
	safeEpoch, partialEpoch, recoveryEpoch int64
	unpinned                               schema.InodeSet
}

func newPassedEpochs(epoch, partial *wire.Value) passedEpochs {
	return passedEpochs{epoch.GetField(schema.EpochFieldSafe), partial.GetField(0), epoch.GetField(schema.EpochFieldRecovery), schema.DecodeInodeSet(partial.GetData())}
}

func (p passedEpochs) hasPassed(epoch int64, inode uint64) bool {
	return epoch <= p.safeEpoch || epoch <= p.partialEpoch && !p.unpinned.ContainsInode(inode)
}
