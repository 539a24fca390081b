package payload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// Stage verifies data against reference and makes it durable. It borrows data
// and is idempotent. A payload without a holder is freed after
// StagingTimeout, or by a restart. Its location is durable after the next sync of the engine.
func (s *Store) Stage(ctx context.Context, reference *wire.PayloadReference, data *buffer.Buffer) error {
	return s.stagePayload(ctx, reference, data, admitNew, nil)
}

func (s *Store) stagePayload(ctx context.Context, reference *wire.PayloadReference, data *buffer.Buffer, level admission, holder *ProvisionalHolder) error {
	err := s.storeOrRepairPayload(ctx, reference, data, level, holder)
	if errors.Is(err, ErrNoSpace) && s.config.OnRefusal != nil {
		s.config.OnRefusal()
	}
	return err
}

// Backfill stores or repairs a payload that has a holder. It borrows data, and may use a quarter of the reserve.
func (s *Store) Backfill(ctx context.Context, reference *wire.PayloadReference, data *buffer.Buffer) error {
	return s.storeOrRepairPayload(ctx, reference, data, admitBackfill, nil)
}

func (s *Store) storeOrRepairPayload(ctx context.Context, reference *wire.PayloadReference, data *buffer.Buffer, level admission, holder *ProvisionalHolder) error {
	pinned, location, err := s.pinEntry(reference)
	if err != nil {
		return err
	}
	defer s.unpinEntry(pinned)
	if err := verifyPayload(reference, data); err != nil {
		return err
	}
	if !location.GetIsCorrupt() || level == admitNew {
		return s.storePayload(ctx, pinned, reference, data, level, holder)
	}
	if err := s.repairPayload(location, data); err != nil {
		return err
	}
	s.corruptionMutex.Lock()
	defer s.corruptionMutex.Unlock()
	s.setCorrupt(pinned, false)
	s.repairCount.Add(1)
	return nil
}

// storePayload writes verified data unless the payload is present. Only a new
// payload gets a staging timeout: a backfilled one has a holder.
func (s *Store) storePayload(ctx context.Context, pinned *entry, reference *wire.PayloadReference, data *buffer.Buffer, level admission, holder *ProvisionalHolder) (err error) {
	s.mutex.Lock()
	for pinned.writeDone != nil {
		writeDone := pinned.writeDone
		s.mutex.Unlock()
		select {
		case <-writeDone:
		case <-ctx.Done():
			return ctx.Err()
		}
		s.mutex.Lock()
	}
	location := pinned.location
	pinned.writeDone = make(chan struct{})
	s.mutex.Unlock()

	if location == nil {
		location, err = s.writePayload(ctx, reference, data, level, holder)
	} else {
		err = checkIdentity(reference, location)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && level != admitBackfill {
		pinned.stagingDeadline = time.Now().Add(StagingTimeout)
	}
	pinned.setLocation(location)
	close(pinned.writeDone)
	pinned.writeDone = nil
	return err
}

// writePayload makes the bytes durable and then records them. If a crash
// leaves only the pending record, the next Open decides by the checksums.
func (s *Store) writePayload(ctx context.Context, reference *wire.PayloadReference, data *buffer.Buffer, level admission, holder *ProvisionalHolder) (*wire.PayloadLocation, error) {
	length := alignUp(int64(reference.Length), buffer.Alignment)
	var admittedBytes int64
	defer func() { s.writingBytes.Add(-admittedBytes) }()
	segmentID, allocated, err := s.allocator.allocateExtent(ctx, length, func() error {
		err := s.checkSpace(length, level)
		if err == nil {
			admittedBytes = length
			s.writingBytes.Add(length)
		}
		return err
	})
	if err != nil {
		return nil, classifyWriteError(err)
	}
	location := &wire.PayloadLocation{Reference: reference.CloneVT(), SegmentId: segmentID, Offset: allocated.offset}
	candidateValue := encodeCandidateValue(reference.GetID(), holder)
	pendingKey, batch := encodePendingKey(candidateValue), s.engine.NewBatch()
	s.commitBatch(batch, batch.SetEncoded(pendingKey, location.SizeVT(), location.MarshalToSizedBufferVT))
	if holder != nil {
		holder.OnRecorded()
	}
	batch = s.engine.NewBatch()
	if err := s.writeExtent(location, data); err != nil {
		s.commitBatch(batch, batch.Delete(pendingKey))
		s.allocator.freeExtent(segmentID, allocated)
		return nil, err
	}
	s.commitBatch(batch, errors.Join(batch.Delete(pendingKey), s.putLocation(batch, location), s.putCandidate(batch, candidateValue)))
	s.allocator.confirmExtent(segmentID, allocated)
	return location, nil
}

// commitBatch commits and closes batch, without a sync. The allocator has
// already acted on its content, so buildErr or a failed commit stops the node.
func (s *Store) commitBatch(batch *engine.Batch, buildErr error) {
	err := buildErr
	if err == nil {
		err = errors.Join(s.engine.Apply(batch, engine.NoSync), batch.Close())
	}
	if err != nil {
		s.engine.Fail(fmt.Errorf("update payload index: %w", err))
	}
}

// writeExtent pads data with the buffer's spare capacity, which no read returns.
func (s *Store) writeExtent(location *wire.PayloadLocation, data *buffer.Buffer) error {
	err := s.files.useFile(location.SegmentId, func(file *segmentFile) error {
		return file.writeDurably(data.Bytes()[:getExtent(location).length], location.Offset)
	})
	return classifyWriteError(err)
}

// repairPayload overwrites a pinned payload in place with verified data. Intact
// blocks receive the bytes that they hold, so readers and crashes see no change there.
func (s *Store) repairPayload(location *wire.PayloadLocation, data *buffer.Buffer) error {
	if err := s.files.createFile(location.SegmentId); err != nil {
		return classifyWriteError(err)
	}
	return s.writeExtent(location, data)
}

func classifyWriteError(err error) error {
	if engine.IsFullDiskError(err) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return err
}
