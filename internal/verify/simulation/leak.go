package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// reclamationTimeout exceeds the longest delay of a message plus a few retention periods of outcomes.
const reclamationTimeout = 6 * time.Minute

// payloadSegmentKind is the second byte of the keys that count the bytes of a segment, which outlast its payloads.
const payloadSegmentKind = 's'

// checkLeaks deletes every file and ends every session. Each engine must then return to the rows of an empty filesystem.
func (s *simulation) checkLeaks() {
	if !s.scenario.ChecksLeaks {
		return
	}
	s.retryUntilSuccess("liveness", livenessTimeout, func() error { return s.clients[0].removeEntries(fs.RootInode) })
	for _, c := range s.clients {
		c.close()
	}
	s.retryUntilSuccess("reclamation", reclamationTimeout, func() error {
		for index := range s.cluster.CountNodes() {
			if err := findLeakedRow(s.cluster.GetNode(index).GetEngine()); err != nil {
				return fmt.Errorf("node%d: %w", index, err)
			}
		}
		return s.findLeakedUsage()
	})
}

// findLeakedUsage requires that each row of engine.TableUsage belongs to a replica, that the replicas of a range
// agree, and that the ranges count only the root directory. A split divides no counter, so the counters of two ranges can cancel.
func (s *simulation) findLeakedUsage() error {
	rangeUsages, total := map[uint64]wire.UsageTable{}, wire.UsageTable{}
	for index := range s.cluster.CountNodes() {
		usages, err := s.readReplicaUsages(index)
		if err != nil {
			return fmt.Errorf("node%d: %w", index, err)
		}
		for rangeID, usage := range usages {
			if other, isKnown := rangeUsages[rangeID]; !isKnown {
				rangeUsages[rangeID] = usage
				total.AddCounters(usage.ListCounters())
			} else if !maps.Equal(usage, other) {
				return fmt.Errorf("node%d has the usage %v in range %x, and another node %v", index, usage, rangeID, other)
			}
		}
	}
	if expected := (wire.UsageTable{{}: {InodeCount: 1}}); !maps.Equal(total, expected) {
		return fmt.Errorf("the ranges have the usage %v, expected %v", total, expected)
	}
	return nil
}

// readReplicaUsages returns the counters of the node with index, by range ID.
func (s *simulation) readReplicaUsages(index int) (map[uint64]wire.UsageTable, error) {
	nodeStore, usages := s.cluster.GetStore(index), map[uint64]wire.UsageTable{}
	var descriptors []*wire.RangeDescriptor
	if nodeStore != nil {
		for _, replica := range nodeStore.GetHost().ListReplicas() {
			_ = replica.View(func(descriptor *wire.RangeDescriptor) error { // The rows of an unreadable replica fail below.
				descriptors, usages[descriptor.RangeId] = append(descriptors, descriptor), wire.UsageTable{}
				usages[descriptor.RangeId].AddCounters(replica.GetStateMachine().(rangeMachine).GetState().Usage.GetChanges())
				return nil
			})
		}
	}
	reader := mvcc.NewReader(s.cluster.GetNode(index).GetEngine(), 0)
	for engineKey, encoded := range reader.ScanEngine(engine.GetGroupSpan(engine.TableUsage, 0, math.MaxUint64)) {
		group, _ := engine.DecodeKey(engineKey)
		ownerIndex := slices.IndexFunc(descriptors, func(descriptor *wire.RangeDescriptor) bool { return descriptor.ContainsGroup(group) })
		var counter wire.UsageCounter
		if counter.UnmarshalVT(encoded) != nil || counter.GetUsage() == (wire.Usage{}) || ownerIndex < 0 || !schema.IsInode(group) {
			return nil, fmt.Errorf("the usage row %x is damaged, zero or in no metadata replica", engineKey[1:])
		}
		usages[descriptors[ownerIndex].RangeId].AddUsage(counter.GetAccount(), counter.GetUsage())
	}
	return usages, reader.Err()
}

func (c *client) removeEntries(directory uint64) error {
	entries, err := c.listDirectory(directory, 0)
	for _, entry := range entries {
		if attributes := (fs.Attributes{Mode: entry.Type}); !attributes.IsDirectory() {
			err = c.fileSystem.Unlink(c.ctx, superuser, directory, entry.Name)
		} else if err = c.removeEntries(entry.Inode); err == nil {
			err = c.fileSystem.RemoveDirectory(c.ctx, superuser, directory, entry.Name)
		}
		if err != nil {
			break
		}
	}
	return err
}

func findLeakedRow(db *engine.Engine) (err error) {
	iterator, err := db.NewIterator(engine.Span{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if !isPermanentRow(iterator.Key()) {
			return fmt.Errorf("table %c still has the row %x", iterator.Key()[0], iterator.Key()[1:])
		}
	}
	return nil
}

func isPermanentRow(engineKey []byte) bool {
	switch engine.Table(engineKey[0]) {
	case engine.TableEngine, engine.TableNode, engine.TableReplica, engine.TableLog, engine.TableProposer:
		return true
	case engine.TableUsage:
		return true // findLeakedUsage checks each of these rows.
	case engine.TableDelegationLog:
		return len(engineKey) == 1 // The state of the node, and not of a log.
	case engine.TablePayload:
		return engineKey[1] == payloadSegmentKind
	case engine.TableLatest, engine.TableMark:
		group, key := engine.DecodeKey(engineKey)
		return group < wire.FirstMetadataGroup && !schema.IsSessionGroup(group) ||
			group == fs.RootInode && (bytes.Equal(key, schema.AccessKey()) || bytes.Equal(key, schema.StatKey()))
	default:
		return false
	}
}
