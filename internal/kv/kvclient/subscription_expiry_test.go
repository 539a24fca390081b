package kvclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// loweringSubscriber has incomplete expiries if isLowering is set.
type loweringSubscriber struct {
	Subscriber
	isLowering, isOverdue, hasExpired bool
}

func (s *loweringSubscriber) Expire() { s.hasExpired = true }

func (s *loweringSubscriber) IsExpiryIncomplete() bool { return s.hasExpired && s.isLowering }

func (s *loweringSubscriber) CancelBlockingReads() { s.isLowering = s.isLowering && !s.isOverdue }

func TestIncompleteExpiryAcknowledgesNoChange(t *testing.T) {
	latest := wire.HeaderVersion{Timestamp: 1, Length: 1}
	for isLowering, expected := range map[bool]wire.HeaderVersion{false: latest, true: {}} {
		subscription := &Subscription{subscriber: &loweringSubscriber{isLowering: isLowering}, latest: latest, isRefreshing: true}
		subscription.extension = time.Second
		subscription.expire()
		require.Equal(t, expected, subscription.acknowledged, "isLowering is %t", isLowering)
		require.True(t, subscription.needsRefresh)
	}
}

func TestExpiryCancelsOverdueReadsOnlyForAnUnacknowledgedChange(t *testing.T) {
	for hasChange, latest := range map[bool]wire.HeaderVersion{true: {Timestamp: 1, Length: 1}, false: {}} {
		subscriber := &loweringSubscriber{isLowering: true, isOverdue: true}
		subscription := &Subscription{subscriber: subscriber, latest: latest, isRefreshing: true}
		subscription.extension = time.Second
		subscription.expire()
		require.Equal(t, latest, subscription.acknowledged)
		require.Equal(t, !hasChange, subscriber.isLowering, "hasChange is %t", hasChange)
	}
}
