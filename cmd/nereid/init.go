package main

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/certificate"
	"github.com/nereidfs/nereid/internal/config"
	"github.com/nereidfs/nereid/internal/connection"
	"github.com/nereidfs/nereid/internal/node"
	"github.com/nereidfs/nereid/internal/rpc"
)

type initOptions struct {
	client     config.Client
	outputPath string
	timeout    time.Duration
}

func newInitCommand() *cobra.Command {
	var options initOptions
	command := &cobra.Command{
		Use:   "init --addresses HOST:PORT,... --certificate-directory DIRECTORY",
		Short: "Create a cluster on waiting nodes and write client.toml",
		Long: `Create a cluster on nodes that run with empty data directories, wait until it
is usable, and write the client configuration. Repeating the command is safe.`,
		Args: cobra.NoArgs,
		RunE: bindRun(func(ctx context.Context, _ []string) error { return runInit(ctx, options) }),
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.client.Addresses, "addresses", nil, "comma-separated `HOST:PORT` of all initial nodes")
	flags.StringVar(&options.client.CertificateDirectory, "certificate-directory", "", "`directory` with ca.crt, admin.crt and admin.key")
	flags.StringVar(&options.outputPath, "output", "client.toml", "`path` of the client configuration to write")
	addDurationFlag(flags, &options.timeout, "timeout", 2*time.Minute, "time to wait for the nodes; 0 waits forever")
	requireFlags(command, "addresses", "certificate-directory")
	return command
}

func runInit(ctx context.Context, options initOptions) error {
	if err := options.client.Validate(); err != nil {
		return err
	}
	rpcClient, err := connection.NewRPCClient(options.client.CertificateDirectory, certificate.RoleAdmin, rpc.TCPNetwork{}, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer rpcClient.Close()
	ctx, cancel := limitDuration(ctx, options.timeout)
	defer cancel()
	if err := node.Initialize(ctx, rpcClient, options.client.Addresses); err != nil {
		return err
	}

	if options.client.CertificateDirectory, err = convertToConfigPath(options.client.CertificateDirectory, options.outputPath); err != nil {
		return err
	}
	if err := config.WriteTOML(options.outputPath, options.client); err != nil {
		return fmt.Errorf("the cluster is initialized, but --output cannot be written: %w", err)
	}
	fmt.Printf("The cluster is usable; its client configuration is %s\n", options.outputPath)
	return nil
}

// convertToConfigPath makes path relative to the file at configPath if it is
// beside or below that file, so that both can be copied to another machine.
// Otherwise it makes path absolute.
func convertToConfigPath(path, configPath string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	configDirectory, err := filepath.Abs(filepath.Dir(configPath))
	if err != nil {
		return "", err
	}
	if relativePath, err := filepath.Rel(configDirectory, path); err == nil && filepath.IsLocal(relativePath) {
		return relativePath, nil
	}
	return path, nil
}
