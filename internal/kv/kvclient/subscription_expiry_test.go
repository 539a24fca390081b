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
	isLowering, hasExpired bool
}

func (s *loweringSubscriber) Expire() { s.hasExpired = true }

func (s *loweringSubscriber) IsExpiryIncomplete() bool { return s.hasExpired && s.isLowering }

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
