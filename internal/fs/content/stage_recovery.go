package content

import (
	"context"
	"maps"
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
	// No range had been recovered at confirmedTime, which is at first that of the first acknowledgement.
	confirmedTime clock.Instant
	// recoveryNumbers holds the recovery number of each group's range at its first acknowledgement.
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
		groups.confirmedTime, groups.recoveryNumbers = clock.Now(), map[uint64]uint64{}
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
	numbers, confirmedTime := maps.Clone(s.groups.recoveryNumbers), s.groups.confirmedTime
	s.groups.mutex.Unlock()
	startTime := clock.Now()
	if len(numbers) == 0 || startTime.Sub(confirmedTime) < minRecoveryDelay {
		return nil
	}
	if err := kvclient.NewRouter(s.store.kv).ConfirmRecoveryNumbers(ctx, numbers); err != nil {
		return err
	}
	s.groups.mutex.Lock()
	defer s.groups.mutex.Unlock()
	s.groups.confirmedTime = startTime
	return nil
}
