package kvserver

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

const (
	// maxReaderKeyCount limits the keys of one read-only credential in one range. They stay below the size of a split.
	maxReaderKeyCount = 1 << 19
	// The keys are counted again after writes of 1/readerRecountDivisor of the limit, and after a refusal once per readerRecountInterval.
	readerRecountDivisor  = 8
	readerRecountInterval = 5 * time.Second
)

// readerQuota bounds the keys of one read-only credential from above. Maintenance deletes them
// too, so only a scan can lower the bound. A new leader assumes none until its first scan.
type readerQuota struct {
	mutex sync.Mutex
	// scannedCount is the result of the scan that ended at scanTime. writtenCount counts the admitted writes since it began.
	scannedCount, writtenCount int
	scanTime                   time.Time
	isScanning                 bool
}

// isReaderKey reports whether readerID can have written key, which then has one byte, an ID of the reader, and possibly an inode.
func isReaderKey(readerID uint64, key []byte) bool {
	const idLength = 8
	return (len(key) == 1+idLength || len(key) == 1+2*idLength) && kvclient.IsOwnedID(readerID, binary.BigEndian.Uint64(key[1:]))
}

// admitReaderKeys returns payload.ErrNoSpace if request would create a key beyond the quota of its read-only credential.
func (r *rangeServer) admitReaderKeys(request *wire.RangeRequest) error {
	readerID := request.ReaderId
	if readerID == 0 {
		return nil
	}
	writes := slices.DeleteFunc(slices.Clone(request.GetTransaction().GetOperations()), func(operation *wire.Operation) bool {
		return !operation.IsMutation() || operation.GetDelete() != nil || !isReaderKey(readerID, operation.Key)
	})
	if len(writes) == 0 {
		return nil
	}
	if !r.replica.IsLeader() {
		return replication.ErrNotLeader
	}
	if r.chargeReaderQuota(readerID, len(writes)) {
		return nil
	}
	reader := mvcc.NewReader(r.store.engine, 0)
	if slices.ContainsFunc(writes, func(write *wire.Operation) bool { return reader.Get(write.Group, write.Key) == nil }) && reader.Err() == nil {
		return fmt.Errorf("a read-only credential may have %d keys of sessions and open files in one range: %w", r.store.maxReaderKeyCount.Load(), payload.ErrNoSpace)
	}
	return reader.Err()
}

// chargeReaderQuota reports whether writeCount new keys fit.
func (r *rangeServer) chargeReaderQuota(readerID uint64, writeCount int) bool {
	value, _ := r.readerQuotas.LoadOrStore(readerID, &readerQuota{})
	quota, maxCount := value.(*readerQuota), int(r.store.maxReaderKeyCount.Load())
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	fits := quota.scannedCount+quota.writtenCount+writeCount <= maxCount
	if fits {
		quota.writtenCount += writeCount
	}
	if !quota.isScanning && (quota.writtenCount >= maxCount/readerRecountDivisor || !fits && time.Since(quota.scanTime) >= readerRecountInterval) {
		quota.isScanning = true
		earlierCount := quota.writtenCount
		if fits {
			earlierCount -= writeCount
		}
		r.store.startTask(func(context.Context) { r.recountReaderKeys(readerID, quota, earlierCount) })
	}
	return fits
}

// recountReaderKeys replaces writtenCount of the writes by a scan. Writes that are still in flight count from the next one.
func (r *rangeServer) recountReaderKeys(readerID uint64, quota *readerQuota, writtenCount int) {
	descriptor, reader, keyCount := r.replica.GetDescriptor(), mvcc.NewReader(r.store.engine, 0), 0
	for key := range reader.ScanKeys(mvcc.Span{FirstGroup: descriptor.FirstGroup, LastGroup: descriptor.LastGroup}) {
		if isReaderKey(readerID, key) {
			keyCount++
		}
	}
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	if quota.isScanning, quota.scanTime = false, time.Now(); reader.Err() == nil {
		quota.scannedCount, quota.writtenCount = keyCount, quota.writtenCount-writtenCount
	}
}
