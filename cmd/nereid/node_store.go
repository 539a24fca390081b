package main

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/pflag"

	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// storeOptions locates the store of a stopped node.
type storeOptions struct {
	flags           *pflag.FlagSet
	configPath      string
	dataDirectory   string
	engineDirectory string
}

func (o *storeOptions) addFlags(flags *pflag.FlagSet) {
	o.flags = flags
	flags.StringVar(&o.configPath, "config", filepath.Join(config.DefaultDirectory, config.NodeFileName), "`path` of node.toml")
	flags.StringVar(&o.dataDirectory, "data-directory", "", "`directory` that holds the data of the node (default: that of --config)")
	flags.StringVar(&o.engineDirectory, "engine-directory", "", "`directory` that holds the engine, if that is separate (default: that of --config)")
}

// buildConfig reads node.toml only without --data-directory.
func (o *storeOptions) buildConfig() (node.Config, error) {
	var options nodeOptions
	if o.flags.Changed("data-directory") {
		options.node.DataDirectory = o.dataDirectory
	} else {
		flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
		options.addFlags(flags)
		if err := applyNodeFile(o.configPath, flags); err != nil {
			return node.Config{}, err
		}
	}
	if options.node.DataDirectory == "" {
		return node.Config{}, errors.New("--data-directory must not be empty")
	}
	options.node.EngineDirectory = cmp.Or(o.engineDirectory, options.node.EngineDirectory)
	options.node.CacheBytes = engine.MinCacheBytes
	options.node.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	options.node.OnFatal = func(err error) {
		options.node.Logger.Error("the store cannot be written: remove the cause, and repeat the command", "error", err)
		os.Exit(exitFailure)
	}
	return options.node, nil
}
