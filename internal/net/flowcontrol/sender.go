package flowcontrol

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/net/credit"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// firstPollDuration limits the first request for a credit, during which the node's failure is detected at once.
	firstPollDuration = time.Second
	// maxPollDuration limits the further ones. They are long polls, so that waiting senders cost a saturated node few pings.
	maxPollDuration = 5 * time.Second
)

// Sender obtains credits for one client. Nodes give each Sender an equal share. It is safe for concurrent use.
type Sender struct {
	pressures    *PressureCache
	client       *rpc.Client
	id           uint64
	lastSequence atomic.Uint64

	// mutex guards accounts and their fields.
	mutex    sync.Mutex
	accounts map[string]*account
}

// account is the state of a Sender at one node address.
type account struct {
	// usedBytes are in flight under allowanceBytes, which lasts until expiry.
	allowanceBytes, usedBytes int64
	expiry                    time.Time
	// openSequences has the credits that the sender awaits or uses.
	openSequences []uint64
	// flightBytes counts all transfers in progress. peakBytes is its maximum since peakTime.
	flightBytes, peakBytes int64
	peakTime               time.Time
	wait                   waitEstimate
}

// NewSender returns a sender without allowances. It records the pressure that nodes report in pressures.
func NewSender(client *rpc.Client, pressures *PressureCache) *Sender {
	return &Sender{pressures: pressures, client: client, id: randomid.Generate(), accounts: map[string]*account{}}
}

// Request describes the bytes of one transfer.
type Request struct {
	Address   string
	ByteCount int
	// Class is the class of the method that will carry the bytes.
	Class rpc.Class
	// Sequence, if not 0, comes from NewSequence. The transfers of one payload to all its nodes share it.
	Sequence uint64
	// PartID, if not empty, is the ID of the copy or fragment.
	PartID       []byte
	IsBackground bool
	// OnProgress, if not nil, is called whenever the node reports that its queue has advanced.
	OnProgress func()
	// MaxProgressInterval, if not 0, shortens the interval of those reports.
	MaxProgressInterval time.Duration
}

// Transfer is the permission to send the bytes of one request. Finish must follow.
type Transfer struct {
	// Claim belongs in the request that carries the bytes.
	Claim *wire.CreditClaim

	sender        *Sender
	address       string
	byteCount     int64
	usesAllowance bool
	startTime     time.Time
}

// NewSequence returns a value for Request.Sequence that follows all earlier ones.
func (s *Sender) NewSequence() uint64 {
	return s.lastSequence.Add(1)
}

// TryAcquire returns nil unless the sender's allowance at address covers byteCount further bytes. It does not block.
func (s *Sender) TryAcquire(address string, byteCount int) *Transfer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held := s.accounts[address]
	if held == nil || held.usedBytes+int64(byteCount) > held.allowanceBytes || !time.Now().Before(held.expiry) {
		return nil
	}
	held.usedBytes += int64(byteCount)
	transfer := s.beginTransferLocked(address, int64(byteCount), &wire.CreditID{SenderId: s.id})
	transfer.usesAllowance = true
	return transfer
}

// Acquire waits until the bytes of request may be sent. It has no timeout, and its errors are the errors of rpc.Client.Call.
func (s *Sender) Acquire(ctx context.Context, request Request) (*Transfer, error) {
	if !request.IsBackground {
		if transfer := s.TryAcquire(request.Address, request.ByteCount); transfer != nil {
			return transfer, nil
		}
	}
	id := &wire.CreditID{SenderId: s.id, Sequence: request.Sequence}
	if id.Sequence == 0 {
		id.Sequence = s.NewSequence()
	}
	s.mutex.Lock()
	held := s.getAccountLocked(request.Address)
	isOnlyTransfer := len(held.openSequences) == 0 && held.flightBytes == 0
	held.openSequences = append(held.openSequences, id.Sequence)
	s.mutex.Unlock()

	err := s.waitForGrant(ctx, request, id, isOnlyTransfer)
	s.mutex.Lock()
	transfer := s.beginTransferLocked(request.Address, int64(request.ByteCount), id)
	s.mutex.Unlock()
	if err != nil {
		transfer.Finish(nil)
		return nil, err
	}
	if request.IsBackground {
		transfer.Claim.DemandBytes = 0
	}
	return transfer, nil
}

