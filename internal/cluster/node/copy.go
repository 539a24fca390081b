package node

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

// See journal/design/restored-disks.md for what these intervals cost and leave open.
const (
	// externalRenameTimeout is how long a sync of the log waits for the marker on a stalled system disk.
	externalRenameTimeout = 100 * time.Millisecond
	// markerSyncInterval bounds the renames that a power loss undoes.
	markerSyncInterval = 200 * time.Millisecond
	// formerAddressTimeout delays the first start at a new address, if nothing answers at the former one.
	formerAddressTimeout = 3 * time.Second
	// copyWarningInterval is the period of the warning that a copied directory is unconfirmed.
	copyWarningInterval = 10 * time.Second
)

// epochFileName is beside the external marker.
const epochFileName = "epoch"

// copyDetector tells whether the store may be a copy, and so older than writes that the node has acknowledged.
//
// Peers detect an old disk only if one that saw the lost writes is reachable. A
// node that knows that it runs on a copy therefore waits for all of them.
type copyDetector struct {
	config Config
	// internal is in the store, and reveals restored files.
	internal *marker
	// external is in Config.MarkerDirectory, or nil without one, and reveals a rollback of the store's
	// whole filesystem. Its errors are only logged, because a full system disk must not stop a node.
	external atomic.Pointer[marker]
	// durableEnd is a wal.Position.
	durableEnd atomic.Uint64
	// isExternalRenaming is set while a rename of external that a sync has started is running.
	isExternalRenaming atomic.Bool
	// evidence says why the store counted as a copy at the start. It is empty for an original.
	evidence string
}

func newCopyDetector(config Config) *copyDetector {
	return &copyDetector{config: config, internal: newMarker(config, config.FS.PathJoin(getStoreDirectory(config), markerDirectoryName))}
}

func (d *copyDetector) isCopy() bool { return d.evidence != "" }

func (d *copyDetector) getDurableEnd() wal.Position { return wal.Position(d.durableEnd.Load()) }

// observeSync runs before the records up to end are acknowledged.
func (d *copyDetector) observeSync(end wal.Position) {
	d.durableEnd.Store(uint64(end))
	external := d.external.Load()
	// A stalled system disk delays only the first sync that meets it.
	if external == nil || d.isExternalRenaming.Swap(true) {
		d.internal.advanceTo(end)
		return
	}
	isRenamed := make(chan struct{})
	go func() {
		if external.advanceTo(end) != 0 {
			external.syncName()
		}
		d.isExternalRenaming.Store(false)
		close(isRenamed)
	}()
	d.internal.advanceTo(end)
	select {
	case <-isRenamed:
	case <-time.After(externalRenameTimeout):
	}
}

// examineStore compares the markers with recoveredEnd, the end of the log before this start wrote to it.
func (d *copyDetector) examineStore(nodeID uint64, recoveredEnd wal.Position) error {
	d.durableEnd.CompareAndSwap(0, uint64(recoveredEnd))
	originals, copies, err := d.internal.listNames()
	if err != nil {
		return fmt.Errorf("read the marker of the store: %w", err)
	}
	var externalOriginals, externalCopies []markerName
	if d.config.MarkerDirectory != "" {
		external := newMarker(d.config, d.config.FS.PathJoin(d.config.MarkerDirectory, ID(nodeID).String()))
		if externalOriginals, externalCopies, err = external.listNames(); err != nil {
			external.logError(err)
		}
		d.external.Store(external)
	}
	isAhead := func(name markerName) bool { return name.position > recoveredEnd }
	switch {
	case recoveredEnd == 0: // The store is new, and so is nodeID.
	case slices.ContainsFunc(copies, func(name markerName) bool { return name.fingerprint == unknownFingerprint }):
		d.evidence = "its filesystem has neither birth times nor file handles, so every start may follow a restore"
	case len(originals) == 0:
		d.evidence = "it lacks the original marker"
	case len(copies) > 0:
		d.evidence = "it has a restored marker"
		// The backup was extracted over later files. It may be too old to have the version of its segments.
		if err := payload.InvalidateVersion(d.config.FS, d.config.FS.PathJoin(getStoreDirectory(d.config), payloadDirectoryName)); err != nil {
			return err
		}
	case slices.ContainsFunc(slices.Concat(originals, externalOriginals, externalCopies), isAhead):
		d.evidence = "its write-ahead log ends before a marker"
	}
	if !d.isCopy() {
		return d.activateMarkers()
	}
	// The log is about to pass the markers' positions, and the next start must still find a copy.
	return d.internal.removeNames(originals)
}

