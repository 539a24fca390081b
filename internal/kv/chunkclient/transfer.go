package chunkclient

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/flowcontrol"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// stagingRenewalInterval is how often a write with a deferred key asks its members to keep their parts.
	stagingRenewalInterval = 15 * time.Second
	// progressReportCount is the least number of reports that a queued transfer gets within the client's timeout.
	progressReportCount = 4
)

type recipient struct {
	nodeID uint64
	slot   uint32
}

// transfer is the latest attempt to store a part at one recipient.
type transfer struct {
	cancel context.CancelFunc
	// progress records when the recipient last reported that the bytes are still arriving.
	progress *clock.CallProgress
	// isQueued is true until the recipient grants a credit.
	isQueued atomic.Bool
	// The other fields are valid once finished is closed.
	finished chan struct{}
	response wire.StorePayloadResponse
	err      error
	endTime  time.Time
	// isStaged reports that the recipient has the bytes, from this attempt or an earlier one.
	isStaged bool
}

// isFinished accepts nil, as do the other predicates.
func (t *transfer) isFinished() bool {
	if t == nil {
		return false
	}
	select {
	case <-t.finished:
		return true
	default:
		return false
	}
}

func (t *transfer) hasStatus(status wire.StorePayloadResponse_Status) bool {
	return t.isFinished() && t.err == nil && t.response.Status == status
}

func (t *transfer) hasCredit() bool { return t != nil && !t.isQueued.Load() }

func (t *transfer) hasFailed() bool { return t.isFinished() && t.err != nil }

// recordUploadProgress restarts the timeouts of the write, and of those behind it, while one of its parts is arriving.
func (w *payloadWrite) recordUploadProgress() {
	for _, transfer := range w.transfers {
		if progressTime := transfer.progress.GetLastTime(); progressTime.After(w.uploadProgressTime) {
			w.uploadProgressTime = progressTime
			w.client.recordTransfer(w.startTime)
		}
	}
}

// needsAttempt reports whether an attempt should follow previous, which may be nil, at a member that has not acknowledged.
func (w *payloadWrite) needsAttempt(previous *transfer) bool {
	switch {
	case !previous.isFinished():
		return previous == nil
	case previous.err != nil:
		return time.Since(previous.endTime) >= checkInterval/2
	default:
		return w.keyResult != nil || time.Since(previous.endTime) >= stagingRenewalInterval
	}
}

// startTransfer asks member for an acknowledgement of generation, if it needs another attempt.
func (w *payloadWrite) startTransfer(member *wire.ReplicaDescriptor, generation uint64) {
	c, previous := w.client, w.findTransfer(member)
	if !w.needsAttempt(previous) {
		return
	}
	address, isKnown := c.router.GetAddress(member.NodeId)
	if !isKnown {
		c.router.StartBackground(func() {
			_ = c.router.RefreshRoute(c.router.Lifetime, w.operation.Group) // The next tick repeats it.
			if _, isKnown := c.router.GetAddress(member.NodeId); isKnown {
				w.signalProgress()
			}
		})
		return
	}
	request := &wire.StorePayloadRequest{
		NodeId: member.NodeId, Group: w.operation.Group, Key: w.operation.Key, Part: w.reference.GetStoredPart(member.Slot),
		Generation: generation, IsKeyDeferred: w.keyResult == nil,
	}
	ctx, cancel := c.withTransferTimeout(c.router.Lifetime, w.operation.Group)
	ctx, progress := clock.WithCallProgress(ctx)
	started := &transfer{cancel: cancel, progress: progress, finished: make(chan struct{}), isStaged: previous != nil && previous.isStaged}
	var data *buffer.Buffer
	if !started.isStaged {
		data = w.parts[w.reference.GetFragmentIndex(member.Slot)].Retain()
		started.isQueued.Store(true)
	}
	w.transfers[recipient{member.NodeId, member.Slot}] = started
	c.router.StartBackground(func() {
		defer cancel()
		if data != nil {
			started.err = w.sendPart(ctx, address, request, data, started)
			data.Release()
		} else {
			_, started.err = c.router.RPC.Call(ctx, address, payloadclient.MethodStore, request, &started.response, nil)
		}
		// Only the recipient can tell that it has lost the bytes.
		if _, isRefused := errors.AsType[*rpc.RemoteError](started.err); isRefused || started.err == nil {
			started.isStaged = !isRefused && started.response.Status != wire.StorePayloadResponse_NO_SPACE
		}
		if route := started.response.Route; route != nil {
			c.router.Routes.Insert(route)
		}
		started.endTime = time.Now()
		close(started.finished)
		w.signalProgress()
	})
}

// sendPart waits for a credit, and then sends request with data. It runs on the goroutine of attempt.
func (w *payloadWrite) sendPart(ctx context.Context, address string, request *wire.StorePayloadRequest, data *buffer.Buffer, attempt *transfer) error {
	c, partID := w.client, request.Part.GetID()
	granted, err := c.credits.Acquire(ctx, flowcontrol.Request{
		Address: address, ByteCount: len(data.Bytes()), Class: rpc.ClassBulk, Sequence: w.sequence, PartID: partID[:], IsBackground: c.isBackground,
		OnProgress: func() { c.recordTransfer(w.startTime) }, MaxProgressInterval: c.kv.GetTimeout() / progressReportCount,
	})
	if err != nil {
		return err
	}
	attempt.isQueued.Store(false)
	if request.IsKeyDeferred {
		w.signalProgress()
	}
	request.Claim = granted.Claim
	if _, err = c.router.RPC.Call(ctx, address, payloadclient.MethodStore, request, &attempt.response, data); err == nil {
		c.recordTransfer(w.startTime)
	}
	granted.Finish(attempt.response.Receipt)
	return err
}
