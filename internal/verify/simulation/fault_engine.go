package simulation

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The faults of this file share the injector of fault_node.go.

// flipEngineBits may hit every node. It hits each file at most once, which its parity or its mirror covers.
func (f *faultInjector) flipEngineBits() {
	s := f.simulation
	indexes := drawSubset(0.7, rand.Perm(s.cluster.CountNodes())...)
	f.cutPower(indexes)
	for _, index := range indexes {
		for _, pattern := range []string{"engine/*.sst", "engine/*.wal", "engine/MANIFEST-??????"} {
			for _, path := range s.cluster.ListStoreFiles(index, pattern) {
				name := fmt.Sprintf("%s of node%d", path, index)
				if slices.Contains(f.flippedFiles, name) || drawBool(0.6) {
					continue
				}
				f.flippedFiles = append(f.flippedFiles, name)
				s.recordEvent("fault: flip a bit in %s", name)
				f.damageFile(index, path, flipBit)
			}
		}
		f.restartNode(index)
	}
}

func (f *faultInjector) damageFile(index int, path string, edit func([]byte) []byte) {
	f.damagedIndexes = append(f.damagedIndexes, index)
	f.simulation.cluster.EditFile(index, path, edit)
}

func flipBit(content []byte) []byte {
	if length := len(bytes.TrimRight(content, "\x00")); length > 0 {
		content[rand.IntN(length)] ^= 1 << rand.IntN(8)
	}
	return content
}

// loseTables removes or truncates tables of one or two nodes, if every row has a copy on another.
func (f *faultInjector) loseTables() {
	s := f.simulation
	if !f.mayLoseDisk() {
		return
	}
	order := rand.Perm(s.cluster.CountNodes())
	indexes := order[:min(1+rand.IntN(2), len(order))]
	var hosts []*replication.Host
	for _, index := range indexes {
		hosts = append(hosts, s.cluster.GetStore(index).GetHost())
	}
	s.recordEvent("fault: crash the nodes %v", indexes)
	f.cutPower(indexes)
	hasLastCopy := slices.ContainsFunc(hosts, func(host *replication.Host) bool {
		return slices.ContainsFunc(host.ListReplicas(), func(replica *replication.Replica) bool {
			return !slices.ContainsFunc(order[len(indexes):], func(index int) bool { return f.canSupplyRows(index, replica.GetStatus()) })
		})
	})
	for _, index := range indexes {
		for _, path := range s.cluster.ListStoreFiles(index, "engine/*.sst") {
			if !hasLastCopy && drawBool(0.7) {
				s.recordEvent("fault: lose %s of node%d", path, index)
				f.damageFile(index, path, func(content []byte) []byte { return drawElement(nil, content[:len(content)/3]) })
			}
		}
		f.restartNode(index)
	}
}

// canSupplyRows reports whether the node at index has a complete voter that can catch up from the log of a crashed replica.
func (f *faultInjector) canSupplyRows(index int, crashed replication.Status) bool {
	s := f.simulation
	descriptor := crashed.Route.Range
	// A change of the members that is under way could remove the voter.
	isChanging := len(descriptor.Replicas)%2 == 0 && descriptor.Code == nil ||
		slices.ContainsFunc(descriptor.Replicas, func(member *wire.ReplicaDescriptor) bool { return member.Role != wire.ReplicaDescriptor_VOTER })
	nodeStore := s.cluster.GetStore(index)
	if isChanging || nodeStore == nil {
		return false
	}
	replica := nodeStore.GetHost().FindReplica(descriptor.FirstGroup)
	if replica == nil || replica.LacksRows() || replica.GetDescriptor().RangeId != descriptor.RangeId ||
		replica.GetDescriptor().Generation != descriptor.Generation || replica.GetStatus().AppliedIndex+1 < crashed.FirstIndex {
		return false
	}
	require.NoError(s.t, s.cluster.GetNode(index).GetEngine().Sync())
	return true
}

// failTableReads may hit every node. It ends before any would give up its store.
func (f *faultInjector) failTableReads() {
	s := f.simulation
	f.unreadableIndexes = drawSubset(0.5, rand.Perm(s.cluster.CountNodes())...)
	f.damagedIndexes = append(f.damagedIndexes, f.unreadableIndexes...)
	s.recordEvent("fault: the tables of the nodes %v are unreadable", f.unreadableIndexes)
	clock.Sleep(s.faultPhase, drawDuration(maxOutageDuration))
	indexes := f.unreadableIndexes
	f.unreadableIndexes = nil
	for _, index := range indexes {
		s.retryUntilSuccess("liveness", livenessTimeout, func() error {
			if s.cluster.GetNode(index).GetFailure() != nil {
				return fmt.Errorf("node%d has not restarted after its read errors", index)
			}
			return nil
		})
	}
}