func (d *copyDetector) activateMarkers() error {
	if external := d.external.Load(); external != nil {
		if err := external.activate(d.getDurableEnd()); err != nil {
			external.logError(err)
		}
	}
	return d.internal.activate(d.getDurableEnd())
}

// readEpochNumber returns the last argument of writeEpochNumber, or 0. It outlasts a restore, which must skip the discarded epochs even with a wrong clock.
func (d *copyDetector) readEpochNumber() (number uint64) {
	if external := d.external.Load(); external != nil {
		content, _ := engine.ReadFile(d.config.FS, d.config.FS.PathJoin(external.directory, epochFileName))
		number, _ = strconv.ParseUint(string(content), 10, 63)
	}
	return number
}

func (d *copyDetector) writeEpochNumber(number uint64) {
	if external := d.external.Load(); external != nil {
		if err := engine.ReplaceFile(d.config.FS, d.config.FS.PathJoin(external.directory, epochFileName), strconv.AppendUint(nil, number, 10)); err != nil {
			external.logError(err)
		}
	}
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

// checkFormerAddress refuses a copy whose original still runs. The peers would find the copy
// stale, and it would join their cluster as a new node, although it was meant to form its own.
func (i *instance) checkFormerAddress() error {
	saved, err := readMembershipFile(i.config, getStoreDirectory(i.config))
	if err != nil || saved.Node.GetAddress() == i.self.Address {
		return nil //nolint:nilerr // A new node has no such file.
	}
	ctx, cancel := context.WithTimeout(i.lifetime, formerAddressTimeout)
	defer cancel()
	if original, _ := describeNode(ctx, i.client, saved.Node.GetAddress()); original.GetNode().GetNodeId() == i.self.NodeId {
		return fmt.Errorf("data directory %s is a copy of node %v, which runs at %s: stop that node, or run the copy where it cannot reach that cluster",
			i.config.DataDirectory, ID(i.self.NodeId), saved.Node.GetAddress())
	}
	return nil
}

// hasRunningSuccessor reports whether another node answers at the address of nodeID, whose disk has therefore not been put back.
func (m *member) hasRunningSuccessor(nodeID uint64) bool {
	former, _ := m.directory.FindMember(nodeID)
	return slices.ContainsFunc(m.directory.ListMembers(), func(peer gossip.Member) bool {
		return peer.Liveness == gossip.Live && peer.Record.NodeId != nodeID && peer.Record.Address == former.Record.GetAddress()
	})
}

// acceptCopy makes the copy an original once it has every write that its peers know of.
func (i *instance) acceptCopy(host *replication.Host) {
	ticker := time.NewTicker(copyWarningInterval)
	defer ticker.Stop()
	for {
		i.config.Logger.Warn("the data directory is a copy, so its replicas do not vote until every peer has confirmed that it is current: "+
			"start the other nodes, or pass --trust-copied-directory if one of them is lost",
			"directory", i.config.DataDirectory, "evidence", i.copyDetector.evidence)
		select {
		case <-i.lifetime.Done():
			return
		case <-ticker.C:
		case <-host.LogsCaughtUp():
			if err := i.copyDetector.activateMarkers(); err != nil {
				i.fail(err)
				return
			}
			i.config.Logger.Info("accepted the copied data directory", "directory", i.config.DataDirectory)
			return
		}
	}
}
