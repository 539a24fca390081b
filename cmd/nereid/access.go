package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/net/certificate"
)

// accessOptions are common to the subcommands of token and credential.
type accessOptions struct {
	connection connectionOptions
	printsJSON bool
	timeout    time.Duration
}

func (o *accessOptions) addFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&o.printsJSON, "json", false, "print JSON")
	addDurationFlag(flags, &o.timeout, "timeout", 30*time.Second, "time to wait for an answer; 0 waits forever")
	o.connection.addFlags(flags)
}

func (o *accessOptions) runAsAdministrator(ctx context.Context, run func(context.Context, access.Administrator) error) error {
	ctx, cancel := limitDuration(ctx, o.timeout)
	defer cancel()
	client, err := o.connection.dialCluster(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	return run(ctx, access.Administrator{Client: client.RPC, Addresses: client.Addresses})
}

func newAccessListCommand(kind access.Kind) *cobra.Command {
	var options accessOptions
	command := &cobra.Command{
		Use:   "list",
		Short: fmt.Sprintf("List the %ss, oldest first", kind),
		Args:  cobra.NoArgs,
		RunE:  bindRun(func(ctx context.Context, _ []string) error { return runAccessList(ctx, options, kind) }),
	}
	options.addFlags(command.Flags())
	return command
}

func runAccessList(ctx context.Context, options accessOptions, kind access.Kind) error {
	return options.runAsAdministrator(ctx, func(ctx context.Context, administrator access.Administrator) error {
		entries, err := administrator.ListEntries(ctx, kind)
		if err != nil {
			return err
		}
		if options.printsJSON {
			return printJSON(entries)
		}
		return printAccessEntries(kind, entries)
	})
}

func printAccessEntries(kind access.Kind, entries []access.Entry) error {
	table := newTable(os.Stdout)
	printRow := func(commonColumns, credentialColumns string) {
		if kind == access.KindCredential {
			commonColumns += "\t" + credentialColumns
		}
		fmt.Fprintln(table, commonColumns)
	}
	printRow("ID\tROLE\tSTATE\tCREATED\tEXPIRES", "TOKEN\tNAME\tADDRESS")
	for _, entry := range entries {
		tokenID := "-"
		if entry.TokenID != 0 {
			tokenID = entry.TokenID.String()
		}
		printRow(fmt.Sprintf("%v\t%s\t%s\t%s\t%s", entry.ID, entry.Role, entry.State, certificate.FormatTime(entry.CreationTime), certificate.FormatTime(entry.ExpiryTime)),
			tokenID+"\t"+entry.Name+"\t"+entry.Address)
	}
	return table.Flush()
}

func newAccessRevokeCommand(kind access.Kind, description string) *cobra.Command {
	var options accessOptions
	command := &cobra.Command{
		Use:   "revoke ID",
		Short: description,
		Args:  cobra.ExactArgs(1),
		RunE: bindRun(func(ctx context.Context, arguments []string) error {
			return runAccessRevoke(ctx, options, kind, arguments[0])
		}),
	}
	options.addFlags(command.Flags())
	return command
}

func runAccessRevoke(ctx context.Context, options accessOptions, kind access.Kind, idText string) error {
	id, err := certificate.ParseID(idText)
	if err != nil {
		return fmt.Errorf("%w; 'nereid %s list' shows the IDs", err, kind)
	}
	return options.runAsAdministrator(ctx, func(ctx context.Context, administrator access.Administrator) error {
		change, err := administrator.Revoke(ctx, kind, id)
		if err != nil {
			return err
		}
		if options.printsJSON {
			return printJSON(change)
		}
		fmt.Printf("Revoked %s %s %v\n", change.Role, kind, id)
		if len(change.UnconfirmedNodes) > 0 {
			fmt.Fprintf(os.Stderr, "These nodes did not answer, and enforce the revocation once they reach a peer: %s\n", strings.Join(change.UnconfirmedNodes, ", "))
		}
		return nil
	})
}
