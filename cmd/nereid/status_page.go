package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/nereidfs/nereid/internal/cluster/statuspage"
)

type statusPageOptions struct {
	connection    connectionOptions
	listenAddress string
	hostNames     []string
}

func newStatusPageCommand() *cobra.Command {
	var options statusPageOptions
	command := &cobra.Command{
		Use:   "status-page",
		Short: "Serve a read-only web page about the cluster",
		Long: `Serve a read-only web page about the cluster, until SIGINT or SIGTERM. The page
has no authentication: whoever reaches --listen-address can read it.`,
		Args: cobra.NoArgs,
		RunE: bindRun(func(ctx context.Context, _ []string) error { return runStatusPage(ctx, options) }),
	}
	flags := command.Flags()
	flags.StringVar(&options.listenAddress, "listen-address", "127.0.0.1:7480", "`HOST:PORT` on which to serve the page")
	flags.StringSliceVar(&options.hostNames, "allowed-hosts", nil, "comma-separated host `names` that a URL of the page may have, besides localhost and IP addresses")
	options.connection.addFlags(flags)
	return command
}

func runStatusPage(ctx context.Context, options statusPageOptions) error {
	client, err := options.connection.dialCluster(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	// net.Listen takes an empty address as all interfaces.
	if options.listenAddress == "" {
		return errors.New("--listen-address must not be empty")
	}
	listener, err := net.Listen("tcp", options.listenAddress)
	if err != nil {
		return fmt.Errorf("--listen-address: %w", err)
	}
	ctx, stop := catchInterrupt(ctx)
	defer stop()
	page := statuspage.New(client.RPC, client.Addresses)
	go page.Run(ctx)
	server := &http.Server{Handler: page.NewHandler(options.hostNames), ReadHeaderTimeout: httpHeaderTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	fmt.Printf("http://%s/\n", listener.Addr())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
