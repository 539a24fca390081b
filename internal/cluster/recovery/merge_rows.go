package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const mergePageBytes = 1 << 20

var methodReadRows = rpc.Method{ID: 70, Name: "read rows of a replica", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}

func getValueSpan(bounds *wire.RangeDescriptor) engine.Span {
	start, end := engine.GetGroupSpan(engine.TableLatest, bounds.FirstGroup, bounds.LastGroup)
	return engine.Span{Start: start, End: end}
}

// listLostSpans returns the parts of span in which the rows of replica may be wrong.
func listLostSpans(replica *wire.ReplicaPosition, span engine.Span) (lostSpans []engine.Span) {
	if replica.LacksRows && len(replica.LostRows.GetSpans()) == 0 {
		return []engine.Span{span}
	}
	for _, lost := range replica.LostRows.GetSpans() {
		if part, overlaps := span.Intersect(engine.Span{Start: lost.Start, End: lost.End}); overlaps {
			lostSpans = append(lostSpans, part)
		}
	}
	return lostSpans
}

func (s *service) handleReadRows(_ context.Context, request *wire.ReadRowsRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	page, descriptor := &wire.RaftSnapshotPage{}, request.Replica.GetRange()
	return page, nil, s.Host.AccessRows(descriptor, func(_ []byte, lostRows *wire.LostRows) error {
		if !proto.Equal(lostRows, request.Replica.LostRows) {
			return fmt.Errorf("the lost rows of range %016x have changed since the plan", descriptor.RangeId)
		}
		span, overlaps := getValueSpan(descriptor).Intersect(engine.Span{Start: request.StartKey, End: request.EndKey})
		if !overlaps {
			return nil
		}
		var byteCount int
		return raftlog.ScanRows(s.Engine, span.Start, span.End, func(key, value []byte) (bool, error) {
			if byteCount >= mergePageBytes {
				page.NextKey = bytes.Clone(key)
				return false, nil
			}
			page.Keys, page.Values = append(page.Keys, bytes.Clone(key)), append(page.Values, bytes.Clone(value))
			byteCount += len(key) + len(value)
			return true, nil
		})
	})
}

// rowCursor iterates over the values that replica has in span.
type rowCursor struct {
	replica   *wire.ReplicaPosition
	span      engine.Span
	lostSpans []engine.Span
	// page holds the rows that are fetched and not yet merged.
	page *wire.RaftSnapshotPage
}

// fetchPage leaves cursor without a row only at the end of its span.
func (s *service) fetchPage(ctx context.Context, cursor *rowCursor) error {
	if len(cursor.page.Keys) > 0 || len(cursor.page.NextKey) == 0 {
		return nil
	}
	node, isKnown := s.Gossip.FindNode(cursor.replica.NodeId)
	if !isKnown {
		return fmt.Errorf("node %016x is unknown", cursor.replica.NodeId)
	}
	request := &wire.ReadRowsRequest{Replica: cursor.replica, StartKey: cursor.page.NextKey, EndKey: cursor.span.End}
	cursor.page = &wire.RaftSnapshotPage{}
	if _, err := s.Client.Call(ctx, node.Record.Address, methodReadRows, request, cursor.page, nil); err != nil {
		return fmt.Errorf("read the rows at %s: %w", node.Record.Address, err)
	}
	if len(cursor.page.Keys) != len(cursor.page.Values) {
		return fmt.Errorf("a page from %s has %d keys and %d values", node.Record.Address, len(cursor.page.Keys), len(cursor.page.Values))
	}
	return nil
}

// takeValue advances past key, which no remaining key precedes. It returns nil if the replica lacks it.
func (c *rowCursor) takeValue(key []byte) (*wire.Value, error) {
	if len(c.page.Keys) == 0 || !bytes.Equal(c.page.Keys[0], key) {
		return nil, nil
	}
	value, encoded := &wire.Value{}, c.page.Values[0]
	c.page.Keys, c.page.Values = c.page.Keys[1:], c.page.Values[1:]
	return value, value.UnmarshalVT(encoded)
}

