package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	// minCapacityBytes leaves an empty node more than the space below which it is full.
	minCapacityBytes = 32 << 20
	minSplitBytes    = 1 << 20
	// defaultMarkerDirectoryName is beside the credential, whose directory is writable and outlasts the data disk.
	defaultMarkerDirectoryName = "markers"
)

var errRestartRequested = errors.New("an administrator requested a restart")

type nodeOptions struct {
	daemon         daemonOptions
	node           node.Config
	configPath     string
	credentialPath string
	// maxClockSkew bounds a random offset of the wall clock. Only the soak sets it, because
	// the processes of one machine share a clock. See journal/design/snapshot-access.md.
	maxClockSkew time.Duration
}

func newNodeCommand() *cobra.Command {
	var options nodeOptions
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one storage node",
		Long: `Run one storage node in the foreground, as 'nereid init' or 'nereid join' has
configured it. Each flag is also a key of node.toml, with underscores, and
overrides that key. A node with an empty data directory joins as a new member.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	command.RunE = bindRun(func(ctx context.Context, _ []string) error {
		if err := applyNodeFile(options.configPath, flags); err != nil {
			return err
		}
		return runNode(ctx, options)
	})
	options.addFlags(flags)
	command.AddCommand(newNodeOperationCommands()...)
	command.AddCommand(newNodeRestoreCommand(), newNodeResetCommand())
	return command
}

// applyNodeFile sets the unset flags of nodeOptions from the node.toml at path.
func applyNodeFile(path string, flags *pflag.FlagSet) error {
	return config.ApplyToFlags(path, flags, "data_directory", "engine_directory", "credential")
}

func (o *nodeOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.configPath, "config", filepath.Join(config.DefaultDirectory, config.NodeFileName), "`path` of node.toml")
	flags.StringVar(&o.credentialPath, "credential", "", "`path` of the credential (default "+config.CredentialFileName+" beside --config)")
	addNodeLocationFlags(flags, &o.node.DataDirectory, &o.node.EngineDirectory, &o.node.ListenAddress, &o.node.AdvertiseAddress, &o.node.FailureDomain)
	flags.StringSliceVar(&o.node.JoinAddresses, "join", nil, "comma-separated `HOST:PORT` of members of an existing cluster")
	flags.BoolVar(&o.node.TrustsCopiedDirectory, "trust-copied-directory", false, "serve from a copied data directory without waiting for every peer; an outdated copy can then lose writes")
	flags.StringVar(&o.node.MarkerDirectory, "marker-directory", os.Getenv("CACHE_DIRECTORY"), "`directory` on another disk, which reveals a rollback of the data directory to a snapshot (default $CACHE_DIRECTORY, or "+defaultMarkerDirectoryName+" beside the credential)")
	addDurationFlagWithMinimum(flags, &o.node.RepairDelay, "repair-delay", node.DefaultRepairDelay, time.Second, "time after which the replicas of an unreachable node are rebuilt elsewhere")
	addDurationFlagWithMinimum(flags, &o.node.ScrubInterval, "scrub-interval", node.DefaultScrubInterval, time.Second, "time between two verifications of all checksums on the disk")
	addDurationFlagWithMinimum(flags, &o.node.CertificateLifetime, "certificate-lifetime", access.DefaultCertificateLifetime, access.MinCertificateLifetime,
		"validity of the certificates that this node issues; each is renewed after a third of it")
	addSizeFlagWithMinimum(flags, &o.node.CapacityBytes, "capacity", 0, minCapacityBytes, "disk space that the node may use (default: the whole filesystem)")
	addSizeFlagWithMinimum(flags, &o.node.CacheBytes, "cache-size", 0, engine.MinCacheBytes, "memory for cached keys (default: automatic)")
	addSizeFlagWithMinimum(flags, &o.node.SplitBytes, "split-size", 0, minSplitBytes, "size at which a range splits (default: automatic)")
	addDurationFlag(flags, &o.maxClockSkew, "simulated-clock-skew", 0, "for tests, the bound of a random offset of the clock")
	cobra.CheckErr(flags.MarkHidden("simulated-clock-skew"))
	o.daemon.addFlags(flags, defaultNodeMemoryTarget)
}

// addNodeLocationFlags adds the settings that init and join write to node.toml.
func addNodeLocationFlags(flags *pflag.FlagSet, dataDirectory, engineDirectory, listenAddress, advertiseAddress, failureDomain *string) {
	flags.StringVar(dataDirectory, "data-directory", config.DefaultDataDirectory, "`directory` that holds the data of the node")
	flags.StringVar(engineDirectory, "engine-directory", "", "`directory` on a faster device for the keys and the log of a new node (default: within --data-directory)")
	flags.StringVar(listenAddress, "listen-address", "", "`HOST:PORT` on which the node listens")
	flags.StringVar(advertiseAddress, "advertise-address", "", "`HOST:PORT` that peers and clients dial (default --listen-address)")
	flags.StringVar(failureDomain, "failure-domain", "", "`name` shared by nodes that fail together, such as a rack (default: the host of the advertised address)")
}

func (o *nodeOptions) validate() error {
	if o.node.DataDirectory == "" {
		return errors.New("--data-directory must not be empty")
	}
	if err := config.ValidateAddresses(o.node.JoinAddresses...); err != nil {
		return fmt.Errorf("--join: %w", err)
	}
	return config.ValidateNodeAddresses(o.node.ListenAddress, o.node.AdvertiseAddress)
}

func runNode(ctx context.Context, options nodeOptions) (err error) {
	if err := options.validate(); err != nil {
		return err
	}
	nodeConfig := options.node
	nodeConfig.Clock = clock.WithWallOffset(clock.NewSystem(), rand.N(2*options.maxClockSkew+1)-options.maxClockSkew)
	credentialPath := cmp.Or(options.credentialPath, filepath.Join(filepath.Dir(options.configPath), config.CredentialFileName))
	nodeConfig.MarkerDirectory = cmp.Or(nodeConfig.MarkerDirectory, filepath.Join(filepath.Dir(credentialPath), defaultMarkerDirectoryName))
	if nodeConfig.Credential, err = certificate.LoadCredential(credentialPath); err != nil {
		return err
	}
	if identity := nodeConfig.Credential.GetIdentity(); identity.Role != certificate.RoleNode {
		return fmt.Errorf("a node cannot run with %v in %s: join with a token of the node role", identity, credentialPath)
	}
	relaxMonitorThread()
	daemon, err := startDaemon(options.daemon)
	if err != nil {
		return err
	}
	nodeConfig.Network, nodeConfig.Logger, nodeConfig.Version = daemon.network, daemon.logger, getVersion()
	nodeConfig.MaxReadCacheBytes = options.daemon.getMaxReadCacheBytes()
	nodeConfig.OnFatal = func(err error) {
		daemon.logger.Error("stopping after a fatal error", "error", err)
		os.Exit(exitFailure)
	}

	ctx, stop := catchInterrupt(ctx)
	defer stop()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	nodeConfig.OnRestartRequest = func() { cancel(errRestartRequested) }
	renewer := access.Renewer{Credential: nodeConfig.Credential, Lifetime: nodeConfig.CertificateLifetime, Logger: daemon.logger}
	if err := renewer.RenewIfDue(ctx); err != nil {
		return err
	}
	go renewer.Run(ctx)
	runningNode, err := node.Start(nodeConfig)
	if err != nil {
		return err
	}
	daemon.exportMetrics(runningNode.WriteMetrics)
	daemon.reportReady("address", runningNode.GetAddress(), "data_directory", nodeConfig.DataDirectory)
	select {
	case <-ctx.Done():
	case <-runningNode.Done():
	}
	if err := runningNode.Close(); err != nil || !errors.Is(context.Cause(ctx), errRestartRequested) {
		return err
	}
	return daemon.restartProcess()
}
