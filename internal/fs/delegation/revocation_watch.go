package delegation

import (
	"context"
	"errors"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/logclient"
)

// failedLogReturnDelay is how long only the holder tries to end a delegation whose log has failed.
// Such a log gets no keepalives, so its nodes start a revocation after the same time.
const failedLogReturnDelay = 5 * time.Second

// cancelAfterRevocation returns a context for the commits of the holder, which ends once a revocation has made them obsolete.
// Under overload, a commit can wait in a queue for longer than wire.OutcomeRetention, and the unacknowledged writes need that outcome.
//
// A failure of the log alone ends nothing, because without two of the log's nodes only the holder can commit the records.
func (h *holder) cancelAfterRevocation(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	h.manager.tasks.StartTask(func() {
		if !h.waitForLogFailure(ctx) {
			return
		}
		if _, err := h.manager.kv.WaitUntilSettled(ctx, h.grant.GetGroup(), h.grant.GetID()); err == nil {
			cancel()
		}
	})
	return ctx, cancel
}

// waitForLogFailure returns true once the log is fenced or has been unavailable for failedLogReturnDelay, and false if ctx ends first.
func (h *holder) waitForLogFailure(ctx context.Context) bool {
	for clock.Sleep(ctx, inspectionInterval) {
		if err := h.log.GetFailure(); err != nil {
			return errors.Is(err, logclient.ErrLogFenced) || clock.Sleep(ctx, failedLogReturnDelay)
		}
	}
	return false
}
