package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const deferredRestoreFileName = "deferred-restore"

// deferredRestore is a Restore of a store with an older disk format. Opening that store would raise its
// format, after which its image is no way back from an upgrade, so the node's next start applies the command.
type deferredRestore struct {
	RestoreID          uint64 `json:"restore_id"`
	IsClone            bool   `json:"is_clone"`
	AcceptsMixedImages bool   `json:"accepts_mixed_images"`
	// LogState is the result of engine.ReadOlderLogState. A start by an earlier release changes that, and so cancels the restore.
	LogState string `json:"log_state"`
}

func getDeferredRestorePath(config Config) string {
	return config.FS.PathJoin(getStoreDirectory(config), deferredRestoreFileName)
}

func deferRestore(config Config, options RestoreOptions, logState string) (RestoreResult, error) {
	saved, err := readMembershipFile(config, getStoreDirectory(config))
	if err != nil {
		return RestoreResult{}, fmt.Errorf("the store of an earlier release names no cluster: if its backup is complete, start and stop the node once, which upgrades it, and repeat the command: %w", err)
	}
	restore := &wire.Restore{RestoreId: cmp.Or(uint64(options.RestoreID), randomid.Generate()), IsClone: options.IsClone}
	content, _ := json.Marshal(deferredRestore{restore.RestoreId, options.IsClone, options.AcceptsMixedImages, logState}) // These types cannot fail.
	if err := engine.ReplaceFile(config.FS, getDeferredRestorePath(config), content); err != nil {
		return RestoreResult{}, fmt.Errorf("restore %s: %w", config.DataDirectory, err)
	}
	clusterID := identity.DeriveClusterID(identity.GetOriginalClusterID(saved.GetMembership().GetManifest()), restore)
	return RestoreResult{RestoreID: ID(restore.RestoreId), ClusterID: ID(clusterID), NodeID: ID(saved.GetNode().GetNodeId()), IsDeferred: true}, nil
}

// loadDeferredRestore returns nil unless a restore awaits this start. It precedes the opening of the engine,
// so a file beside an engine of the current format has passed this check in a start that was interrupted.
func loadDeferredRestore(config Config) (*RestoreOptions, error) {
	content, err := engine.ReadFile(config.FS, getDeferredRestorePath(config))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var deferred deferredRestore
	if err == nil {
		err = json.Unmarshal(content, &deferred)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: repeat 'nereid node restore': %w", getDeferredRestorePath(config), err)
	}
	switch logState, err := engine.ReadOlderLogState(buildEngineConfig(config)); {
	case err != nil:
		return nil, err
	case logState != "" && logState != deferred.LogState:
		config.Logger.Info("ignoring a restore after which an earlier release has started the store", "restore_id", ID(deferred.RestoreID))
		return nil, removeDeferredRestore(config)
	}
	return &RestoreOptions{RestoreID: ID(deferred.RestoreID), IsClone: deferred.IsClone, AcceptsMixedImages: deferred.AcceptsMixedImages}, nil
}

func removeDeferredRestore(config Config) error {
	if err := config.FS.RemoveAll(getDeferredRestorePath(config)); err != nil {
		return err
	}
	return engine.SyncDirectory(config.FS, getStoreDirectory(config))
}
