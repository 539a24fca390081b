package main

import (
	"fmt"
	"io"
	"log/slog"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nereidfs/nereid/internal/certificate"
	"github.com/nereidfs/nereid/internal/connection"
	"github.com/nereidfs/nereid/internal/rpc"
)

// connectObserver returns a client for the calls of package monitor, and the configured addresses.
func (o *connectionOptions) connectObserver() (*rpc.Client, []string, error) {
	clientConfig, err := o.loadConfig()
	if err != nil {
		return nil, nil, err
	}
	rpcClient, err := connection.NewRPCClient(clientConfig.CertificateDirectory, certificate.RoleWorker, rpc.TCPNetwork{}, slog.New(slog.DiscardHandler))
	return rpcClient, clientConfig.Addresses, err
}

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

func formatBytes[T int64 | uint64 | float64](byteCount T) string {
	return humanize.IBytes(uint64(byteCount))
}

// formatSeconds shows about three digits, and a hyphen for a value that was not measured.
func formatSeconds(seconds float64) string {
	switch duration := time.Duration(seconds * float64(time.Second)).Abs(); {
	case duration == 0:
		return "-"
	case duration < 10*time.Millisecond:
		return fmt.Sprintf("%.2f ms", seconds*1000)
	case duration < time.Second:
		return fmt.Sprintf("%.0f ms", seconds*1000)
	default:
		return fmt.Sprintf("%.1f s", seconds)
	}
}
