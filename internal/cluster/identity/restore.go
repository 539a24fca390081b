package identity

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// GetOriginalClusterID returns the ID with which the cluster of manifest was created, or 0 for nil.
func GetOriginalClusterID(manifest *wire.ClusterManifest) uint64 {
	return cmp.Or(manifest.GetOriginalClusterId(), manifest.GetClusterId())
}

// DeriveClusterID does not depend on earlier restores, so a command with a wrong restore ID can be corrected by another.
// A clone gets another ID than a restore, so that no node of a clone can announce it.
func DeriveClusterID(originalClusterID uint64, restore *wire.Restore) uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%016x %016x %t", originalClusterID, restore.RestoreId, restore.IsClone))
	return max(binary.BigEndian.Uint64(digest[:]), 1)
}

// Restore applies EventRestore in one synced write, and takes the ownership of restore.
// A repetition with the same ID changes nothing. If restore.RestoreId is 0 it always draws a new one,
// because a backup can hold an earlier restore that looks interrupted, and whose cluster has since served.
func (s *Store) Restore(restore *wire.Restore) error {
	record := s.GetRecord()
	if record.Manifest == nil {
		return errors.New("the store belongs to no cluster: the backup is incomplete, or its node had not joined")
	}
	previous, isFenced := record.Restore, s.GetState() == Fenced
	hasSameKind := previous != nil && previous.IsClone == restore.IsClone
	switch {
	case restore.RestoreId == 0:
		restore.RestoreId = randomid.Generate()
	case hasSameKind && restore.RestoreId == previous.RestoreId && isFenced:
		return fmt.Errorf("the store was fenced after restore %016x, so it needs a new restore ID on every node: %s", restore.RestoreId, s.GetEvidence())
	case hasSameKind && restore.RestoreId == previous.RestoreId:
		return nil
	}
	return s.applyEvent(EventRestore, func() error {
		return s.UpdateRecord(func(record *wire.NodeIdentity) { markRestored(record, restore) })
	})
}

func markRestored(record *wire.NodeIdentity, restore *wire.Restore) {
	manifest := record.Manifest
	formerID := manifest.ClusterId
	manifest.OriginalClusterId, manifest.IsClone = GetOriginalClusterID(manifest), restore.IsClone
	manifest.ClusterId = DeriveClusterID(manifest.OriginalClusterId, restore)
	nodes := restore.Members
	if restore.IsClone && record.Restore.GetIsClone() {
		restore.Members = record.Restore.Members // CheckAddress needs those of the original.
	}
	restore.IsPending, record.Restore, record.IsRestoreAnnounced = true, restore, false
	supersedeClusters(record, formerID)
	markUnverified(record, fmt.Sprintf("it belongs to restore %016x", restore.RestoreId), nodes)
}

// CheckAddress refuses a clone at an address that its original has ever had. The configurations
// of the original may still list it, and a new client or an empty node would then adopt the clone.
func (s *Store) CheckAddress(address string) error {
	restore := s.GetRecord().Restore
	if restore.GetIsClone() && slices.ContainsFunc(restore.Members, func(nodeRecord *wire.NodeRecord) bool { return nodeRecord.Address == address }) {
		return fmt.Errorf("a clone cannot run at %s, where the clients of its original may call it: choose another host or port", address)
	}
	return nil
}

// SupersedeClusters adds to a pending restore the IDs of earlier restores of the same backup, which that backup cannot know.
func (s *Store) SupersedeClusters(clusterIDs []uint64) error {
	if !s.GetRecord().Restore.GetIsPending() {
		return nil
	}
	return s.UpdateRecord(func(record *wire.NodeIdentity) { supersedeClusters(record, clusterIDs...) })
}

func supersedeClusters(record *wire.NodeIdentity, clusterIDs ...uint64) {
	manifest := record.Manifest
	merged := slices.Compact(slices.Sorted(slices.Values(append(manifest.SupersededClusterIds, clusterIDs...))))
	manifest.SupersededClusterIds = slices.DeleteFunc(merged, func(clusterID uint64) bool { return record.Restore.IsClone || clusterID == manifest.ClusterId })
}

// CanAnnounceRestore reports whether reports, which are by node ID, show that the restore of record has
// taken the place of its backup's cluster. A command on a minority, or at other addresses, thus fences nobody.
func CanAnnounceRestore(record *wire.NodeIdentity, reports map[uint64]*wire.StoreReport) bool {
	clusterID, restore := record.Manifest.ClusterId, record.Restore
	for _, report := range reports {
		if isActiveNode(report, clusterID) && report.IsRestoreAnnounced {
			return true
		}
	}
	return restore.GetSystemRange() != nil && restore.SystemRange.HasNodeMajority(func(nodeID uint64) bool {
		return isActiveNode(reports[nodeID], clusterID) && slices.ContainsFunc(restore.Members, func(nodeRecord *wire.NodeRecord) bool {
			return nodeRecord.NodeId == nodeID && nodeRecord.Address == reports[nodeID].Node.Address
		})
	})
}
