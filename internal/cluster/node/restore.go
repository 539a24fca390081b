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
	// IsDeferred reports a store of an older disk format, which it keeps until its next start by this version. PeerAddresses is then empty.
	IsDeferred bool
}

// Restore moves the store of a stopped node to a new cluster, which continues from the state of that store.
// It needs only the directories of config, and can be repeated after an interruption.
func Restore(config Config, options RestoreOptions) (result RestoreResult, err error) {
	config = config.applyDefaults()
	olderLogState, err := prepareStoppedStore(config, options.IsClone)
	if err == nil && options.IsClone {
		err = checkEngineIsCopy(config)
	}
	if err != nil {
		return result, err
	} else if olderLogState != "" {
		return deferRestore(config, options, olderLogState)
	}
	i := &instance{config: config}
	if i.engine, err = openStoppedEngine(config); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, i.engine.Close()) }()
	if i.identity, _, err = identity.OpenStore(i.engine, config.FS, getStoreDirectory(config)); err != nil {
		return result, err
	}
	return i.applyRestore(options)
}

// applyRestore needs only config, engine and identity. It replaces any deferred restore.
func (i *instance) applyRestore(options RestoreOptions) (result RestoreResult, err error) {
	config, db := i.config, i.engine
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
	return result, removeDeferredRestore(config)
}

// Reset retires the store of a stopped node, which then starts as a new member. It returns the new path of the store.
func Reset(config Config) (staleDirectory string, err error) {
	config = config.applyDefaults()
	saved, _ := readMembershipFile(config, getStoreDirectory(config)) // The engine has the node ID too.
	nodeID := saved.GetNode().GetNodeId()
	olderLogState, err := prepareStoppedStore(config, false)
	if err != nil {
		return "", err
	} else if olderLogState != "" && nodeID != 0 {
		return getStaleDirectory(config, nodeID), retireStore(config, nodeID) // An earlier release can still open it.
	}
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

// prepareStoppedStore links the stores to their own engines, and returns the result of engine.ReadOlderLogState.
func prepareStoppedStore(config Config, isClone bool) (olderLogState string, err error) {
	if err := checkRelinking(config, isClone); err != nil {
		return "", explainRunningNode(err)
	}
	if err := selectEngine(config, getStoreDirectory(config)); err != nil {
		return "", err
	}
	engineConfig := buildEngineConfig(config)
	if _, err := config.FS.Stat(engineConfig.Directory); err != nil {
		return "", fmt.Errorf("data directory %s holds no store: %w", config.DataDirectory, err)
	}
	for _, staleDirectory := range listStoreDirectories(config)[1:] {
		if err := selectEngine(config, staleDirectory); err != nil {
			config.Logger.Warn("a retired store has no engine of its own", "cause", err)
		}
	}
	olderLogState, err = engine.ReadOlderLogState(engineConfig)
	return olderLogState, explainRunningNode(err)
}

// openStoppedEngine follows prepareStoppedStore, and refuses the engine of a running node.
func openStoppedEngine(config Config) (*engine.Engine, error) {
	engineConfig := buildEngineConfig(config)
	engineConfig.FailsWithoutSpace = true
	engineConfig.OnCorruption = func(error) {} // The read returns the error.
	db, err := engine.Open(engineConfig)
	if err == nil {
		recordEngineOwner(config)
	}
	return db, explainRunningNode(err)
}

func explainRunningNode(err error) error {
	if errors.Is(err, engine.ErrDirectoryInUse) {
		return fmt.Errorf("stop the node first: %w", err)
	}
	return err
}
