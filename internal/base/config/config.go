// Package config reads and writes the files of a configuration directory.
// client.toml tells a client where a cluster is and which credential to present:
//
//	addresses = ["10.0.0.1:7400", "10.0.0.2:7400"]
//	credential = "credential.pem"
//	timeout = "25s"
//
// node.toml holds the flags of a node.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// PathVariable is the environment variable that holds the path of the client configuration.
const PathVariable = "NEREID_CONFIG"

// The default paths of a machine.
const (
	DefaultDirectory     = "/etc/nereid"
	DefaultDataDirectory = "/var/lib/nereid"
	ClientFileName       = "client.toml"
	NodeFileName         = "node.toml"
	CredentialFileName   = "credential.pem"
)

// knownNodesSuffix turns the path of a client configuration into its KnownNodesPath.
const knownNodesSuffix = ".nodes"

// minimumTimeout rejects an integer, which TOML decodes as nanoseconds.
const minimumTimeout = 100 * time.Millisecond

// Client is the content of a client configuration.
type Client struct {
	// Addresses names some nodes of the cluster, from which a client learns the others.
	Addresses []string `toml:"addresses"`
	// CredentialPath is relative to the file in TOML, and absolute after Load. The default is CredentialFileName.
	CredentialPath string `toml:"credential,omitempty"`
	// Timeout bounds each request to the store. Zero selects the default.
	Timeout time.Duration `toml:"timeout,omitzero"`
	// KnownNodesPath is the file in which clients record the nodes that they learn of. Load
	// derives it from the path of the configuration. If it is empty, nothing is read or recorded.
	KnownNodesPath string `toml:"-"`
}

// Load reads and validates the client configuration at path. An empty path selects
// the value of PathVariable, or else the file in DefaultDirectory.
func Load(path string) (Client, error) {
	path = cmp.Or(path, os.Getenv(PathVariable), filepath.Join(DefaultDirectory, ClientFileName))
	client := Client{CredentialPath: CredentialFileName}
	err := ReadTOML(path, &client)
	if errors.Is(err, fs.ErrNotExist) {
		return Client{}, fmt.Errorf("%w; run 'nereid join' on this machine, or name another file with --config or %s", err, PathVariable)
	} else if err != nil {
		return Client{}, err
	}
	if err := client.Validate(); err != nil {
		return Client{}, fmt.Errorf("%s: %w", path, err)
	}
	if path, err = filepath.Abs(path); err != nil {
		return Client{}, err
	}
	client.CredentialPath, client.KnownNodesPath = ResolvePath(path, client.CredentialPath), path+knownNodesSuffix
	return client, nil
}

// Validate returns an error that names the first invalid setting.
func (c Client) Validate() error {
	if len(c.Addresses) == 0 {
		return errors.New("addresses must name at least one node")
	}
	if c.CredentialPath == "" {
		return errors.New("credential must not be empty")
	}
	if c.Timeout != 0 && c.Timeout < minimumTimeout {
		return fmt.Errorf(`timeout must be at least %v, written like "25s", got %v`, minimumTimeout, c.Timeout)
	}
	return ValidateAddresses(c.Addresses...)
}

// ValidateAddresses returns an error unless each address has the form HOST:PORT.
func ValidateAddresses(addresses ...string) error {
	for _, address := range addresses {
		host, portText, _ := net.SplitHostPort(address)
		if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 || host == "" {
			return fmt.Errorf("address %q must have the form HOST:PORT, with a port from 1 to 65535", address)
		}
	}
	return nil
}
