package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/cluster/bootstrap"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

type joinOptions struct {
	machine          bootstrap.Machine
	driveDirectories []string
	tokenPath        string
	addresses        []string
	timeout          time.Duration
}

func newJoinCommand() *cobra.Command {
	var options joinOptions
	command := &cobra.Command{
		Use:   "join [--listen-address HOST:PORT] < TOKEN_FILE",
		Short: "Join a cluster with a token, as a node, a worker or an administrator",
		Long: `Generate a private key, obtain a certificate for it with a token, and write this
machine's credential and configuration. The token decides the role. A node also
needs --listen-address. Repeating the command keeps a credential that is still valid,
and every setting whose flag is omitted. An empty value clears an optional setting.`,
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) > 0 { // cobra.NoArgs would print the argument
				return fmt.Errorf("expected no arguments, got %d: pass the token on standard input, because every user can see a command line", len(arguments))
			}
			return nil
		},
	}
	flags := command.Flags()
	command.RunE = bindRun(func(ctx context.Context, _ []string) error {
		if !flags.Changed("data-directory") {
			options.machine.DataDirectory = ""
		}
		for _, name := range []string{"advertise-address", "engine-directory", "failure-domain"} {
			if flag := flags.Lookup(name); flag.Changed && flag.Value.String() == "" {
				options.machine.ClearedKeys = append(options.machine.ClearedKeys, strings.ReplaceAll(name, "-", "_"))
			}
		}
		return runJoin(ctx, options)
	})
	addMachineFlags(command, &options.machine, &options.driveDirectories)
	flags.StringVar(&options.tokenPath, "token-file", "", "`path` of the token (default standard input)")
	flags.StringSliceVar(&options.addresses, "addresses", nil, "comma-separated `HOST:PORT` of some nodes, instead of those in the token")
	addDurationFlag(flags, &options.timeout, "timeout", 30*time.Second, "time to wait for an answer; 0 waits forever")
	return command
}

func runJoin(ctx context.Context, options joinOptions) error {
	text, err := readTokenText(options.tokenPath)
	if err != nil {
		return fmt.Errorf("read the token: %w", err)
	}
	token, err := access.ParseToken(text)
	if err != nil {
		return err
	}
	ctx, cancel := limitDuration(ctx, options.timeout)
	defer cancel()
	if len(options.driveDirectories) > 0 {
		err = joinDrives(ctx, options, token)
	} else {
		err = joinMachine(ctx, options, token)
	}
	if err != nil && options.addresses == nil && (ctx.Err() != nil || errors.Is(err, rpc.ErrNoListener)) {
		return fmt.Errorf("%w; if the nodes that the token names are gone, pass --addresses or create a new token", err)
	}
	return err
}

func joinDrives(ctx context.Context, options joinOptions, token access.Token) error {
	drives, err := options.machine.ListDrives(options.driveDirectories)
	if err != nil {
		return err
	}
	if err := options.machine.JoinDrives(ctx, drives, token, options.addresses); err != nil {
		return err
	}
	fmt.Printf("Joined with a node on each drive. The configuration is in %s.\n%s\n", options.machine.ConfigDirectory, formatStartAdvice(drives))
	return nil
}

func joinMachine(ctx context.Context, options joinOptions, token access.Token) error {
	identity, err := bootstrap.Join(ctx, options.machine, token, options.addresses)
	if err != nil {
		return err
	}
	fmt.Printf("Joined with %v. The configuration is in %s.\n", identity, options.machine.ConfigDirectory)
	switch identity.Role {
	case certificate.RoleNode:
		fmt.Println(startNodeAdvice)
	case certificate.RoleWorker, certificate.RoleReadOnly:
		fmt.Println("Mount the filesystem with 'nereid mount MOUNT_POINT'.")
	}
	return nil
}

func readTokenText(path string) (string, error) {
	if path != "" {
		file, err := os.Open(path)
		if err != nil {
			return "", err
		}
		defer file.Close()
		return config.ReadText(file)
	}
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return config.ReadText(os.Stdin)
	}
	fmt.Fprint(os.Stderr, "Token: ")
	defer fmt.Fprintln(os.Stderr)
	text, err := term.ReadPassword(int(os.Stdin.Fd()))
	return string(text), err
}
