package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/certificate"
	"github.com/nereidfs/nereid/internal/config"
	"github.com/nereidfs/nereid/internal/node"
)

var errRestartRequested = errors.New("an administrator requested a restart")

type nodeOptions struct {
	daemon               daemonOptions
	node                 node.Config
	certificateDirectory string
}

func newNodeCommand() *cobra.Command {
	var options nodeOptions
	command := &cobra.Command{
		Use:   "node --data-directory DIRECTORY --listen-address HOST:PORT --certificate-directory DIRECTORY",
		Short: "Run one storage node",
		Long: `Run one storage node in the foreground.

A node with an empty data directory waits for 'nereid init', or joins an
existing cluster through --join.`,
		Args: cobra.NoArgs,
		RunE: bindRun(func(ctx context.Context, _ []string) error { return runNode(ctx, options) }),
	}
	flags := command.Flags()
	flags.StringVar(&options.node.DataDirectory, "data-directory", "", "`directory` that holds all state of the node")
	flags.StringVar(&options.node.ListenAddress, "listen-address", "", "`HOST:PORT` on which to listen")
	flags.StringVar(&options.certificateDirectory, "certificate-directory", "", "`directory` with ca.crt, node.crt and node.key")
	flags.StringVar(&options.node.AdvertiseAddress, "advertise-address", "", "`HOST:PORT` that peers and clients dial (default --listen-address)")
	flags.StringSliceVar(&options.node.JoinAddresses, "join", nil, "comma-separated `HOST:PORT` of members of an existing cluster")
	flags.StringVar(&options.node.FailureDomain, "failure-domain", "", "`name` shared by nodes that fail together, such as a rack")
	flags.BoolVar(&options.node.TrustsCopiedDirectory, "trust-copied-directory", false, "serve from a copied data directory without waiting for every peer; an outdated copy can then lose writes")
	addDurationFlag(flags, &options.node.RepairDelay, "repair-delay", node.DefaultRepairDelay, "time after which the replicas of an unreachable node are rebuilt elsewhere")
	addDurationFlag(flags, &options.node.ScrubInterval, "scrub-interval", node.DefaultScrubInterval, "time between two verifications of all checksums on the disk")
	addSizeFlag(flags, &options.node.CapacityBytes, "capacity", 0, "disk space that the node may use (default: the whole filesystem)")
	addSizeFlag(flags, &options.node.CacheBytes, "cache-size", 0, "memory for cached keys (default: automatic)")
	addSizeFlag(flags, &options.node.SplitBytes, "split-size", 0, "size at which a range splits (default: automatic)")
	options.daemon.addFlags(flags, defaultNodeMemoryTarget)
	requireFlags(command, "data-directory", "listen-address", "certificate-directory")
	command.AddCommand(newNodeOperationCommands()...)
	return command
}

func (o *nodeOptions) validate() error {
	if o.node.DataDirectory == "" {
		return errors.New("--data-directory must not be empty")
	}
	if err := config.ValidateAddresses(o.node.JoinAddresses...); err != nil {
		return fmt.Errorf("--join: %w", err)
	}
	host, _, err := net.SplitHostPort(o.node.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen-address: %w", err)
	}
	if o.node.AdvertiseAddress == "" {
		if host == "" || net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("--advertise-address is required, because peers cannot dial --listen-address %s", o.node.ListenAddress)
		}
	} else if err := config.ValidateAddresses(o.node.AdvertiseAddress); err != nil {
		return fmt.Errorf("--advertise-address: %w", err)
	}
	return nil
}

func runNode(ctx context.Context, options nodeOptions) (err error) {
	if err := options.validate(); err != nil {
		return err
	}
	nodeConfig := options.node
	if nodeConfig.ServerTLS, err = certificate.LoadServerTLS(options.certificateDirectory); err != nil {
		return err
	}
	if nodeConfig.ClientTLS, err = certificate.LoadClientTLS(options.certificateDirectory, certificate.RoleNode); err != nil {
		return err
	}
	daemon, err := startDaemon(options.daemon)
	if err != nil {
		return err
	}
	nodeConfig.Network, nodeConfig.Logger = daemon.network, daemon.logger
	nodeConfig.OnFatal = func(err error) {
		daemon.logger.Error("stopping after a fatal error", "error", err)
		os.Exit(exitFailure)
	}

	ctx, stop := catchInterrupt(ctx)
	defer stop()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	nodeConfig.OnRestartRequest = func() { cancel(errRestartRequested) }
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
