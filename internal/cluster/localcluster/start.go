package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/bootstrap"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/net/certificate"
)

// The default and permitted sizes of a cluster.
const (
	DefaultNodeCount  = 3
	DefaultMountCount = 2
	minimumNodeCount  = 3
	maximumCount      = 1000
)

// launchConcurrency bounds the members that start at once.
const launchConcurrency = 64

// StartConfig configures Start. A nil field keeps the value that an existing
// cluster has, and otherwise selects the default.
type StartConfig struct {
	// NodeCount applies only to a new cluster, because nodes hold data.
	NodeCount  *int
	MountCount *int
	// ErasureCode cannot be changed in an existing cluster.
	ErasureCode *node.ErasureCode
	// NodeFlags and MountFlags are appended to the command lines of the members.
	NodeFlags    []string
	MountFlags   []string
	EnablesDebug *bool
}

func (s StartConfig) validate() error {
	if s.NodeCount != nil && (*s.NodeCount < minimumNodeCount || *s.NodeCount > maximumCount) {
		return fmt.Errorf("the number of nodes must be between %d and %d, got %d", minimumNodeCount, maximumCount, *s.NodeCount)
	}
	if s.MountCount != nil && (*s.MountCount < 0 || *s.MountCount > maximumCount) {
		return fmt.Errorf("the number of mounts must be between 0 and %d, got %d", maximumCount, *s.MountCount)
	}
	if s.ErasureCode != nil {
		return s.ErasureCode.Validate()
	}
	return nil
}

func (s StartConfig) applyTo(state *state) {
	if state.NodeAddresses == nil {
		state.NodeAddresses, state.MountCount = make([]string, DefaultNodeCount), DefaultMountCount
		if s.NodeCount != nil {
			state.NodeAddresses = make([]string, *s.NodeCount)
		}
		if s.ErasureCode != nil {
			state.ErasureCode = *s.ErasureCode
		}
	}
	if s.MountCount != nil {
		state.MountCount = *s.MountCount
	}
	if s.NodeFlags != nil {
		state.NodeFlags = s.NodeFlags
	}
	if s.MountFlags != nil {
		state.MountFlags = s.MountFlags
	}
	if s.EnablesDebug != nil {
		state.EnablesDebug = *s.EnablesDebug
	}
}

// Start creates or restarts the cluster in directory, and returns when every
// node and mount is usable. It resumes and heals members that still run. If it
// fails, it stops the processes that it started and forgets their new flags.
func Start(ctx context.Context, directory string, startConfig StartConfig) (*Cluster, error) {
	if err := startConfig.validate(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, fmt.Errorf("create the cluster directory: %w", err)
	}
	c, err := resolveDirectory(directory)
	if err != nil {
		return nil, err
	}
	return c, c.runLocked(ctx, func() error {
		if err := c.restoreDaemons(ctx); err != nil {
			return err
		}
		previous, previousMounts := c.state, c.listDaemons(KindMount)
		startConfig.applyTo(&c.state)
		if code := cmp.Or(c.state.ErasureCode, node.DefaultErasureCode); startConfig.ErasureCode != nil && cmp.Or(*startConfig.ErasureCode, code) != code {
			return fmt.Errorf("the cluster in %s has the erasure code %s, which cannot be changed", c.directory, code)
		}
		if err := stopDaemons(previousMounts[min(len(previousMounts), c.GetMountCount()):]); err != nil {
			return err
		}
		if err := c.startDaemons(ctx, c.listDaemons(KindNode, KindMount), true); err != nil {
			c.state.NodeFlags, c.state.MountFlags = previous.NodeFlags, previous.MountFlags
			return errors.Join(err, c.saveState())
		}
		return nil
	})
}

// Start starts the member from its disk, unless it is running. A mount is usable
// on return. A node is listening: it cannot wait for peers, which may be down.
func (m Daemon) Start(ctx context.Context) error {
	return m.cluster.runLocked(ctx, func() error { return m.cluster.startDaemons(ctx, []Daemon{m}, false) })
}

// AddNode starts a node with the next index, which then joins the cluster.
func (c *Cluster) AddNode(ctx context.Context) error {
	return c.runLocked(ctx, func() error {
		if !c.state.IsInitialized {
			return fmt.Errorf("the cluster in %s has never started", c.directory)
		}
		index := c.GetNodeCount()
		c.state.NodeAddresses = append(c.state.NodeAddresses, "")
		return c.startDaemons(ctx, c.listDaemons(KindNode)[index:], false)
	})
}

