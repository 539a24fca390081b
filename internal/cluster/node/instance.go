package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// The entries of the data directory.
const (
	storeDirectoryName   = "store"
	engineDirectoryName  = "engine"
	payloadDirectoryName = "payload"
	markerDirectoryName  = "marker"
	markerKeyFileName    = "marker-key"
	membershipFileName   = "membership"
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

func openPayloads(config Config, storeEngine *engine.Engine, storeDirectory string, onRefusal func()) (*payload.Store, error) {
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
	// The record of identity changes under installMutex until member is set, and then only in runVerification.
	identity *identity.Store
	greeter  *identity.Greeter
	// payloads is nil on a fenced node.
	payloads *payload.Store
	client   *rpc.Client
	server   *rpc.Server
	// access is nil without Config.Credential.
	access *access.Service
	// isFirstStart reports that this instance has generated the node ID.
	isFirstStart bool

	// lifetime ends with the first call of fail, which gives its cause, or with close.
	lifetime context.Context
	fail     context.CancelCauseFunc
	tasks    sync.WaitGroup

	// installMutex guards the setting of services, and the start of tasks by a handler.
	installMutex sync.Mutex
	// installation, if not nil, is closed when installMembership returns. Handshakes wait for it.
	installation atomic.Pointer[chan struct{}]
	// services is nil while the node waits for a cluster, and is set once.
	services atomic.Pointer[services]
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
	if err := i.openStore(); err != nil {
		return err
	}
	i.self = &wire.NodeRecord{NodeId: i.identity.GetRecord().NodeId, FailureDomain: config.FailureDomain}
	i.greeter = &identity.Greeter{Store: i.identity, Self: i.self, FindRunningNode: i.findRunningNode, OnProof: i.reportProof}
	if err := i.openEndpoints(); err != nil {
		return err
	}
	i.self.Address = cmp.Or(config.AdvertiseAddress, i.server.Address())
	if i.self.Device, err = findSharedDevice(config); err != nil {
		return err
	}
	if err := i.identity.CheckAddress(i.self.Address); err != nil {
		return err
	}
	if err := i.checkFormerAddress(); err != nil {
		return err
	}
	if err := i.startServices(); err != nil {
		return err
	}
	i.registerHandlers()
	i.startAccess()
	i.server.Start()
	return nil
}

// openStore sets engine and identity, and unless the store is fenced, payloads.
func (i *instance) openStore() (err error) {
	config, storeDirectory := i.config, getStoreDirectory(i.config)
	if err := linkEngineDirectory(config); err != nil {
		return err
	}
	restoreOptions, err := loadDeferredRestore(config)
	if err != nil {
		return err
	}
	engineConfig := buildEngineConfig(config)
	i.copyDetector.waitForRetry = i.waitForMarkerRetry
	engineConfig.OnWrite, engineConfig.OnCorruption = i.copyDetector.observeWrite, i.fail
	if i.engine, err = engine.Open(engineConfig); err != nil {
		return err
	}
	recordEngineOwner(config)
	recoveredEnd := i.engine.GetLogEnd()
	if i.identity, i.isFirstStart, err = identity.OpenStore(i.engine, config.FS, storeDirectory); err == nil && restoreOptions != nil {
		_, err = i.applyRestore(*restoreOptions)
	}
	if err != nil || i.isFenced() {
		return err
	}
	if err := i.identity.ReserveFence(); err != nil {
		config.Logger.Error("the space for a fence cannot be reserved", "error", err)
	}
	if err := i.copyDetector.examineStore(i.identity, recoveredEnd, i.engine.RestoreFrame); errors.Is(err, errFrameRestored) {
		config.Logger.Info(err.Error())
		return i.reopenStore()
	} else if err != nil {
		return err
	}
	if err := i.recordFormerAddress(); err != nil || i.isFenced() {
		return err
	}
	if config.TrustsCopiedDirectory && i.identity.GetState() == identity.Unverified {
		if err := i.activateStore(); err != nil {
			return err
		}
	}
	i.tasks.Go(func() { i.copyDetector.runMarkers(i.lifetime) })
	i.payloads, err = openPayloads(config, i.engine, storeDirectory, i.recordRefusedWrite)
	return err
}

func (i *instance) reopenStore() error {
	previous := i.engine
	i.engine, i.identity = nil, nil
	if err := previous.Close(); err != nil {
		return err
	}
	return i.openStore()
}

func (i *instance) isFenced() bool { return i.identity.GetState() == identity.Fenced }

// recordFormerAddress completes the identity of disk format 1 or 2, before this start rewrites the membership file.
func (i *instance) recordFormerAddress() error {
	if record := i.identity.GetRecord(); record.Manifest == nil || record.Address != "" {
		return nil
	}
	saved, _ := readMembershipFile(i.config, getStoreDirectory(i.config)) // loadMembership reports its loss.
	return i.identity.UpdateRecord(func(record *wire.NodeIdentity) { record.Address = saved.GetNode().GetAddress() })
}

// startServices starts a fenced node, a member or a joining node.
func (i *instance) startServices() error {
	switch membership := i.loadMembership(); {
	case i.isFenced():
		return i.startFenced(membership)
	case membership != nil:
		if err := i.installMembership(membership); err != nil {
			return err
		}
		i.tasks.Go(i.checkJoinAddresses)
	default:
		retired, err := loadStaleMembership(i.config)
		if err != nil {
			i.config.Logger.Warn("the peers of the retired store are unknown", "error", err)
		}
		i.config.Logger.Info("waiting for a cluster", "node", ID(i.self.NodeId), "address", i.self.Address, "join_addresses", i.config.JoinAddresses)
		i.tasks.Go(func() { i.joinCluster(retired) })
	}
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

// close stops whatever open has started. Each part stops before the parts that it uses.
func (i *instance) close() error {
	i.installMutex.Lock()
	i.fail(nil)
	i.installMutex.Unlock()

	// The fence comes first, because a full disk can block the rest.
	errs := []error{i.saveFence()}
	// The server waits for its handlers, whose contexts it cancels.
	if i.server != nil {
		i.server.Close()
	}
	i.tasks.Wait()
	if running := i.services.Load(); running != nil {
		running.close()
	}
	if i.client != nil {
		i.client.Close()
	}
	if i.payloads != nil {
		errs = append(errs, i.payloads.Close())
	}
	if i.engine != nil {
		errs = append(errs, i.engine.Close(), i.copyDetector.close())
	}
	return errors.Join(errs...)
}
