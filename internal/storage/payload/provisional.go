package payload

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const provisionalValueLength = idLength + 16

// ProvisionalHolder keeps a payload across a crash that loses its first key. Open turns it into a Retention.
//
// It has no record of its own. It is a part of the pending record and then of the candidate
// record, which the collector deletes only after it has seen a key, or with the payload.
type ProvisionalHolder struct {
	// Generation is the generation of the range that is to get the key in Group.
	Group, Generation uint64
	// OnRecorded runs before the bytes are written, and not at all if the payload is already present.
	OnRecorded func()
}

// StageProvisionally is Stage with holder. If it succeeds after a call of holder.OnRecorded,
// any sync of the engine that began after that call makes the payload outlast a crash.
func (s *Store) StageProvisionally(ctx context.Context, reference *wire.PayloadReference, data *buffer.Buffer, holder *ProvisionalHolder) error {
	return s.stagePayload(ctx, reference, data, admitNew, holder)
}

// encodeCandidateValue accepts a nil holder.
func encodeCandidateValue(id wire.PayloadID, holder *ProvisionalHolder) []byte {
	if holder == nil {
		return id[:]
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(id[:], holder.Group), holder.Generation)
}

func decodeCandidate(key, value []byte) (candidate, error) {
	decoded := candidate{sequenceNumber: decodeLastNumber(key)}
	copy(decoded.id[:], value)
	if len(value) != provisionalValueLength {
		return decoded, checkRecordLength(key, value, idLength)
	}
	decoded.provisional = &Retention{Group: binary.BigEndian.Uint64(value[idLength:]), Generation: decodeLastNumber(value), ID: decoded.id}
	return decoded, nil
}

// retainProvisionalPayloads replaces each provisional holder whose payload has no key by a retention.
func (s *Store) retainProvisionalPayloads() error {
	return s.scanCandidates(1, s.lastSequenceNumber.Load(), func(candidates []candidate) error {
		for _, next := range candidates {
			if next.provisional == nil {
				continue
			}
			if hasKey, err := s.HasKey(next.id); err != nil {
				return err
			} else if !hasKey {
				batch := s.engine.NewBatch()
				s.commitBatch(batch, errors.Join(putRetention(batch, *next.provisional), batch.Set(encodeNumericKey(kindCandidate, next.sequenceNumber), next.id[:])))
			}
		}
		return nil
	})
}