// startDaemons starts the daemons that are not alive, nodes first. If it
// fails, it stops them again.
func (c *Cluster) startDaemons(ctx context.Context, daemons []Daemon, waitsForCluster bool) (err error) {
	deadDaemons := map[Kind][]Daemon{}
	for _, daemon := range daemons {
		if err := daemon.runWithProcess(func(p *process) error {
			if !p.isAlive() {
				deadDaemons[daemon.kind] = append(deadDaemons[daemon.kind], daemon)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	nodes, mounts := deadDaemons[KindNode], deadDaemons[KindMount]
	if err := endProcesses(slices.Concat(nodes, mounts)); err != nil {
		return err
	}

	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	defer func() {
		if err == nil {
			return
		}
		if cause := context.Cause(ctx); cause != nil && !errors.Is(cause, context.DeadlineExceeded) {
			err = cause // the exit of a member explains every later error
		}
		err = errors.Join(err, endProcesses(mounts), endProcesses(nodes))
	}()
	if err := c.launchNodes(ctx, nodes, abort); err != nil {
		return err
	}
	if waitsForCluster {
		if err := c.waitForCluster(ctx); err != nil {
			return fmt.Errorf("wait for the nodes, whose logs are in %s: %w", c.getPath("log"), err)
		}
	}
	if err := c.joinMachines(ctx, certificate.RoleWorker, listMachines(mounts)...); err != nil {
		return err
	}
	return launchDaemons(ctx, mounts, nil, abort)
}

// launchNodes assigns addresses to nodes, records them and launches the nodes.
func (c *Cluster) launchNodes(ctx context.Context, nodes []Daemon, onExit func(error)) error {
	listeners := map[int]*net.TCPListener{}
	for _, daemon := range nodes {
		listener, err := bindListener(c.state.NodeAddresses[daemon.index], func(address string) bool {
			return slices.Contains(c.state.NodeAddresses, address)
		})
		if err != nil {
			return fmt.Errorf("listen for %s: %w", daemon, err)
		}
		defer listener.Close()
		listeners[daemon.index] = listener
		c.state.NodeAddresses[daemon.index] = listener.Addr().String()
	}
	if err := errors.Join(c.saveState(), c.saveClientConfig(), c.initializeFirstNode()); err != nil {
		return err
	}
	// A new node can join only through one that runs.
	nodesByCredential := map[bool][]Daemon{}
	for _, daemon := range nodes {
		isJoined := hasCredential(daemon.getMachine())
		nodesByCredential[isJoined] = append(nodesByCredential[isJoined], daemon)
	}
	if err := launchDaemons(ctx, nodesByCredential[true], listeners, onExit); err != nil {
		return err
	}
	if err := c.joinMachines(ctx, certificate.RoleNode, listMachines(nodesByCredential[false])...); err != nil {
		return err
	}
	return launchDaemons(ctx, nodesByCredential[false], listeners, onExit)
}

func launchDaemons(ctx context.Context, daemons []Daemon, listeners map[int]*net.TCPListener, onExit func(error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(launchConcurrency)
	for _, daemon := range daemons {
		if ctx.Err() != nil {
			group.Go(ctx.Err)
			break
		}
		group.Go(func() error { return daemon.launch(ctx, listeners[daemon.index], onExit) })
	}
	return group.Wait()
}

// listAddresses returns the addresses of the nodes that have one.
func (c *Cluster) listAddresses() []string {
	return slices.DeleteFunc(slices.Clone(c.state.NodeAddresses), func(address string) bool { return address == "" })
}

// saveClientConfig updates the addresses in client.toml, and keeps a timeout that the user has set.
func (c *Cluster) saveClientConfig() error {
	existing, _ := config.Load(c.GetConfigPath()) // an absent or invalid file is replaced
	return config.WriteTOML(c.GetConfigPath(), config.Client{
		Addresses: c.listAddresses(),
		Timeout:   existing.Timeout,
	})
}

// waitForCluster waits until every range is available, and gives the cluster directory the credential of an administrator.
func (c *Cluster) waitForCluster(ctx context.Context) error {
	client, err := c.dialNodes(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := node.WaitUntilUsable(ctx, client.RPC, c.state.NodeAddresses); err != nil {
		return err
	}
	if err := c.joinMachines(ctx, certificate.RoleAdmin, bootstrap.Machine{ConfigDirectory: c.directory, Name: "admin"}); err != nil {
		return err
	}
	c.state.IsInitialized = true
	return errors.Join(c.saveState(), c.saveClientConfig())
}
