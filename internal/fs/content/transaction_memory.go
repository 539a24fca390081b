package content

// An open transaction keeps its memory for as long as its caller likes, so that memory is counted for each user. Buffers
// only save requests: without one, a write is staged at once. The rest is necessary, and beyond its limit the call fails.

import (
	"fmt"
	"sync"
	"syscall"
)

const (
	// maxUserBufferBytes and maxStoreBufferBytes limit the buffers above minBufferBytes.
	maxUserBufferBytes  = 128 << 20
	maxStoreBufferBytes = 256 << 20
	// minBufferBytes is the buffer that every transaction may have.
	minBufferBytes = 4 << 10
	// MaxUserTransactionCount and MaxUserIntervalCount limit the open transactions of one user.
	MaxUserTransactionCount = 8192
	MaxUserIntervalCount    = 32 * maxTransactionIntervalCount
)

// transactionMemory is what some open transactions hold.
type transactionMemory struct {
	transactionCount, intervalCount, bufferBytes int
}

// memoryAccounts holds the transactionMemory of each user. It is safe for concurrent use.
type memoryAccounts struct {
	mutex       sync.Mutex
	byUser      map[uint32]transactionMemory
	bufferBytes int
}

// changeMemory replaces the part held of the memory of userID by requested, unless that exceeds a limit.
func (a *memoryAccounts) changeMemory(userID uint32, held *transactionMemory, requested transactionMemory) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	total, addedBytes := a.byUser[userID], requested.bufferBytes-held.bufferBytes
	total.transactionCount += requested.transactionCount - held.transactionCount
	total.intervalCount += requested.intervalCount - held.intervalCount
	total.bufferBytes += addedBytes
	switch {
	case total.transactionCount > MaxUserTransactionCount:
		return fmt.Errorf("user %d has %d open transactions: %w", userID, MaxUserTransactionCount, syscall.ENOMEM)
	case total.intervalCount > MaxUserIntervalCount:
		return fmt.Errorf("the open transactions of user %d have %d discontiguous intervals: %w", userID, MaxUserIntervalCount, syscall.ENOMEM)
	case total.bufferBytes > maxUserBufferBytes || a.bufferBytes+addedBytes > maxStoreBufferBytes:
		return syscall.ENOMEM
	case total == transactionMemory{}:
		delete(a.byUser, userID)
	default:
		a.byUser[userID] = total
	}
	*held, a.bufferBytes = requested, a.bufferBytes+addedBytes
	return nil
}

// ChargeUser counts the transaction for userID, or fails it with ENOMEM. It must precede every write.
// Without it, the transaction has no limit of memory.
func (t *Transaction) ChargeUser(userID uint32) error {
	return t.runStep(func() error {
		t.userID = userID
		return t.store.transactionMemory.changeMemory(userID, &t.memory, transactionMemory{transactionCount: 1})
	})
}

func (t *Transaction) changeMemory(requested transactionMemory) error {
	if t.memory.transactionCount == 0 || requested == t.memory {
		return nil
	}
	return t.store.transactionMemory.changeMemory(t.userID, &t.memory, requested)
}

// chargeIntervals counts the highest number so far, because the staging also remembers the intervals that were dropped.
func (t *Transaction) chargeIntervals() error {
	requested := t.memory
	requested.intervalCount = max(requested.intervalCount, t.intervalCount)
	return t.changeMemory(requested)
}

// growPending reports whether t.pending has the capacity for length more bytes. maxCapacity must allow them.
func (t *Transaction) growPending(length, maxCapacity int) bool {
	if len(t.pending)+length <= cap(t.pending) {
		return true
	}
	capacity, requested := max(len(t.pending)+length, min(2*cap(t.pending), maxCapacity), minBufferBytes), t.memory
	if requested.bufferBytes = capacity - minBufferBytes; t.changeMemory(requested) != nil {
		return false
	}
	t.pending = append(make([]byte, 0, capacity), t.pending...)
	return true
}