// isKeyIntact reports whether the value of key, or its absence, was correct at the replica's RowTimestamp.
func (c *rowCursor) isKeyIntact(key []byte) bool {
	return c.span.ContainsKey(key) && !slices.ContainsFunc(c.lostSpans, func(lost engine.Span) bool { return lost.ContainsKey(key) })
}

// mergeLostRows gives each key within bounds that source may have lost the latest state that any replica knows.
//
// Only values are merged. An older lock or delegation would be applied a second time, over later writes.
func (s *service) mergeLostRows(ctx context.Context, source *wire.ReplicaPosition, others []*wire.ReplicaPosition, bounds *wire.RangeDescriptor) error {
	if len(others) == 0 {
		return nil
	}
	replicas := append([]*wire.ReplicaPosition{source}, others...)
	slices.SortStableFunc(replicas, func(a, b *wire.ReplicaPosition) int { return cmp.Compare(b.RowTimestamp, a.RowTimestamp) })
	for _, lost := range listLostSpans(source, getValueSpan(bounds)) {
		var cursors []*rowCursor
		for _, replica := range replicas {
			if replica.Range == nil {
				return fmt.Errorf("the merged replica on node %016x has no descriptor", replica.NodeId)
			}
			if span, overlaps := lost.Intersect(getValueSpan(replica.Range)); overlaps {
				cursors = append(cursors, &rowCursor{replica, span, listLostSpans(replica, span), &wire.RaftSnapshotPage{NextKey: span.Start}})
			}
		}
		if err := s.mergeCursors(ctx, source, cursors); err != nil {
			return err
		}
	}
	return nil
}

func (s *service) mergeCursors(ctx context.Context, source *wire.ReplicaPosition, cursors []*rowCursor) error {
	counts := &countChecker{reader: mvcc.NewReader(s.Engine, 0)}
	for {
		var nextKeys [][]byte
		for _, cursor := range cursors {
			if err := s.fetchPage(ctx, cursor); err != nil {
				return err
			}
			if len(cursor.page.Keys) > 0 {
				nextKeys = append(nextKeys, cursor.page.Keys[0])
			}
		}
		if len(nextKeys) == 0 {
			return nil
		}
		if err := s.mergeKey(ctx, source, cursors, counts, slices.MinFunc(nextKeys, bytes.Compare)); err != nil {
			return err
		}
	}
}

// mergeKey requires cursors in descending order of RowTimestamp. The first replica
// in which engineKey is intact decides, unless a preceding one has a later version.
func (s *service) mergeKey(ctx context.Context, source *wire.ReplicaPosition, cursors []*rowCursor, counts *countChecker, engineKey []byte) error {
	var stored, merged *wire.Value
	var rowTimestamp int64
	isDecided := false
	for _, cursor := range cursors {
		value, err := cursor.takeValue(engineKey)
		if err != nil {
			return fmt.Errorf("decode the value at key %x: %w", engineKey, err)
		}
		if cursor.replica == source {
			stored = value
		}
		if isDecided {
			continue
		}
		isDecided = cursor.isKeyIntact(engineKey)
		isDeleted := value == nil && isDecided && merged.GetTimestamp() <= cursor.replica.RowTimestamp
		// A mark makes no version. A surplus one costs only a visit of maintenance.
		if isDeleted || value.GetTimestamp() > merged.GetTimestamp() || value.GetTimestamp() == merged.GetTimestamp() && value.GetIsMarked() {
			merged, rowTimestamp = value, cursor.replica.RowTimestamp
		}
	}
	if proto.Equal(merged, stored) {
		return nil
	}
	return s.rewriteRows(ctx, source, func(batch *engine.Batch) error {
		group, key := engine.DecodeKey(engineKey)
		isOutdated := (stored == nil || merged == nil) && rowTimestamp < counts.findIntactTimestamp(group, key)
		if err := counts.reader.Err(); err != nil || isOutdated {
			return err
		}
		// The recovery indexes each marked value again.
		err := batch.Delete(engine.EncodeKey(engine.TableMark, group, key))
		if merged == nil {
			return errors.Join(err, batch.Delete(engineKey))
		}
		return errors.Join(err, raftlog.WriteMessage(batch, engineKey, merged))
	})
}
