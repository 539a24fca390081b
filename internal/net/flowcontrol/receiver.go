package flowcontrol

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/credit"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// sampleInterval is no multiple of the usual periods of a CPU quota, whose throttling the samples would otherwise miss.
	sampleInterval = 193 * time.Millisecond
	// requestWakeupCount counts the goroutines that a request waits for: the reader of its connection, and its handler.
	requestWakeupCount = 2
	// backfillSenderID is the sender of the node's own requests. No Sender has it.
	backfillSenderID = 0
)

// Receiver admits the transfers of one node, and measures its pressure. It is safe for concurrent use.
type Receiver struct {
	writes, reads         *gate
	diskWrites, diskReads diskMonitor
	lastSequence          atomic.Uint64
	saturation            atomic.Pointer[wire.Pressure]
	expectPart            func(wire.PayloadID)
	// remoteRequests belongs to writes.mutex.
	remoteRequests map[credit.ID]remoteRequest
}

// remoteRequest is what the scheduler does not know about the request of a Sender.
type remoteRequest struct {
	connection context.Context
	partID     []byte
}

// NewReceiver returns a receiver, whose credits expire only during Run. It calls expectPart, which must
// not block, several times a second for each CreditRequest.PartId whose bytes are queued or under way.
func NewReceiver(expectPart func(wire.PayloadID)) *Receiver {
	return &Receiver{writes: newGate(), reads: newGate(), expectPart: expectPart, remoteRequests: map[credit.ID]remoteRequest{}}
}

// RegisterHandlers serves the methods of this package.
func (r *Receiver) RegisterHandlers(server *rpc.Server) {
	rpc.Handle(server, MethodRequestCredit, r.handleCreditRequest)
	rpc.HandleOneWay(server, methodReturnCredit, func(id *wire.CreditID) { r.writes.cancelRequest(decodeID(id)) })
	rpc.Handle(server, methodGetPressure, func(context.Context, *wire.PressureRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
		return &wire.PressureResponse{Pressure: r.GetPressure()}, nil, nil
	})
}

func decodeID(id *wire.CreditID) credit.ID {
	return credit.ID{SenderID: id.GetSenderId(), Sequence: id.GetSequence()}
}

func (r *Receiver) handleCreditRequest(ctx context.Context, request *wire.CreditRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if request.Id.GetSenderId() == backfillSenderID || request.ByteCount > rpc.MaxAttachmentBytes {
		return nil, nil, fmt.Errorf("a credit needs a sender_id (got %d) and a byte_count of at most %d (got %d)", request.Id.GetSenderId(), rpc.MaxAttachmentBytes, request.ByteCount)
	}
	queued := credit.Request{ID: decodeID(request.Id), ByteCount: int64(request.ByteCount)}
	if request.IsBackground {
		queued.Class = credit.Background
	}
	var initialCount uint64
	r.writes.updateScheduler(func(now time.Time) {
		r.writes.scheduler.CancelAbandonedRequests(queued.ID.SenderID, request.OpenSequences)
		r.writes.scheduler.AddRequest(queued, now)
		r.remoteRequests[queued.ID] = remoteRequest{rpc.GetConnectionContext(ctx), request.PartId}
		initialCount = r.writes.scheduler.GetDeliveryCount()
	})
	startTime := time.Now()
	isGranted, err := r.writes.waitForCredit(ctx, queued, time.After(min(time.Duration(request.MaxWaitNanoseconds), maxPollDuration)))
	if err != nil {
		return nil, nil, err
	}
	return &wire.CreditResponse{
		IsGranted: isGranted, HasAdvanced: r.writes.getDeliveryCount() > initialCount, Pressure: r.GetPressure(), WaitNanoseconds: int64(time.Since(startTime)),
	}, nil, nil
}

// checkRemoteRequestsLocked ends the credits of the senders that have disconnected, and expects the parts of the others.
func (r *Receiver) checkRemoteRequestsLocked(time.Time) {
	for id, request := range r.remoteRequests {
		if request.connection.Err() != nil {
			r.writes.cancelRequestLocked(id)
		}
		if !r.writes.scheduler.HasRequest(id) {
			delete(r.remoteRequests, id)
		} else if len(request.partID) == len(wire.PayloadID{}) {
			r.expectPart(wire.PayloadID(request.partID))
		}
	}
}

// Delivery is a transfer whose bytes have arrived and are not yet stored.
type Delivery struct {
	receiver *Receiver
	claim    *wire.CreditClaim
}

