package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

// See journal/design/restored-disks.md for what these intervals cost and leave open.
const (
	// markerSyncInterval bounds the renames that a power loss undoes.
	markerSyncInterval = 200 * time.Millisecond
	// markerRetryInterval is the pause after a failed write of the external marker.
	markerRetryInterval = 200 * time.Millisecond
	// formerAddressTimeout delays the first start at a new address, if nothing answers at the former one.
	formerAddressTimeout = 3 * time.Second
	// copyWarningInterval is the period of the warning that a copied directory is unconfirmed.
	copyWarningInterval = 10 * time.Second
)

// copyDetector tells whether the store may be a copy, and so older than writes that the node has acknowledged.
//
// Peers detect an old disk only if one that saw the lost writes is reachable. A
// node that knows that it runs on a copy therefore waits for all of them.
type copyDetector struct {
	config Config
	// internal is in the store, and reveals restored files.
	internal *marker
	// external is in Config.MarkerDirectory, or nil without one, and reveals a rollback of the store's
	// whole filesystem.
	external atomic.Pointer[externalMarker]
	// durableEnd is a wal.Position.
	durableEnd atomic.Uint64
	// waitForRetry follows a failed write of external. If it returns false, the node must acknowledge nothing any more.
	waitForRetry func(failure error) bool
}

func newCopyDetector(config Config) *copyDetector {
	return &copyDetector{config: config, internal: newMarker(config, config.FS.PathJoin(getStoreDirectory(config), markerDirectoryName))}
}

func (d *copyDetector) getDurableEnd() wal.Position { return wal.Position(d.durableEnd.Load()) }

// observeWrite implements wal.Config.OnWrite. Both markers have frame.End when onSync returns, unless waitForRetry has returned false.
func (d *copyDetector) observeWrite(frame wal.PendingFrame) (onSync func()) {
	external := d.external.Load()
	var frameWrite <-chan bool
	if external != nil {
		frameWrite = external.startFrameWrite(frame)
	}
	return func() {
		d.durableEnd.Store(uint64(frame.End))
		d.internal.advanceTo(frame.End)
		if external == nil || <-frameWrite {
			return
		}
		for {
			if err := external.writePosition(frame.End); err == nil || !d.waitForRetry(err) {
				return
			}
		}
	}
}

// waitForMarkerRetry implements copyDetector.waitForRetry. A node that does not serve yet, or is closing, stops instead.
func (i *instance) waitForMarkerRetry(failure error) bool {
	m := i.services.Load()
	if m != nil && clock.Sleep(i.lifetime, markerRetryInterval) {
		return true
	}
	if i.fail(explainMarkerFailure(failure)); m != nil {
		m.store.GetHost().Stop(nil)
	}
	return false
}

func explainMarkerFailure(failure error) error {
	return fmt.Errorf("the node cannot run without its marker: repair that directory, or name another with --marker-directory: %w", failure)
}

// reportMarkerFailures keeps the node's record current until the instance ends.
func (i *instance) reportMarkerFailures(cache *gossip.Cache) {
	for external := i.copyDetector.external.Load(); external != nil && clock.Sleep(i.lifetime, markerStallTimeout/2); {
		cache.PublishMarkerFailure(strings.ToValidUTF8(external.describeFailure(), "?"))
	}
}

// getExternalMarkerName gives each restore of a node its own marker, so that neither the discarded history nor a clone can fence another.
func getExternalMarkerName(record *wire.NodeIdentity) string {
	switch {
	case record.Restore == nil:
		return ID(record.NodeId).String()
	case record.Restore.IsClone:
		return fmt.Sprintf("%v-clone-%v", ID(record.NodeId), ID(record.Manifest.ClusterId))
	default:
		return fmt.Sprintf("%v-%v", ID(record.NodeId), ID(record.Manifest.ClusterId))
	}
}

// listRestoredClusterIDs returns the clusters in which the node nodeID has run on this machine after a restore.
func listRestoredClusterIDs(config Config, nodeID uint64) (clusterIDs []uint64) {
	names, _ := config.FS.List(config.MarkerDirectory) // Losing the directory stops no node.
	for _, name := range names {
		digits, hasPrefix := strings.CutPrefix(name, ID(nodeID).String()+"-")
		if clusterID, err := strconv.ParseUint(digits, 16, 64); hasPrefix && err == nil {
			clusterIDs = append(clusterIDs, clusterID)
		}
	}
	return clusterIDs
}

// errFrameRestored asks the caller of examineStore to open the engine again.
var errFrameRestored = errors.New("the last frame of the write-ahead log was restored from the marker")

