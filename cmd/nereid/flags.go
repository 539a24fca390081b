package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nereidfs/nereid/client"
	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/connection"
	"github.com/nereidfs/nereid/internal/fs"
)

// limitDuration applies the value of a --timeout flag, in which 0 means no limit.
func limitDuration(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("--timeout %v expired: %w", timeout, context.DeadlineExceeded))
}

// connectionOptions locate a cluster. Each flag overrides the configuration file.
type connectionOptions struct {
	configPath     string
	addresses      []string
	credentialPath string
}

func (o *connectionOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.configPath, "config", "", "`path` of client.toml (default $"+config.PathVariable+", or else in "+config.DefaultDirectory+")")
	flags.StringSliceVar(&o.addresses, "addresses", nil, "comma-separated `HOST:PORT` of some nodes, instead of those in client.toml")
	flags.StringVar(&o.credentialPath, "credential", "", "`path` of the credential, instead of that in client.toml")
}

func (o *connectionOptions) loadConfig() (loaded config.Client, err error) {
	if o.configPath != "" || o.addresses == nil || o.credentialPath == "" {
		if loaded, err = config.Load(o.configPath); err != nil {
			return loaded, err
		}
	}
	if o.addresses != nil {
		loaded.Addresses, loaded.KnownNodesPath = o.addresses, ""
	}
	if o.credentialPath != "" {
		loaded.CredentialPath = o.credentialPath
	}
	return loaded, loaded.Validate()
}

// dialCluster returns a client for the calls of a command that needs no session.
func (o *connectionOptions) dialCluster(ctx context.Context) (*connection.Client, error) {
	clientConfig, err := o.loadConfig()
	if err != nil {
		return nil, err
	}
	return connection.Dial(ctx, clientConfig, connection.Options{})
}

func (o *connectionOptions) loadClientConfig() (client.Config, error) {
	loaded, err := o.loadConfig()
	return client.Config{Addresses: loaded.Addresses, CredentialPath: loaded.CredentialPath, KnownNodesPath: loaded.KnownNodesPath, Timeout: loaded.Timeout}, err
}

func (o *connectionOptions) connectClient(ctx context.Context) (*client.Client, error) {
	clientConfig, err := o.loadClientConfig()
	if err != nil {
		return nil, err
	}
	clientConfig.Umask = getUmask()
	return client.Connect(ctx, clientConfig)
}

// openSession is connectClient for a command that needs package fs. The credentials are the credentials of the process.
func (o *connectionOptions) openSession(ctx context.Context) (*connection.Connection, fs.Credentials, error) {
	clientConfig, configErr := o.loadConfig()
	credentials, err := fs.GetProcessCredentials()
	if err := errors.Join(configErr, err); err != nil {
		return nil, credentials, err
	}
	session, err := connection.Open(ctx, clientConfig, connection.Options{})
	return session, credentials, err
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
