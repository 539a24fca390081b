package recordlog

import (
	"cmp"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// defaultMaxCacheBytes holds two copies of each record while there are as many busy clients as nodes.
const defaultMaxCacheBytes = wire.LogQuorum * wire.MaxClientRecordBytes

// copyToBuffer gives short data only its own length, because a pooled buffer has at least buffer.Alignment bytes.
func copyToBuffer(data []byte) *buffer.Buffer {
	var copied *buffer.Buffer
	if len(data) < buffer.Alignment {
		copied = buffer.Wrap(make([]byte, len(data)), func([]byte) {})
	} else {
		copied = buffer.AllocateOnHeap(len(data))
	}
	copy(copied.Bytes(), data)
	return copied
}

// cacheRecord keeps data for the record at index. It requires that s.cachedBytes omits log.
//
// A checkpoint needs all of its records. A log that does not fit therefore leaves the cache
// until its next truncation, and the other logs stay complete.
func (s *Store) cacheRecord(log *localLog, index int, data []byte) {
	if log.bypassesCache {
		return
	}
	cached := copyToBuffer(data)
	log.records[index].cachedData = cached
	log.cachedBytes += int64(cap(cached.Bytes()))
	if s.cachedBytes+log.cachedBytes > cmp.Or(s.config.MaxCacheBytes, defaultMaxCacheBytes) {
		log.evictRecords(len(log.records))
		log.bypassesCache = true
	}
}

// evictRecords frees the cached data of the first recordCount records.
func (l *localLog) evictRecords(recordCount int) {
	for index := range recordCount {
		record := &l.records[index]
		l.cachedBytes -= int64(cap(record.cachedData.Bytes()))
		record.cachedData.Release()
		record.cachedData = nil
	}
}

// ReadCachedRecords returns the offsets and the data of the records from firstSequence to lastSequence,
// or nil unless all of them are cached. The data is valid until release, which the caller must call.
func (s *Store) ReadCachedRecords(key wire.LogKey, firstSequence, lastSequence uint64) (records []*wire.LogRecord, release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var retained []*buffer.Buffer
	for _, stored := range s.logs[key].findCachedRecords(firstSequence, lastSequence) {
		retained = append(retained, stored.cachedData.Retain())
		records = append(records, &wire.LogRecord{Offset: stored.header.Offset, Data: stored.cachedData.Bytes()})
	}
	return records, func() {
		for _, data := range retained {
			data.Release()
		}
	}
}

// findCachedRecords accepts a nil log.
func (l *localLog) findCachedRecords(firstSequence, lastSequence uint64) []storedRecord {
	if l == nil || firstSequence > lastSequence {
		return nil
	}
	firstIndex, _ := l.findRecord(firstSequence)
	lastIndex, hasLast := l.findRecord(lastSequence)
	if !hasLast || uint64(lastIndex-firstIndex) != lastSequence-firstSequence {
		return nil
	}
	records := l.records[firstIndex : lastIndex+1]
	for _, record := range records {
		if record.cachedData == nil {
			return nil
		}
	}
	return records
}
