package content

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// minRecoveryDelay is below the time from the loss of a majority to its recovery, which first waits until those nodes count as dead.
const minRecoveryDelay = 2 * time.Second

// stagedGroups holds the groups that have acknowledged the intents of a staging.
type stagedGroups struct {
	mutex sync.Mutex
	// firstTime is that of the first acknowledgement.
	firstTime clock.Instant
	// recoveryNumbers holds that of each group's range at its first acknowledgement.
	recoveryNumbers map[uint64]uint64
}

func (s *staging) recordAcknowledgement(intent *wire.Extent) {
	groups, group := &s.groups, schema.GetExtentGroup(s.inode, intent)
	recoveryNumber, err := s.store.kv.FindRecoveryNumber(s.pieceContext, group)
	if err != nil {
		s.failIntent(intent, err)
		return
	}
	groups.mutex.Lock()
	defer groups.mutex.Unlock()
	if groups.recoveryNumbers == nil {
		groups.firstTime, groups.recoveryNumbers = clock.Now(), map[uint64]uint64{}
	}
	if _, exists := groups.recoveryNumbers[group]; !exists {
		groups.recoveryNumbers[group] = recoveryNumber
	}
}

// withRecoveryCheck returns the context of the commit, whose retries can outlast an outage and its recovery.
func (s *staging) withRecoveryCheck(ctx context.Context) context.Context {
	return kvclient.WithCommitCheck(ctx, s.id, s.checkRecoveries)
}

// checkRecoveries fails if an administrator has recovered the range of an intent, which may then be lost. No piece may be in flight.
func (s *staging) checkRecoveries(ctx context.Context) error {
	s.groups.mutex.Lock()
	numbers, firstTime := maps.Clone(s.groups.recoveryNumbers), s.groups.firstTime
	s.groups.mutex.Unlock()
	if len(numbers) == 0 || clock.Now().Sub(firstTime) < minRecoveryDelay {
		return nil
	}
	var reads []*wire.Read
	for _, group := range slices.Sorted(maps.Keys(numbers)) {
		reads = append(reads, kvclient.ReadKey(group, nil))
	}
	results, err := s.store.kv.Read(ctx, reads...)
	if err != nil {
		return err
	}
	for index, result := range results {
		if group := reads[index].Group; result.RecoveryNumber != numbers[group] {
			return fmt.Errorf("%w: the range of group %#x has been recovered since it stored staged bytes", kvclient.ErrAborted, group)
		}
	}
	return nil
}
