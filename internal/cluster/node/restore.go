package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// systemGroup is in the first system range.
const systemGroup = 0

// RestoreOptions are the arguments of Restore.
type RestoreOptions struct {
	// RestoreID is 0 on the first node, and the RestoreID of that node's result on the others.
	RestoreID ID
	// IsClone creates a cluster that never stops the nodes or the clients of the original.
	IsClone bool
	// AcceptsMixedImages keeps this store from fencing older images. Each range then continues
	// from its most current log, because an unverified store waits for the log floors of all its peers.
	AcceptsMixedImages bool
}

// RestoreResult identifies a restored store.
type RestoreResult struct {
	RestoreID, ClusterID, NodeID ID
	// PeerAddresses has the recorded addresses of the nodes for which the store waits.
	PeerAddresses []string
}

// Restore moves the store of a stopped node to a new cluster, which continues from the state of that store.
// It needs only the directories of config, and can be repeated after an interruption.
func Restore(config Config, options RestoreOptions) (result RestoreResult, err error) {
	config = config.applyDefaults()
	db, err := openStoppedEngine(config)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	i := &instance{config: config}
	if i.identity, _, err = identity.OpenStore(db, config.FS, getStoreDirectory(config)); err != nil {
		return result, err
	}
	ranges, err := replication.ReadDescriptors(db)
	if err != nil {
		return result, fmt.Errorf("read the ranges of the store: %w", err)
	}
	restore := &wire.Restore{RestoreId: uint64(options.RestoreID), IsClone: options.IsClone, Members: listKnownNodes(i.loadMembership())}
	if index := slices.IndexFunc(ranges, func(descriptor *wire.RangeDescriptor) bool { return descriptor.ContainsGroup(systemGroup) }); index >= 0 {
		restore.SystemRange = ranges[index]
	}
	if err := i.identity.Restore(restore); err != nil {
		return result, fmt.Errorf("restore %s: %w", config.DataDirectory, err)
	}
	record := i.identity.GetRecord()
	if options.AcceptsMixedImages && i.identity.IsRestoring() {
		if err := replication.ForgetPeerCounters(db); err != nil {
			return result, fmt.Errorf("delete the write counters of the peers: %w", err)
		}
	}
	result = RestoreResult{RestoreID: ID(record.Restore.RestoreId), ClusterID: ID(record.Manifest.ClusterId), NodeID: ID(record.NodeId)}
	for _, nodeRecord := range restore.Members {
		sharesRange := slices.ContainsFunc(ranges, func(descriptor *wire.RangeDescriptor) bool { return descriptor.FindReplica(nodeRecord.NodeId) != nil })
		if sharesRange && nodeRecord.NodeId != record.NodeId && !slices.Contains(result.PeerAddresses, nodeRecord.Address) {
			result.PeerAddresses = append(result.PeerAddresses, nodeRecord.Address)
		}
	}
	slices.Sort(result.PeerAddresses)
	return result, nil
}

// Reset retires the store of a stopped node, which then starts as a new member. It returns the new path of the store.
func Reset(config Config) (staleDirectory string, err error) {
	config = config.applyDefaults()
	saved, _ := readMembershipFile(config, getStoreDirectory(config)) // The engine has the node ID too.
	nodeID := saved.GetNode().GetNodeId()
	db, err := openStoppedEngine(config)
	if err == nil {
		var store *identity.Store
		if store, _, err = identity.OpenStore(db, config.FS, getStoreDirectory(config)); err == nil && nodeID == 0 {
			nodeID = store.GetRecord().NodeId
		}
		err = errors.Join(err, db.Close())
	}
	if err != nil && (nodeID == 0 || !errors.Is(err, engine.ErrCorrupt)) {
		return "", err
	}
	return getStaleDirectory(config, nodeID), retireStore(config, nodeID)
}

// openStoppedEngine creates no engine, and refuses that of a running node.
func openStoppedEngine(config Config) (*engine.Engine, error) {
	engineConfig := buildEngineConfig(config)
	engineConfig.FailsWithoutSpace = true
	engineConfig.OnCorruption = func(error) {} // The read returns the error.
	if err := selectEngine(config, getStoreDirectory(config)); err != nil {
		return nil, err
	}
	if _, err := config.FS.Stat(engineConfig.Directory); err != nil {
		return nil, fmt.Errorf("data directory %s holds no store: %w", config.DataDirectory, err)
	}
	db, err := engine.Open(engineConfig)
	if errors.Is(err, engine.ErrDirectoryInUse) {
		return nil, fmt.Errorf("stop the node first: %w", err)
	} else if err != nil {
		return nil, err
	}
	recordEngineOwner(config)
	for _, staleDirectory := range listStoreDirectories(config)[1:] {
		if err := selectEngine(config, staleDirectory); err != nil {
			config.Logger.Warn("a retired store has no engine of its own", "cause", err)
		}
	}
	return db, nil
}