func (s *Sender) getAccountLocked(address string) *account {
	if s.accounts[address] == nil {
		s.accounts[address] = &account{}
	}
	return s.accounts[address]
}

func (s *Sender) listOpenSequences(address string) []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.accounts[address].openSequences)
}

func (s *Sender) waitForGrant(ctx context.Context, request Request, id *wire.CreditID, isOnlyTransfer bool) error {
	method := MethodRequestCredit
	var waitDuration time.Duration
	for method.IsLongPoll = s.pressures.GetPressure(request.Address).GetQueueDelay() >= firstPollDuration; ; method.IsLongPoll = true {
		maxWait := firstPollDuration
		if method.IsLongPoll {
			maxWait = maxPollDuration
		}
		if request.MaxProgressInterval > 0 {
			maxWait = min(maxWait, request.MaxProgressInterval)
		}
		poll := &wire.CreditRequest{
			Id: id, ByteCount: uint32(request.ByteCount), IsBackground: request.IsBackground, MaxWaitNanoseconds: int64(maxWait),
			PartId: request.PartID, OpenSequences: s.listOpenSequences(request.Address),
		}
		// The only transfer to a node asks on the connection of its bytes, which spares a new client a handshake.
		// Any other request could wait there behind bytes, unknown to the node's queue and backfill.
		if method.Class, method.IsUploadControl = MethodRequestCredit.Class, true; isOnlyTransfer {
			method.Class, isOnlyTransfer = request.Class, false
		}
		response := &wire.CreditResponse{}
		if _, err := s.client.Call(ctx, request.Address, method, poll, response, nil); err != nil {
			return err
		}
		s.pressures.RecordPressure(request.Address, response.Pressure)
		waitDuration += time.Duration(response.WaitNanoseconds)
		s.recordWait(request.Address, waitDuration)
		if response.HasAdvanced && request.OnProgress != nil {
			request.OnProgress()
		}
		if response.IsGranted {
			return nil
		}
	}
}

// beginTransferLocked asks for an allowance of twice the recent peak of the bytes in flight.
func (s *Sender) beginTransferLocked(address string, byteCount int64, id *wire.CreditID) *Transfer {
	held, now := s.getAccountLocked(address), time.Now()
	if held.flightBytes += byteCount; held.flightBytes >= held.peakBytes || now.Sub(held.peakTime) > credit.AllowanceLifetime {
		held.peakBytes, held.peakTime = held.flightBytes, now
	}
	return &Transfer{Claim: &wire.CreditClaim{Id: id, DemandBytes: 2 * held.peakBytes}, sender: s, address: address, byteCount: byteCount, startTime: now}
}

// Finish ends the transfer. receipt is the receipt of the response, or nil if there is none.
func (t *Transfer) Finish(receipt *wire.CreditReceipt) {
	s := t.sender
	if receipt != nil {
		s.pressures.RecordPressure(t.address, receipt.Pressure)
	} else if !t.usesAllowance {
		s.client.Send(t.address, methodReturnCredit, t.Claim.Id) // If this is lost, the credit expires.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held := s.accounts[t.address]
	if held.flightBytes -= t.byteCount; t.usesAllowance {
		held.usedBytes -= t.byteCount
	} else {
		held.openSequences = slices.DeleteFunc(held.openSequences, func(sequence uint64) bool { return sequence == t.Claim.Id.Sequence })
	}
	if receipt != nil && t.Claim.DemandBytes > 0 {
		held.allowanceBytes, held.expiry = receipt.AllowanceBytes, t.startTime.Add(credit.AllowanceLifetime)
	}
}
