package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// The entries of the data directory.
const (
	storeDirectoryName    = "store"
	engineDirectoryName   = "engine"
	payloadDirectoryName  = "payload"
	markerDirectoryName   = "marker"
	membershipFileName    = "membership"
	exclusionFileName     = "discarded"
	retiredRangesFileName = "retired-ranges"
)

func getStoreDirectory(config Config) string {
	return config.FS.PathJoin(config.DataDirectory, storeDirectoryName)
}

func buildEngineConfig(config Config) engine.Config {
	return engine.Config{
		FS:            config.FS,
		Directory:     config.FS.PathJoin(getStoreDirectory(config), engineDirectoryName),
		CacheBytes:    config.CacheBytes,
		CapacityBytes: config.CapacityBytes,
		Logger:        config.Logger,
		OnFatal:       config.OnFatal,
	}
}

func openPayloads(config Config, storeEngine *engine.Engine, storeDirectory string, _ time.Time, onRefusal func()) (*payload.Store, error) {
	separateDirectory, err := findSeparateEngine(config, storeDirectory)
	if err != nil {
		return nil, err
	}
	return payload.Open(payload.Config{
		SeparateEngineDirectory: separateDirectory,
		Engine:                  storeEngine,
		FS:                      config.FS,
		Directory:               config.FS.PathJoin(storeDirectory, payloadDirectoryName),
		CapacityBytes:           config.CapacityBytes,
		SegmentBytes:            config.SegmentBytes,
		OnRefusal:               onRefusal,
		Logger:                  config.Logger,
	})
}

// instance is a node with one node ID, from the opening of its store to the closing.
type instance struct {
	config Config
	// self has the ID, the advertised address and the failure domain.
	self         *wire.NodeRecord
	copyDetector *copyDetector
	engine       *engine.Engine
	payloads     *payload.Store
	client       *rpc.Client
	server       *rpc.Server
	// access is nil without Config.Credential.
	access *access.Service
	// isFirstStart reports that this instance has generated the node ID.
	isFirstStart bool
	// hasNewAddress is set while the address of self differs from that of identity.
	hasNewAddress atomic.Bool

	// lifetime ends with the first call of fail, which gives its cause, or with close.
	lifetime context.Context
	fail     context.CancelCauseFunc
	tasks    sync.WaitGroup

	// installMutex guards the setting of member, and the start of tasks by a handler.
	installMutex sync.Mutex
	// identity requires installMutex until member is set, and then belongs to runEpochs.
	identity *wire.NodeIdentity
	// member is nil while the node waits for a cluster, and is set once.
	member atomic.Pointer[member]
}

func startInstance(config Config) (*instance, error) {
	i := &instance{config: config, copyDetector: newCopyDetector(config)}
	i.lifetime, i.fail = context.WithCancelCause(context.Background())
	if err := i.open(); err != nil {
		return nil, errors.Join(err, context.Cause(i.lifetime), i.close())
	}
	return i, nil
}

func (i *instance) open() (err error) {
	config := i.config
	if err := checkExclusion(config); err != nil {
		return err
	}
	if err := linkEngineDirectory(config); err != nil {
		return err
	}
	storeDirectory := getStoreDirectory(config)
	engineConfig := buildEngineConfig(config)
	engineConfig.OnSync, engineConfig.OnCorruption = i.copyDetector.observeSync, i.fail
	i.engine, err = engine.Open(engineConfig)
	if err != nil {
		return err
	}
	recoveredEnd := i.engine.GetLogEnd()
	if i.identity, i.isFirstStart, err = loadOrCreateIdentity(i.engine); err != nil {
		return err
	}
	if err := i.copyDetector.examineStore(i.identity.NodeId, recoveredEnd); err != nil {
		return err
	}
	i.tasks.Go(func() { i.copyDetector.runMarkers(i.lifetime) })
	i.payloads, err = openPayloads(config, i.engine, storeDirectory, time.Time{}, i.recordRefusedWrite)
	if err != nil {
		return err
	}
	if err := i.openEndpoints(); err != nil {
		return err
	}
	i.self = &wire.NodeRecord{
		NodeId:        i.identity.NodeId,
		Address:       cmp.Or(config.AdvertiseAddress, i.server.Address()),
		FailureDomain: config.FailureDomain,
	}
	if i.self.Device, err = findSharedDevice(config); err != nil {
		return err
	}
	if err := i.checkFormerAddress(); err != nil {
		return err
	}
	membership, err := i.recoverMembership()
	if err != nil {
		return err
	}
	if err := i.deriveEpochs(membership); err != nil {
		return err
	}
	if err := i.markUnconfirmed(); err != nil {
		return err
	}

	if membership != nil {
		if err := i.installMembership(membership); err != nil {
			return err
		}
		i.tasks.Go(i.checkJoinAddresses)
	} else {
		config.Logger.Info("waiting for a cluster", "node", ID(i.self.NodeId), "address", i.self.Address, "join_addresses", config.JoinAddresses)
		i.tasks.Go(i.joinCluster)
	}
	i.registerHandlers()
	i.startAccess()
	i.server.Start()
	return nil
}

// findSharedDevice returns the value of wire.NodeRecord.Device.
func findSharedDevice(config Config) (uint64, error) {
	if config.CapacityBytes != 0 {
		return 0, nil
	}
	return getDevice(config, config.DataDirectory)
}

// getDevice returns st_dev of path, or 0 on an in-memory disk.
func getDevice(config Config, path string) (uint64, error) {
	info, err := config.FS.Stat(path)
	if err != nil {
		return 0, err
	}
	if status, isReal := info.Sys().(*syscall.Stat_t); isReal {
		return status.Dev, nil
	}
	return 0, nil
}

// recoverMembership returns the membership on the disk, or nil if the node has never been a member.
func (i *instance) recoverMembership() (*wire.ClusterMembership, error) {
	saved, err := readMembershipFile(i.config, getStoreDirectory(i.config))
	if i.identity.Manifest == nil {
		if err == nil {
			return saved.Membership, nil // The engine lost its content, or the first start was interrupted.
		}
		return loadStaleMembership(i.config)
	}
	if err != nil {
		i.config.Logger.Warn("using the initial addresses of the peers", "error", err)
	}
	return &wire.ClusterMembership{Manifest: i.identity.Manifest, Peers: saved.GetMembership().GetPeers(), History: saved.GetMembership().GetHistory()}, nil
}

// close stops whatever open has started. Each part stops before those that it uses.
func (i *instance) close() error {
	i.installMutex.Lock()
	i.fail(nil)
	i.installMutex.Unlock()

	// The server waits for its handlers, whose contexts it cancels.
	if i.server != nil {
		i.server.Close()
	}
	i.tasks.Wait()
	var errs []error
	if member := i.member.Load(); member != nil {
		member.close()
	}
	if i.client != nil {
		i.client.Close()
	}
	if i.payloads != nil {
		errs = append(errs, i.payloads.Close())
	}
	if i.engine != nil {
		errs = append(errs, i.engine.Close())
	}
	return errors.Join(errs...)
}
