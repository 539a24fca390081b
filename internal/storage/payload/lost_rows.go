package payload

import (
	"errors"
	"math"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// RestoreReferenceRows rewrites the rows of engine.TableReference within lost from the holders
// in the index. No other writer of these rows may run.
func (s *Store) RestoreReferenceRows(lost engine.Span) (err error) {
	start, end := engine.GetGroupSpan(engine.TableReference, 0, math.MaxUint64)
	lost, overlaps := lost.Intersect(engine.Span{Start: start, End: end})
	if !overlaps {
		return nil
	}
	scanErr := scanRecords(s.engine, engine.GetPrefixSpan(encodeNumericKey(kindHolder)), func(key, _ []byte) bool {
		id := wire.PayloadID(key[kindPrefixLength:])
		if holder := key[kindPrefixLength+len(id):]; lost.ContainsKey(holder) {
			err = s.restoreReferenceRow(id, holder)
		}
		return err == nil
	})
	return errors.Join(err, scanErr)
}

func (s *Store) restoreReferenceRow(id wire.PayloadID, holder []byte) error {
	location, err := readLocation(s.engine, id)
	if location == nil {
		return err
	}
	return s.engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
		return batch.SetEncoded(holder, location.Reference.SizeVT(), location.Reference.MarshalToSizedBufferVT)
	})
}
