// Package config reads and writes client.toml, which tells a client where a
// cluster is and which certificates to present:
//
//	addresses = ["10.0.0.1:7400", "10.0.0.2:7400"]
//	certificate_directory = "certificates"
//	timeout = "25s"
package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/BurntSushi/toml"
	"github.com/google/renameio/v2"
)

// PathVariable is the environment variable that holds the path of the configuration file.
const PathVariable = "NEREID_CONFIG"

// minimumTimeout rejects an integer, which TOML decodes as nanoseconds.
const minimumTimeout = 100 * time.Millisecond

// Client is the content of a configuration file.
type Client struct {
	// Addresses names some nodes of the cluster, from which a client learns the others.
	Addresses []string `toml:"addresses"`
	// CertificateDirectory is relative to the file in TOML, and absolute after Load.
	CertificateDirectory string `toml:"certificate_directory"`
	// Timeout bounds each request to the store. Zero selects the default.
	Timeout time.Duration `toml:"timeout,omitzero"`
}

// ErrNoPath reports that neither the caller nor the environment names a file.
var ErrNoPath = errors.New("no configuration file is given, and " + PathVariable + " is not set")

// Load reads and validates the configuration file at path. An empty path selects
// the value of PathVariable.
func Load(path string) (Client, error) {
	if path = cmp.Or(path, os.Getenv(PathVariable)); path == "" {
		return Client{}, ErrNoPath
	}
	var client Client
	if err := ReadTOML(path, &client); err != nil {
		return Client{}, err
	}
	if err := client.Validate(); err != nil {
		return Client{}, fmt.Errorf("%s: %w", path, err)
	}
	if filepath.IsAbs(client.CertificateDirectory) {
		return client, nil
	}
	var err error
	client.CertificateDirectory, err = filepath.Abs(filepath.Join(filepath.Dir(path), client.CertificateDirectory))
	return client, err
}

// Validate returns an error that names the first invalid setting.
func (c Client) Validate() error {
	if len(c.Addresses) == 0 {
		return errors.New("addresses must name at least one node")
	}
	if c.CertificateDirectory == "" {
		return errors.New("certificate_directory is required")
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

// ReadTOML decodes the file at path into value. An unknown key is an error.
func ReadTOML(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read configuration: %w", err)
	}
	metadata, err := toml.Decode(string(content), value)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if unknownKeys := metadata.Undecoded(); len(unknownKeys) > 0 {
		return fmt.Errorf("%s: unknown key %q", path, unknownKeys[0].String())
	}
	return nil
}

// WriteTOML atomically and durably replaces the file at path with the encoding of value.
func WriteTOML(path string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(path, content, 0o644, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}
