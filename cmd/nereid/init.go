package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/coreos/go-systemd/v22/unit"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/cluster/bootstrap"
	"github.com/nereidfs/nereid/internal/cluster/node"
)

const startNodeAdvice = "Start the node with 'systemctl enable --now nereid-node', or run 'nereid node'."

type initOptions struct {
	machine          bootstrap.Machine
	driveDirectories []string
	nodeCount        int
	erasureCode      node.ErasureCode
	tokenLifetime    time.Duration
}

func newInitCommand() *cobra.Command {
	var options initOptions
	command := &cobra.Command{
		Use:   "init --listen-address HOST:PORT",
		Short: "Make this machine the first node of a new cluster, and print a token for the others",
		Long: `Create the certificate authority of a new cluster, write this machine's credential
and configuration, and print a token with which the other nodes join.

The cluster forms by itself once --nodes nodes have joined and run 'nereid node'.`,
		Example: "  nereid init --listen-address 10.0.0.1:7400 > node.token",
		Args:    cobra.NoArgs,
		RunE:    bindRun(func(context.Context, []string) error { return runInit(options) }),
	}
	flags := command.Flags()
	addMachineFlags(command, &options.machine, &options.driveDirectories)
	flags.IntVar(&options.nodeCount, "nodes", 3, "number of nodes, this one included, over which the cluster first spreads its ranges")
	addErasureCodeFlag(flags, &options.erasureCode)
	addDurationFlag(flags, &options.tokenLifetime, "token-lifetime", access.DefaultTokenLifetime, "time after which the token expires")
	requireFlags(command, "listen-address")
	return command
}

func addErasureCodeFlag(flags *pflag.FlagSet, code *node.ErasureCode) {
	flags.StringVar((*string)(code), "erasure-code", string(node.DefaultErasureCode), "`code` for the large files of a new cluster: 4+2 (from 6 nodes on), 5+3 (from 8 on), or off for three copies")
}

// addMachineFlags adds the flags that init and join share.
func addMachineFlags(command *cobra.Command, machine *bootstrap.Machine, driveDirectories *[]string) {
	flags := command.Flags()
	hostname, _ := os.Hostname() // an empty name is reported later
	flags.StringVar(&machine.ConfigDirectory, "config-directory", config.DefaultDirectory, "`directory` to which the credential and the configuration are written")
	flags.StringVar(&machine.Name, "name", hostname, "`name` of this machine in 'nereid credential list'")
	addNodeLocationFlags(flags, &machine.DataDirectory, &machine.EngineDirectory, &machine.ListenAddress, &machine.AdvertiseAddress, &machine.FailureDomain)
	flags.StringSliceVar(driveDirectories, "drives", nil, "comma-separated data `directories`, for one node on each, on consecutive ports from that of --listen-address")
	command.MarkFlagsMutuallyExclusive("drives", "data-directory")
}

func formatStartAdvice(drives []bootstrap.Machine) string {
	var units []string
	for _, drive := range drives {
		units = append(units, "'nereid-node@"+unit.UnitNamePathEscape(drive.DataDirectory)+"'")
	}
	return "Start with: systemctl enable --now " + strings.Join(units, " ")
}

func runInit(options initOptions) error {
	protectOutputFile()
	advice := startNodeAdvice
	if len(options.driveDirectories) > 0 {
		drives, err := options.machine.ListDrives(options.driveDirectories)
		if err != nil {
			return err
		}
		options.machine, advice = drives[0], formatStartAdvice(drives[:1])+"\nFor the other drives, run 'nereid join' here with the same addresses and directories."
	}
	token, err := bootstrap.Initialize(options.machine, options.nodeCount, options.erasureCode, options.tokenLifetime)
	if err != nil {
		return err
	}
	if _, err := fmt.Println(token.Encode()); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, `Wrote the credential and the configuration to %s.
%s
Then, within %v, set up at least %d more nodes with the token, which is secret:
  nereid join --listen-address HOST:PORT < TOKEN_FILE
`, options.machine.ConfigDirectory, advice, options.tokenLifetime, options.nodeCount-1)
	return nil
}