// BeginDelivery takes the claim of a request, which may be nil. Finish must follow, also after a failure.
func (r *Receiver) BeginDelivery(claim *wire.CreditClaim) Delivery {
	if claim.GetDemandBytes() > 0 {
		r.RecordForegroundWork()
	}
	return Delivery{r, claim}
}

// Finish ends the credit, and returns the receipt for the response.
func (d Delivery) Finish() *wire.CreditReceipt {
	writes, receipt := d.receiver.writes, &wire.CreditReceipt{Pressure: d.receiver.GetPressure()}
	writes.completeRequest(decodeID(d.claim.GetId()))
	if d.claim.GetDemandBytes() > 0 {
		writes.updateScheduler(func(now time.Time) {
			receipt.AllowanceBytes = writes.scheduler.RenewAllowance(d.claim.Id.GetSenderId(), d.claim.DemandBytes, now)
		})
	}
	return receipt
}

// RecordForegroundWork makes background transfers yield to a call of a client that has asked for no credit to write.
func (r *Receiver) RecordForegroundWork() {
	r.writes.updateScheduler(r.writes.scheduler.RecordForegroundWork)
}

// BeginDiskWrite reports a write to the drive of the payloads. The caller calls end when it has returned.
func (r *Receiver) BeginDiskWrite() (end func()) {
	return r.diskWrites.beginOperation()
}

// AdmitBackfill waits until the node may fetch byteCount bytes for a payload that survives spareCount
// further failures. The least protected payload is first. The caller calls release once it has stored them.
func (r *Receiver) AdmitBackfill(ctx context.Context, byteCount int64, spareCount int) (release func(), err error) {
	request := credit.Request{ID: credit.ID{SenderID: backfillSenderID, Sequence: r.lastSequence.Add(1)}, ByteCount: byteCount, Class: credit.Background, Rank: spareCount, IsLocal: true}
	if spareCount <= 0 {
		request.Class = credit.Urgent
	}
	if _, err := r.writes.waitForCredit(ctx, request, nil); err != nil {
		return nil, err
	}
	return func() { r.writes.completeRequest(request.ID) }, nil
}

// AdmitRead waits until the handler of ctx may read byteCount bytes from the disk. The caller calls release after the read.
func (r *Receiver) AdmitRead(ctx context.Context, byteCount int64) (release func(), err error) {
	request := credit.Request{ID: credit.ID{SenderID: rpc.GetConnectionID(ctx), Sequence: r.lastSequence.Add(1)}, ByteCount: byteCount, IsLocal: true}
	if _, err := r.reads.waitForCredit(ctx, request, nil); err != nil {
		return nil, err
	}
	endOperation := r.diskReads.beginOperation()
	return func() {
		endOperation()
		r.reads.completeRequest(request.ID)
	}, nil
}

// Run expires credits and measures the pressure until ctx ends. getSyncLatency returns the latency of the node's Raft log.
func (r *Receiver) Run(ctx context.Context, getSyncLatency func() time.Duration) {
	var meter credit.PressureMeter
	for startTime := time.Now(); clock.Sleep(ctx, sampleInterval); startTime = time.Now() {
		schedulerDelay := time.Since(startTime) - sampleInterval
		nodeDelay := max(schedulerDelay, getSyncLatency())
		r.writes.updateScheduler(r.checkRemoteRequestsLocked)
		for _, ticked := range []*gate{r.writes, r.reads} {
			ticked.updateScheduler(func(now time.Time) { ticked.scheduler.Tick(nodeDelay, now) })
		}
		r.saturation.Store(meter.AddSample(credit.Sample{
			SchedulerDelay: schedulerDelay, RunQueueDelay: measureRunQueueDelay(),
			Writes: r.writes.getStatistics(), Reads: r.reads.getStatistics(), AverageStoreTime: r.diskWrites.getAverageDuration(),
		}))
	}
}

// measureRunQueueDelay passes through the end of the run queue as often as the simplest request does.
func measureRunQueueDelay() time.Duration {
	startTime := time.Now()
	for range requestWakeupCount {
		runtime.Gosched()
	}
	return time.Since(startTime)
}

// GetPressure returns nil unless the node is saturated or stalled. The caller must not modify the result.
func (r *Receiver) GetPressure() *wire.Pressure {
	saturation := r.saturation.Load()
	if !r.diskWrites.isStalled() && !r.diskReads.isStalled() {
		return saturation
	}
	// Without processor time, a healthy disk completes nothing either.
	if saturation.GetResource() == wire.Pressure_PROCESSOR {
		return saturation
	}
	return &wire.Pressure{Resource: saturation.GetResource(), QueueDelayNanoseconds: saturation.GetQueueDelayNanoseconds(), IsStalled: true}
}
