package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// stageSnapshot copies the rows of offer under recordStagedRow, a page at a time.
// A staged row of storage.TableReference is a holder of its payload.
//
// A failed transfer leaves its payloads staged, so the next one, from any leader, repeats only the rows.
func (s *snapshotReceiver) stageSnapshot(ctx context.Context, offer *wire.RaftSnapshotOffer) (err error) {
	var payloads []*wire.PayloadReference
	defer func() {
		if err != nil {
			for _, reference := range payloads {
				s.host.config.Payloads.Restage(reference)
			}
		}
	}()
	request := &wire.RaftSnapshotPageRequest{SnapshotId: offer.SnapshotId}
	for {
		page := &wire.RaftSnapshotPage{}
		if err := s.host.callNode(ctx, offer.Message.FromNodeId, methodFetchSnapshotPage, request, page); err != nil {
			return err
		}
		references, err := decodePage(page, offer.Message.Range)
		if err != nil {
			return err
		}
		payloads = append(payloads, listPayloads(references)...)
		if err := s.stagePage(ctx, offer.Message, page, references); err != nil || len(page.NextKey) == 0 {
			return err
		}
		request = &wire.RaftSnapshotPageRequest{SnapshotId: offer.SnapshotId, StartKey: page.NextKey}
	}
}

// decodePage returns the payload of each row, or nil for a row without one.
func decodePage(page *wire.RaftSnapshotPage, descriptor *wire.RangeDescriptor) (references []*wire.PayloadReference, err error) {
	if len(page.Keys) != len(page.Values) {
		return nil, fmt.Errorf("snapshot page has %d keys and %d values", len(page.Keys), len(page.Values))
	}
	references = make([]*wire.PayloadReference, len(page.Keys))
	for i, key := range page.Keys {
		if len(key) < engine.GroupPrefixLength || !slices.Contains(engine.GroupTables, engine.Table(key[0])) {
			return nil, fmt.Errorf("snapshot key %x is not in a group table", key)
		}
		if group, _ := engine.DecodeKey(key); !descriptor.ContainsGroup(group) {
			return nil, fmt.Errorf("snapshot key %x is outside range %x", key, descriptor.RangeId)
		}
		if references[i], err = decodeReference(key, page.Values[i]); err != nil {
			return nil, err
		}
	}
	return references, nil
}

func listPayloads(references []*wire.PayloadReference) []*wire.PayloadReference {
	return slices.DeleteFunc(slices.Clone(references), func(reference *wire.PayloadReference) bool { return reference == nil })
}

// stagePage takes the references that decodePage returned for page.
func (s *snapshotReceiver) stagePage(ctx context.Context, message *wire.RaftMessage, page *wire.RaftSnapshotPage, references []*wire.PayloadReference) error {
	if err := s.host.config.Payloads.CheckReplicationSpace(page.SizeVT()); err != nil && page.SizeVT() > maxReserveWriteBytes {
		return err
	}
	if err := s.limiter.WaitN(ctx, page.SizeVT()); err != nil {
		return err
	}
	payloads := listPayloads(references)
	if err := s.host.acquirePayloads(ctx, payloads, s.host.listAddresses(message.Range, message.FromNodeId), s.pullSnapshotPayload); err != nil {
		return err
	}
	defer s.host.unpinPayloads(payloads)
	if err := s.host.config.Engine.Admit(ctx, engine.Background, page.SizeVT()); err != nil {
		return err
	}
	prefix := encodeRecordKey(recordStagedRow, message.RangeId)
	return s.host.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
		for i, key := range page.Keys {
			if err := s.writeRow(batch, slices.Concat(prefix, key), page.Values[i], references[i]); err != nil {
				return err
			}
		}
		return nil
	})
}

// pullSnapshotPayload charges the rate limit only for a payload that is missing.
func (s *snapshotReceiver) pullSnapshotPayload(ctx context.Context, reference *wire.PayloadReference, peerAddresses []string) error {
	if s.host.config.Payloads.Pin(reference) {
		return nil
	}
	if err := s.limiter.WaitN(ctx, int(reference.Length)); err != nil {
		return err
	}
	if err := s.host.config.Exchange.Pull(ctx, reference, peerAddresses); err != nil {
		return err
	}
	// If another pull of the page fails, this pin ends before stageSnapshot restages the payload.
	s.host.config.Payloads.Restage(reference)
	return nil
}

// writeRow makes key a holder of reference, unless that is nil.
func (s *snapshotReceiver) writeRow(batch *engine.Batch, key, value []byte, reference *wire.PayloadReference) error {
	if err := batch.Set(key, value); err != nil || reference == nil {
		return err
	}
	return s.host.config.Payloads.AddReference(batch, reference, key)
}

// drainStagedRows deletes the staged rows of rangeID in bounded batches. If
// installs, each batch also writes its rows under their own keys, so an
// interrupted call can be repeated.
func (s *snapshotReceiver) drainStagedRows(rangeID uint64, installs bool) error {
	start := encodeRecordKey(recordStagedRow, rangeID)
	end := append(slices.Clone(start), 0xff) // Every table byte is lower.
	for start != nil {
		var byteCount int
		err := s.host.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
			pageStart := start
			start = nil
			err := raftlog.ScanRows(s.host.config.Engine, pageStart, end, func(stagedKey, value []byte) (bool, error) {
				if batch.Len() >= snapshotPageBytes {
					start = slices.Clone(stagedKey)
					return false, nil
				}
				return true, s.drainStagedRow(batch, stagedKey, value, installs)
			})
			if byteCount = batch.Len(); start == nil && installs {
				err = errors.Join(err, batch.Delete(encodeRecordKey(recordInstalling, rangeID)))
			}
			return err
		})
		if err != nil {
			return err
		}
		// This fails only when the host stops, and the rows must be drained even then.
		_ = s.host.config.Engine.Admit(s.host.ctx, engine.Burst, byteCount)
	}
	return nil
}

func (s *snapshotReceiver) drainStagedRow(batch *engine.Batch, stagedKey, value []byte, installs bool) error {
	key := stagedKey[recordKeyLength:]
	reference, err := decodeReference(key, value)
	if err == nil && installs {
		err = s.writeRow(batch, key, value, reference)
	}
	if err == nil && reference != nil {
		err = s.host.config.Payloads.RemoveReference(batch, reference, stagedKey)
	}
	return errors.Join(err, batch.Delete(stagedKey))
}
