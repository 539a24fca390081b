package fs

// A heartbeat is a read and then a commit, and both wait behind the client's other requests. While heartbeats
// are late, the client therefore also sends keepalives. A keepalive is one commit on a connection of its own,
// and does not wait for the previous keepalive. It names no epoch, so its duration does not shorten the
// session's timeout: maintenance.SessionMonitor restarts the timeout when it finds the keepalive.

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

const (
	// lateHeartbeatAge is the age of session.heartbeatTime from which keepalives are sent.
	lateHeartbeatAge = heartbeatInterval + maxPinWait + time.Second
	// maxKeepaliveCount limits the keepalives in progress.
	maxKeepaliveCount = 4
)

// runKeepalives sends at most one keepalive for each heartbeatInterval, until ctx ends.
func (s *session) runKeepalives(ctx context.Context, client *kvclient.Client) {
	var keepalives errgroup.Group
	keepalives.SetLimit(maxKeepaliveCount)
	for number, delay := int64(1), time.Duration(0); clock.Sleep(ctx, delay); number++ {
		if delay = lateHeartbeatAge - clock.Now().Sub(*s.heartbeatTime.Load()); delay <= 0 {
			keepalives.TryGo(func() error { return s.sendKeepalive(ctx, client, number) })
			delay = heartbeatInterval
		}
	}
	_ = keepalives.Wait() // The heartbeats report failures, and replace an expired session.
}

func (s *session) sendKeepalive(ctx context.Context, client *kvclient.Client, number int64) error {
	startTime, sessionID := clock.Now(), s.id.Load()
	keepalive := kvclient.Update(schema.GetSessionGroup(sessionID), schema.HeartbeatKey(sessionID), kvclient.RaiseField(schema.HeartbeatFieldKeepalive, number))
	_, err := client.CommitIdempotent(kvclient.WithUrgency(ctx), keepalive.WithConditions(kvclient.Exists()))
	if err == nil {
		s.raiseHeartbeatTime(startTime)
	}
	return err
}
