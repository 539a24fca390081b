package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/net/certificate"
)

type tokenCreateOptions struct {
	accessOptions
	role     string
	lifetime time.Duration
}

func newTokenCommand() *cobra.Command {
	var options tokenCreateOptions
	create := &cobra.Command{
		Use:     "create --role ROLE",
		Short:   "Print a token with which any number of machines can join",
		Example: "  nereid token create --role worker > worker.token",
		Args:    cobra.NoArgs,
		PreRunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("role") {
				return nil // cobra reports the missing flag next
			}
			return certificate.Role(options.role).Validate()
		},
		RunE: bindRun(func(ctx context.Context, _ []string) error { return runTokenCreate(ctx, options) }),
	}
	create.Flags().StringVar(&options.role, "role", "", "`role` of the machines that join: node, admin, worker or read-only")
	addDurationFlag(create.Flags(), &options.lifetime, "lifetime", access.DefaultTokenLifetime, "time after which the token expires")
	options.addFlags(create.Flags())
	requireFlags(create, "role")
	return newGroupCommand("token", "Manage the tokens with which machines join",
		create,
		newAccessListCommand(access.KindToken),
		newAccessRevokeCommand(access.KindToken, "Refuse further joins with a token; its credentials stay valid"))
}

func runTokenCreate(ctx context.Context, options tokenCreateOptions) error {
	protectOutputFile()
	return options.runAsAdministrator(ctx, func(ctx context.Context, administrator access.Administrator) error {
		token, change, err := administrator.CreateToken(ctx, certificate.Role(options.role), options.lifetime)
		if err != nil {
			return err
		}
		if options.printsJSON {
			return printJSON(struct {
				access.Change
				Token string `json:"token"`
			}{change, token.Encode()})
		}
		fmt.Fprintf(os.Stderr, "Token %v has the %s role and expires at %s. Pass it to 'nereid join' on standard input.\n",
			change.ID, change.Role, certificate.FormatTime(change.ExpiryTime))
		_, err = fmt.Println(token.Encode())
		return err
	})
}

// protectOutputFile makes a new file private if the shell has redirected standard output to it. It must
// precede all output, because standard error may be the same file.
func protectOutputFile() {
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		if err := os.Stdout.Chmod(0o600); err != nil {
			fmt.Fprintf(os.Stderr, "The token is secret, and its file may be readable by others: %v\n", err)
		}
	}
}
