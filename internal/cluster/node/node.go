package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/kv/kvserver"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// Node is a running storage node.
type Node struct {
	// current is replaced when the node repairs or abandons its store.
	current atomic.Pointer[instance]
	cancel  context.CancelFunc
	done    chan struct{}
	// err is set before done is closed.
	err error
}

// Start opens the data directory and begins to serve. It does not wait for a cluster.
func Start(config Config) (*Node, error) {
	config = config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	first, err := startInstance(config)
	repairer := &storeRepairer{config: config, startTime: time.Now()}
	if isStoreFailure(err) {
		first, err = repairer.attemptRestart(err)
	}
	if isStoreFailure(err) {
		first = newStoppedInstance(config, err)
	} else if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	n := &Node{cancel: cancel, done: make(chan struct{})}
	n.current.Store(first)
	go func() {
		defer close(n.done)
		n.err = n.superviseInstances(ctx, repairer)
	}()
	return n, nil
}

// superviseInstances closes the current instance when ctx ends or the instance fails, and starts another after a store failure.
func (n *Node) superviseInstances(ctx context.Context, repairer *storeRepairer) error {
	for {
		current := n.current.Load()
		select {
		case <-ctx.Done():
			return current.close()
		case <-current.lifetime.Done():
		}
		current.retryFence(ctx)
		failure := errors.Join(context.Cause(current.lifetime), current.close())
		if !isStoreFailure(failure) {
			return failure
		}
		if current.server != nil {
			repairer.config.ListenAddress = current.server.Address()
		}
		next, err := repairer.restartInstance(ctx, failure)
		if err != nil && ctx.Err() != nil {
			return nil
		} else if isStoreFailure(err) {
			next = newStoppedInstance(repairer.config, err) // The disk fails the new store too.
		} else if err != nil {
			return err
		}
		n.current.Store(next)
	}
}

// Close stops the node. It returns the failure that had stopped it, if there was one.
func (n *Node) Close() error {
	n.cancel()
	<-n.done
	return n.err
}

// Done is closed when the node has stopped. Close then returns the cause.
func (n *Node) Done() <-chan struct{} { return n.done }

// GetFailure returns nil unless the node has stopped, or is repairing its store.
func (n *Node) GetFailure() error { return context.Cause(n.current.Load().lifetime) }

// GetStoreState returns the durable state of the store. isOpen is false while the store has not opened.
func (n *Node) GetStoreState() (state wire.StoreState, isOpen bool) {
	if store := n.current.Load().identity; store != nil {
		return store.GetState(), true
	}
	return 0, false
}

// GetAddress returns the advertised address.
func (n *Node) GetAddress() string { return n.current.Load().self.Address }

// GetID returns the node ID, which changes when the node abandons a stale or corrupt store.
func (n *Node) GetID() uint64 { return n.current.Load().self.NodeId }

// GetEngine returns the engine, for inspection. It is closed when the node stops or its store fails, and nil if the store has never opened.
func (n *Node) GetEngine() *engine.Engine { return n.current.Load().engine }

// GetStore returns nil while the node waits for a cluster, or is fenced.
func (n *Node) GetStore() *kvserver.Store {
	if running := n.current.Load().services.Load(); running != nil {
		return running.store
	}
	return nil
}

// GetGossipCache returns nil while the node waits for a cluster, or is fenced.
func (n *Node) GetGossipCache() *gossip.Cache {
	if running := n.current.Load().services.Load(); running != nil {
		return running.gossip
	}
	return nil
}