// examineStore applies to store what the markers show. recoveredEnd is the end of the
// log before this start wrote to it, and restoreFrame is engine.Engine.RestoreFrame.
func (d *copyDetector) examineStore(store *identity.Store, recoveredEnd wal.Position, restoreFrame func([]byte) (bool, error)) error {
	d.durableEnd.CompareAndSwap(0, uint64(recoveredEnd))
	record := store.GetRecord()
	originals, copies, err := d.internal.listNames()
	if err != nil {
		return fmt.Errorf("read the marker of the store: %w", err)
	}
	lastFrame, err := d.openExternalMarker(record)
	if err != nil {
		return explainMarkerFailure(err) // The marker may hold the proof of a rollback.
	}
	if lastFrame.End > recoveredEnd && lastFrame.Content != nil {
		if isRestored, err := restoreFrame(lastFrame.Content); isRestored || err != nil {
			return cmp.Or(err, errFrameRestored)
		}
	}
	names := []markerName{{position: lastFrame.End}}
	if !record.Restore.GetIsPending() { // Until then, the internal markers may be the markers of the discarded history.
		names = slices.Concat(names, originals, copies)
	}
	var suspicion string
	switch {
	case recoveredEnd == 0 || record.Manifest == nil: // The node ID has acknowledged nothing.
	case slices.ContainsFunc(names, func(name markerName) bool { return name.position > recoveredEnd }):
		return store.Fence(fmt.Errorf("%w: its write-ahead log ends before a marker", replication.ErrStaleDisk))
	case slices.ContainsFunc(copies, func(name markerName) bool { return name.fingerprint == unknownFingerprint }):
		suspicion = "its filesystem has neither birth times nor file handles, so every start may follow a restore"
	case len(originals) == 0:
		suspicion = "it lacks the original marker"
	case len(copies) > 0:
		suspicion = "it has a restored marker"
		// The backup was extracted over later files. It may be too old to have the version of its segments.
		if err := payload.InvalidateVersion(d.config.FS, d.config.FS.PathJoin(getStoreDirectory(d.config), payloadDirectoryName)); err != nil {
			return err
		}
	}
	if suspicion != "" {
		if err := store.Suspect(suspicion, listCopiedNodes(d.config, recoveredEnd)); err != nil {
			return err
		}
	}
	if store.GetState() == identity.Active {
		return d.activateMarkers()
	}
	return errors.Join(d.internal.removeNames(originals), store.SupersedeClusters(listRestoredClusterIDs(d.config, record.NodeId)))
}

// openExternalMarker sets external, and returns the last frame that it has recorded.
func (d *copyDetector) openExternalMarker(record *wire.NodeIdentity) (wal.PendingFrame, error) {
	if d.config.MarkerDirectory == "" {
		return wal.PendingFrame{}, nil
	}
	external := newExternalMarker(d.config, getExternalMarkerName(record))
	d.external.Store(external)
	return external.readLastFrame()
}

// listCopiedNodes returns the nodes in the membership file, unless that file is later than the log, which ends at recoveredEnd.
func listCopiedNodes(config Config, recoveredEnd wal.Position) []*wire.NodeRecord {
	saved, _ := readMembershipFile(config, getStoreDirectory(config)) // loadMembership reports its loss.
	if wal.Position(saved.GetLogPosition()) > recoveredEnd {
		return nil
	}
	return saved.GetMembership().GetPeers()
}

func (d *copyDetector) activateMarkers() error {
	if external := d.external.Load(); external != nil {
		if err := external.activate(d.getDurableEnd()); err != nil {
			return explainMarkerFailure(err)
		}
	}
	return d.internal.activate(d.getDurableEnd())
}

// runMarkers returns when ctx has ended. A stalled disk under one marker does not delay the other.
func (d *copyDetector) runMarkers(ctx context.Context) {
	var tasks sync.WaitGroup
	if external := d.external.Load(); external != nil {
		tasks.Go(func() { external.followLog(ctx, markerSyncInterval, d.getDurableEnd) })
	}
	d.internal.followLog(ctx, markerSyncInterval, d.getDurableEnd)
	tasks.Wait()
}

// close follows the last sync of the log.
func (d *copyDetector) close() error {
	if external := d.external.Swap(nil); external != nil {
		return external.close()
	}
	return nil
}

// checkFormerAddress refuses a copy whose original still runs. The peers could take a current copy for a move of the original.
func (i *instance) checkFormerAddress() error {
	saved, err := readMembershipFile(i.config, getStoreDirectory(i.config))
	if err != nil || saved.Node.GetAddress() == i.self.Address {
		return nil //nolint:nilerr // A new node has no such file.
	}
	ctx, cancel := context.WithTimeout(i.lifetime, formerAddressTimeout)
	defer cancel()
	if original, _ := describeNode(ctx, i.client, saved.Node.GetAddress()); original.GetNode().GetNodeId() == i.self.NodeId {
		return fmt.Errorf("data directory %s is a copy of node %v, which runs at %s: stop that node, or run 'nereid node restore --clone' on the copy",
			i.config.DataDirectory, ID(i.self.NodeId), saved.Node.GetAddress())
	}
	return nil
}

// hasRunningSuccessor reports whether the node that has replaced nodeID answers, so that the disk of nodeID has not been put back.
// That node has the address of nodeID, or had it in the copy, whose successors are those of wire.NodeIdentity.
func (m *services) hasRunningSuccessor(nodeID uint64, successors []*wire.NodeRecord) bool {
	former, _ := m.gossip.FindNode(nodeID)
	hasFormerAddress := func(record *wire.NodeRecord) bool {
		return record.NodeId != nodeID && record.Address == former.Record.GetAddress()
	}
	return slices.ContainsFunc(successors, func(record *wire.NodeRecord) bool { return hasFormerAddress(record) && m.isNodeLive(record.NodeId) }) ||
		slices.ContainsFunc(m.gossip.ListNodes(), func(peer gossip.Node) bool { return peer.Liveness == gossip.Live && hasFormerAddress(peer.Record) })
}
