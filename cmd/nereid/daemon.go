package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	_ "net/http/pprof" // registers its handlers with http.DefaultServeMux
	"os"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	systemd "github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/pflag"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/cluster/localcluster"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

const (
	mutexProfileFraction = 100
	blockProfileRate     = 100 * time.Microsecond
	httpHeaderTimeout    = 10 * time.Second
	minReadCacheBytes    = 16 << 20
)

// daemonOptions are common to the long-running commands, node and mount.
type daemonOptions struct {
	logLevel       slog.Level
	logsJSON       bool
	metricsAddress string
	memoryTarget   int64
	readCacheBytes int64
	debugAddress   string
	controlPath    string
}

func (o *daemonOptions) addFlags(flags *pflag.FlagSet, defaultMemoryTarget int64) {
	addSizeFlagWithMinimum(flags, &o.memoryTarget, "memory-target", defaultMemoryTarget, minMemoryTarget, "memory above which garbage is collected more often; not a hard limit")
	addSizeFlagWithMinimum(flags, &o.readCacheBytes, "read-cache-size", 0, minReadCacheBytes, "most memory for cached bytes of files (default: a quarter of the memory, while that is available)")
	flags.TextVar(&o.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	flags.BoolVar(&o.logsJSON, "log-json", false, "log one JSON object per line, instead of key=value pairs")
	flags.StringVar(&o.metricsAddress, "metrics-address", "", "`HOST:PORT` on which to serve Prometheus metrics at /metrics, without authentication")
	flags.StringVar(&o.debugAddress, "debug-address", "", "`HOST:PORT` on which to serve net/http/pprof and /metrics, without authentication")
	flags.StringVar(&o.controlPath, localcluster.ControlFlag, "", "set by cluster start")
	flags.Lookup(localcluster.ControlFlag).Hidden = true
}

func (o *daemonOptions) getMaxReadCacheBytes() int64 { return cmp.Or(o.readCacheBytes, math.MaxInt64) }

// daemon is the environment of a node or mount process.
type daemon struct {
	logger       *slog.Logger
	network      rpc.Network
	debugAddress string
	// metricsSource is set once the node or mount runs.
	metricsSource atomic.Pointer[func(metrics.Writer)]
	// child is nil unless the process belongs to a local cluster.
	child *localcluster.Child
	// programPath is what a restart executes.
	programPath string
}

func startDaemon(options daemonOptions) (*daemon, error) {
	configureGC(options.memoryTarget)
	// A closed log pipe must fail only the write. Unlike signal.Ignore, this is not inherited by other programs.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	programPath, err := findProgramPath()
	if err != nil {
		return nil, err
	}
	d := &daemon{
		programPath: programPath,
		logger:      options.newLogger(),
		network:     rpc.TCPNetwork{},
	}
	if options.controlPath != "" {
		d.child = localcluster.AttachChild(options.controlPath, d.logger)
		d.network = d.child.Network
	}
	router := http.NewServeMux()
	router.Handle("GET /metrics", metrics.NewHandler(d.writeMetrics))
	if options.metricsAddress != "" {
		if _, err := d.serveHTTP("metrics", options.metricsAddress, router); err != nil {
			return nil, fmt.Errorf("--metrics-address: %w", err)
		}
	}
	if options.debugAddress == "" {
		return d, nil
	}
	http.Handle("/metrics", router)
	if d.debugAddress, err = d.serveHTTP("profiles", options.debugAddress, http.DefaultServeMux); err != nil {
		return nil, fmt.Errorf("--debug-address: %w", err)
	}
	runtime.SetMutexProfileFraction(mutexProfileFraction)
	runtime.SetBlockProfileRate(int(blockProfileRate))
	return d, nil
}

func (o *daemonOptions) newLogger() *slog.Logger {
	handlerOptions := &slog.HandlerOptions{Level: o.logLevel}
	if o.logsJSON {
		return slog.New(slog.NewJSONHandler(os.Stderr, handlerOptions))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, handlerOptions))
}

// serveHTTP serves until the process exits. It returns address with the assigned port.
func (d *daemon) serveHTTP(subject, address string, handler http.Handler) (string, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", err
	}
	d.logger.Info("serving "+subject, "address", listener.Addr().String())
	server := &http.Server{Handler: handler, ReadHeaderTimeout: httpHeaderTimeout}
	go func() { d.logger.Error("stopped serving "+subject, "error", server.Serve(listener)) }()
	return listener.Addr().String(), nil
}

func (d *daemon) exportMetrics(writeMetrics func(metrics.Writer)) {
	d.metricsSource.Store(&writeMetrics)
}

func (d *daemon) writeMetrics(w metrics.Writer) {
	w.WriteGauge("build_info", "The version of the binary.", 1, "version", getVersion())
	if writeMetrics := d.metricsSource.Load(); writeMetrics != nil {
		(*writeMetrics)(w)
	}
}

func (d *daemon) reportReady(attributes ...any) {
	d.logger.Info("ready", append(attributes, "version", getVersion())...)
	if _, err := systemd.SdNotify(false, systemd.SdNotifyReady); err != nil {
		d.logger.Warn("notifying the service manager failed", "error", err)
	}
	if d.child == nil {
		return
	}
	if err := d.child.ReportReady(d.debugAddress); err != nil {
		d.logger.Warn("the starting command has exited", "error", err)
	}
}
