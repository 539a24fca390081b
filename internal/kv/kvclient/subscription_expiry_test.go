package kvclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

type expiringSubscriber struct {
	Subscriber
	onExpiry func()
}

func (s expiringSubscriber) Expire() { s.onExpiry() }

func TestExpiryAcknowledgesChangesOnceTheCacheIsDisabled(t *testing.T) {
	latest := wire.HeaderVersion{Timestamp: 1, Length: 1}
	subscription := &Subscription{latest: latest, isRefreshing: true}
	subscription.subscriber = expiringSubscriber{onExpiry: func() { require.Zero(t, subscription.acknowledged) }}
	subscription.extension = time.Second
	subscription.expire()
	require.Equal(t, latest, subscription.acknowledged)
	require.True(t, subscription.needsRefresh)
}
