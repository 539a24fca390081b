package main

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof" // registers its handlers with http.DefaultServeMux
	"os"
	"runtime"
	"time"

	"github.com/spf13/pflag"

	"github.com/nereidfs/nereid/internal/localcluster"
	"github.com/nereidfs/nereid/internal/rpc"
)

const (
	mutexProfileFraction = 100
	blockProfileRate     = 100 * time.Microsecond
)

// daemonOptions are common to the long-running commands, node and mount.
type daemonOptions struct {
	logLevel     slog.Level
	memoryTarget int64
	debugAddress string
	controlPath  string
}

func (o *daemonOptions) addFlags(flags *pflag.FlagSet, defaultMemoryTarget int64) {
	addSizeFlag(flags, &o.memoryTarget, "memory-target", defaultMemoryTarget, "memory above which garbage is collected more often; not a hard limit")
	flags.TextVar(&o.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	flags.StringVar(&o.debugAddress, "debug-address", "", "`HOST:PORT` on which to serve net/http/pprof, without authentication")
	flags.StringVar(&o.controlPath, localcluster.ControlFlag, "", "set by cluster start")
	flags.Lookup(localcluster.ControlFlag).Hidden = true
}

// daemon is the environment of a node or mount process.
type daemon struct {
	logger       *slog.Logger
	network      rpc.Network
	debugAddress string
	// child is nil unless the process belongs to a local cluster.
	child *localcluster.Child
}

func startDaemon(options daemonOptions) (*daemon, error) {
	configureGC(options.memoryTarget)
	d := &daemon{
		logger:  slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: options.logLevel})),
		network: rpc.TCPNetwork{},
	}
	if options.controlPath != "" {
		d.child = localcluster.AttachChild(options.controlPath, d.logger)
		d.network = d.child.Network
	}
	if options.debugAddress == "" {
		return d, nil
	}
	listener, err := net.Listen("tcp", options.debugAddress)
	if err != nil {
		return nil, fmt.Errorf("--debug-address: %w", err)
	}
	d.debugAddress = listener.Addr().String()
	runtime.SetMutexProfileFraction(mutexProfileFraction)
	runtime.SetBlockProfileRate(int(blockProfileRate))
	d.logger.Info("serving profiles", "address", d.debugAddress)
	go func() { d.logger.Error("debug server stopped", "error", http.Serve(listener, nil)) }()
	return d, nil
}

func (d *daemon) reportReady(attributes ...any) {
	d.logger.Info("ready", append(attributes, "version", getVersion())...)
	if d.child == nil {
		return
	}
	if err := d.child.ReportReady(d.debugAddress); err != nil {
		d.logger.Warn("the starting command has exited", "error", err)
	}
}
