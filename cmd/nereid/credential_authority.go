package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/access"
)

func newReplaceAuthorityCommand() *cobra.Command {
	var options accessOptions
	command := &cobra.Command{
		Use:   "replace-ca",
		Short: "Give the cluster a new CA key, and keep trusting the former one",
		Long: `Give the cluster a new CA key, and keep trusting the former one until 'nereid credential retire-ca'.

Running nodes, mounts and Go clients renew their certificates within seconds. Until the
retirement, whoever has the former key can obtain the new one, so keep them off the network.`,
		Args: cobra.NoArgs,
		RunE: bindRun(func(ctx context.Context, _ []string) error {
			return options.runAsAdministrator(ctx, func(ctx context.Context, administrator access.Administrator) error {
				unconfirmedNodes, err := administrator.ReplaceAuthority(ctx)
				if err != nil {
					return err
				}
				return printAuthorityChange(options, unconfirmedNodes,
					"The cluster has a new CA, and still trusts the former one. When 'nereid credential list' shows no outdated credential, run 'nereid credential retire-ca'.")
			})
		}),
	}
	options.addFlags(command.Flags())
	return command
}

func newRetireAuthorityCommand() *cobra.Command {
	var options accessOptions
	var revokesOutdated bool
	command := &cobra.Command{
		Use:   "retire-ca",
		Short: "Refuse the former CA key from now on, and revoke its tokens",
		Args:  cobra.NoArgs,
		RunE: bindRun(func(ctx context.Context, _ []string) error {
			return options.runAsAdministrator(ctx, func(ctx context.Context, administrator access.Administrator) error {
				unconfirmedNodes, err := administrator.RetireAuthority(ctx, revokesOutdated)
				if err != nil {
					return err
				}
				return printAuthorityChange(options, unconfirmedNodes, "The former CA is retired.")
			})
		}),
	}
	command.Flags().BoolVar(&revokesOutdated, "revoke-outdated", false, "revoke the credentials that still have the former CA, except those of the node role")
	options.addFlags(command.Flags())
	return command
}

func printAuthorityChange(options accessOptions, unconfirmedNodes []string, summary string) error {
	if options.printsJSON {
		return printJSON(map[string][]string{"unconfirmed_nodes": unconfirmedNodes})
	}
	fmt.Println(summary)
	if len(unconfirmedNodes) > 0 {
		fmt.Fprintf(os.Stderr, "These nodes have not stored the change, and do so once they reach a peer and can write their credential file: %s\n", strings.Join(unconfirmedNodes, ", "))
	}
	return nil
}
