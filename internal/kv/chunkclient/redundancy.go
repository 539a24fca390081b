package chunkclient

import (
	"context"
	"math"
	"sync"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// PayloadRedundancy counts the copies and fragments that nodes report.
type PayloadRedundancy struct {
	Count int64 `json:"count"`
	// IncompleteCount is the number of payloads that lack a copy or a fragment.
	IncompleteCount int64 `json:"incomplete_count"`
	// MinSpareCount is the number of further failures that the least protected payload
	// survives. It is negative if the nodes that answer cannot restore that payload.
	MinSpareCount int `json:"min_spare_count"`
}

// redundancyScan is the state of one MeasureRedundancy.
type redundancyScan struct {
	client *Client
	mutex  sync.Mutex
	result PayloadRedundancy
}

// MeasureRedundancy asks the voters of every data range which payloads they store. It omits
// marked keys, whose bytes may be in flight. A node that does not answer counts as empty.
func (c *Client) MeasureRedundancy(ctx context.Context, concurrency int) (PayloadRedundancy, error) {
	s := &redundancyScan{client: c}
	if err := c.kv.VisitRanges(ctx, wire.FirstCodedGroup, wire.FirstMetadataGroup-1, concurrency, s.scanGroups); err != nil {
		return PayloadRedundancy{}, err
	}
	err := c.kv.VisitRanges(ctx, wire.FirstDataGroup, math.MaxUint64, concurrency, s.scanGroups)
	return s.result, err
}

func (s *redundancyScan) scanGroups(ctx context.Context, firstGroup, lastGroup uint64) error {
	var rows []*wire.Row
	err := kvclient.VisitGroups(ctx, s.client.kv.Read, firstGroup, lastGroup, payloadclient.MaxInventoryCount, func(row *wire.Row) (err error) {
		if row.Value.Payload != nil && !row.Value.IsMarked {
			rows = append(rows, row)
		}
		if len(rows) == payloadclient.MaxInventoryCount {
			rows, err = nil, s.scanRows(ctx, rows)
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.scanRows(ctx, rows)
}

// scanRows reads each key and its route again after the inventory query, so that
// a payload that was deleted or moved meanwhile does not count as incomplete.
func (s *redundancyScan) scanRows(ctx context.Context, rows []*wire.Row) error {
	c := s.client
	ctx, cancel := context.WithTimeout(ctx, c.kv.GetTimeout())
	defer cancel()
	for len(rows) > 0 {
		route, err := c.router.FindRoute(ctx, rows[0].Group)
		if err != nil {
			return err
		}
		var reads []*wire.Read
		for _, row := range rows {
			if route.Range.ContainsGroup(row.Group) {
				reads = append(reads, kvclient.ReadKey(row.Group, row.Key))
			}
		}
		storedCounts, voterCount := s.countParts(ctx, route.Range, rows[:len(reads)])
		results, err := c.kv.Read(ctx, reads...)
		if err != nil {
			return err
		}
		_ = c.router.RefreshRoute(ctx, rows[0].Group) // After a failure, the known route is the best one.
		if c.router.Routes.Find(rows[0].Group).GetRange().GetGeneration() != route.Range.Generation {
			continue
		}
		for index, result := range results {
			if result.Value.GetTimestamp() == rows[index].Value.Timestamp {
				s.recordPayload(result.Value.Payload, storedCounts[index], voterCount)
			}
		}
		rows = rows[len(reads):]
	}
	return nil
}

// countParts returns the number of voters that store their part of each row's payload.
func (s *redundancyScan) countParts(ctx context.Context, descriptor *wire.RangeDescriptor, rows []*wire.Row) (storedCounts []int, voterCount int) {
	storedCounts = make([]int, len(rows))
	for _, member := range descriptor.Replicas {
		if member.Role == wire.ReplicaDescriptor_LEARNER || member.Role == wire.ReplicaDescriptor_OUTGOING_VOTER {
			continue
		}
		voterCount++
		address, isKnown := s.client.router.GetAddress(member.NodeId)
		if !isKnown {
			continue
		}
		request := &wire.PayloadInventoryRequest{NodeId: member.NodeId}
		for _, row := range rows {
			request.Parts = append(request.Parts, row.Value.Payload.GetStoredPart(member.Slot))
		}
		response, _ := payloadclient.QueryInventory(ctx, s.client.router.RPC, address, request) // A node that does not answer counts as empty.
		for index, isStored := range response.GetIsStored() {
			if isStored {
				storedCounts[index]++
			}
		}
	}
	return storedCounts, voterCount
}

func (s *redundancyScan) recordPayload(reference *wire.PayloadReference, storedCount, voterCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if spareCount := storedCount - reference.GetRequiredCount(); s.result.Count == 0 || spareCount < s.result.MinSpareCount {
		s.result.MinSpareCount = spareCount
	}
	s.result.Count++
	if storedCount < max(voterCount, reference.Code.GetFragmentCount()) {
		s.result.IncompleteCount++
	}
}
