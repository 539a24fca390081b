package payload

import (
	"errors"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

func encodePendingKey(candidateValue []byte) []byte {
	return append(encodeNumericKey(kindPending), candidateValue...)
}

// resolvePendingWrites records the complete writes of the previous process, which may have been acknowledged, and forgets the others.
func (s *Store) resolvePendingWrites() (err error) {
	scanErr := scanRecords(s.engine, engine.GetPrefixSpan(encodeNumericKey(kindPending)), func(key, value []byte) bool {
		location := &wire.PayloadLocation{}
		var isComplete bool
		if err = decodeLocation(value, location); err == nil {
			isComplete, err = s.syncIfComplete(location)
		}
		if err != nil {
			return false
		}
		batch := s.engine.NewBatch()
		buildErr := batch.Delete(key)
		if isComplete {
			buildErr = errors.Join(buildErr, s.putLocation(batch, location), s.putCandidate(batch, key[kindPrefixLength:]))
		}
		s.commitBatch(batch, buildErr)
		return true
	})
	if err = errors.Join(err, scanErr); err != nil {
		return err
	}
	return s.retainProvisionalPayloads()
}

// syncIfComplete syncs because the bytes of a killed process may be only in the disk's cache.
func (s *Store) syncIfComplete(location *wire.PayloadLocation) (isComplete bool, err error) {
	data := buffer.Allocate(int(getExtent(location).length))
	defer data.Release()
	err = s.files.useFile(location.SegmentId, func(file *segmentFile) error {
		_, readErr := file.ReadAt(data.Bytes(), location.Offset)
		if isComplete = readErr == nil && location.Reference.VerifyBlocks(0, data.Bytes()[:location.Reference.Length]) == nil; isComplete {
			file.syncWrites()
		}
		return nil
	})
	return isComplete, err
}
