package readlease_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/net/wire"
)

var testRegistration = readlease.Registration{ClientID: 1, Group: 2, Key: "u"}

func newRegistry(source clock.Clock, term *uint64) *readlease.Registry {
	return readlease.NewRegistry(source, func() uint64 { return *term })
}

func TestHandoverAppliesOnlyToTheNextTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := clock.NewSystem()
		leader := newRegistry(source, new(uint64(1)))
		require.True(t, leader.RecordGrant(testRegistration, 0))
		time.Sleep(time.Second)
		handover := leader.BuildHandover(1, true)
		require.False(t, leader.RecordGrant(testRegistration, 0))
		for nextTerm, expectedExpiry := range map[uint64]time.Duration{2: wire.SubscriptionDuration, 3: time.Second + wire.SubscriptionGracePeriod} {
			var term uint64
			successor := newRegistry(source, &term)
			successor.AcceptHandover(2, handover)
			term = nextTerm
			require.Equal(t, expectedExpiry, successor.GetInheritance().GetExpiry(testRegistration.ClientID, 0))
		}
	})
}

func TestRemovalExcludesGrants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := newRegistry(clock.NewSystem(), new(uint64(1)))
		require.True(t, registry.RecordGrant(testRegistration, 0))
		time.Sleep(wire.SubscriptionDuration - 1)
		expired, _ := registry.BeginRemoval(1)
		require.Empty(t, expired)
		time.Sleep(time.Nanosecond)
		expired, _ = registry.BeginRemoval(1)
		require.Equal(t, []readlease.Registration{testRegistration}, expired)
		require.False(t, registry.RecordGrant(testRegistration, 0))
		registry.EndRemoval()
		require.True(t, registry.RecordGrant(testRegistration, 0))
	})
}
