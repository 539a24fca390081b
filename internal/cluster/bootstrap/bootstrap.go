// Package bootstrap sets up a machine: it obtains a credential and writes the configuration directory.
//
//	credential.pem  see package certificate
//	client.toml     for mounts and commands
//	node.toml       for the node; only on a machine with the node role
//	drives/PATH/    the same three files for the node of each drive, on a machine with several
//	server.pem      the credential of the mounts and commands on such a machine
//
// The credential is written last, so an interrupted call can be repeated.
package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/cluster/connection"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

// Machine describes the machine to set up.
type Machine struct {
	ConfigDirectory string
	// Name appears in the list of credentials.
	Name string
	// The other fields are the fields of the same name in node.Config, and apply only to a node. Join keeps the configured value of an empty one.
	DataDirectory    string
	EngineDirectory  string
	ListenAddress    string
	AdvertiseAddress string
	FailureDomain    string
	// ClearedKeys names the optional keys of node.toml that Join removes instead.
	ClearedKeys []string

	// credentialPath is empty unless a configuration file names the credential.
	credentialPath string
}

// GetCredentialPath returns where the machine's credential is.
func (m Machine) GetCredentialPath() string {
	return cmp.Or(m.credentialPath, filepath.Join(m.ConfigDirectory, config.CredentialFileName))
}

// Initialize makes machine the first node of a new cluster, and returns a token for
// the other nodes. The cluster forms when nodeCount nodes run.
func Initialize(machine Machine, nodeCount int, code node.ErasureCode, tokenLifetime time.Duration) (access.Token, error) {
	enrollment, err := machine.buildEnrollmentRequest(certificate.RoleNode)
	if err != nil {
		return access.Token{}, err
	}
	if _, err := os.Stat(machine.GetCredentialPath()); err == nil {
		return access.Token{}, fmt.Errorf("%s exists, so this machine already belongs to a cluster: 'nereid token create' prints a new token for it",
			machine.GetCredentialPath())
	}
	if err := node.RequestFormation(machine.DataDirectory, nodeCount, code); err != nil {
		return access.Token{}, err
	}
	credential, token, err := access.CreateAuthority(machine.DataDirectory, enrollment, tokenLifetime)
	if err != nil {
		return access.Token{}, err
	}
	return token, machine.writeFiles(credential, []string{enrollment.Address})
}

// Join obtains a credential with token from one of addresses, or by default from the
// nodes that the token names. It keeps a credential of that cluster and role that is still accepted.
func Join(ctx context.Context, machine Machine, token access.Token, addresses []string) (certificate.Identity, error) {
	if addresses == nil {
		addresses = token.GetAddresses()
	}
	machine, err := machine.loadSettings(token.GetRole())
	if err != nil {
		return certificate.Identity{}, err
	}
	enrollment, err := machine.buildEnrollmentRequest(token.GetRole())
	if err := cmp.Or(err, config.ValidateAddresses(addresses...)); err != nil {
		return certificate.Identity{}, err
	}
	if err := machine.createConfigDirectory(); err != nil {
		return certificate.Identity{}, err
	}
	credential, addresses, err := machine.obtainCredential(ctx, token, addresses, enrollment)
	if err != nil {
		return certificate.Identity{}, err
	}
	return credential.GetIdentity(), machine.writeFiles(credential, addresses)
}

// obtainCredential returns the existing credential if it is usable, or else a new one, and the addresses of some nodes.
func (m Machine) obtainCredential(ctx context.Context, token access.Token, addresses []string, enrollment access.EnrollmentRequest) (*certificate.Credential, []string, error) {
	if credential, err := m.findUsableCredential(ctx, token, addresses); err != nil || credential != nil {
		return credential, addresses, err
	}
	return access.Join(ctx, rpc.TCPNetwork{}, addresses, token, enrollment)
}

func (m Machine) buildEnrollmentRequest(role certificate.Role) (access.EnrollmentRequest, error) {
	enrollment := access.EnrollmentRequest{Name: m.Name}
	switch {
	case role != certificate.RoleNode && m.ListenAddress != "":
		return enrollment, fmt.Errorf("--listen-address applies to a node, and the token has the %s role: use a token of the node role", role)
	case role != certificate.RoleNode:
		return enrollment, nil
	case m.ListenAddress == "":
		return enrollment, errors.New("a node needs --listen-address, such as 10.0.0.2:7400; for a worker, use a token from 'nereid token create --role worker'")
	}
	enrollment.Address = cmp.Or(m.AdvertiseAddress, m.ListenAddress)
	return enrollment, cmp.Or(config.ValidateNodeAddresses(m.ListenAddress, m.AdvertiseAddress), config.ValidateAddresses(enrollment.Address), checkListenAddress(m.ListenAddress))
}

// checkListenAddress finds a wrong address before it is in a token or the registry. The node may already run on it.
func checkListenAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if err == nil {
		return listener.Close()
	} else if errors.Is(err, syscall.EADDRINUSE) {
		return nil
	}
	return fmt.Errorf("--listen-address must be an address of this machine: %w", err)
}

// findUsableCredential returns nil if the machine has no credential, or one that is revoked or cannot be renewed.
func (m Machine) findUsableCredential(ctx context.Context, token access.Token, addresses []string) (*certificate.Credential, error) {
	path := m.GetCredentialPath()
	existing, err := certificate.LoadCredential(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case existing.GetAuthority().GetFingerprint() != token.GetFingerprint():
		return nil, fmt.Errorf("%s belongs to another cluster than the token: remove it, or pass another --config-directory", path)
	case existing.GetIdentity().Role != token.GetRole():
		return nil, fmt.Errorf("%s has the %s role, and the token the %s role: remove it, or pass another --config-directory",
			path, existing.GetIdentity().Role, token.GetRole())
	}
	client, err := connection.Dial(ctx, config.Client{Addresses: addresses, CredentialPath: path}, connection.Options{})
	if err != nil {
		return nil, nil //nolint:nilerr // the join replaces the credential, or reports the same cause
	}
	defer client.Close()
	if err := access.ConfirmAccess(ctx, client.RPC, addresses); errors.Is(err, rpc.ErrRevoked) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("ask whether %s is still accepted: %w", path, err)
	}
	return client.Credential, nil
}

func (m Machine) createConfigDirectory() error {
	if err := os.MkdirAll(m.ConfigDirectory, 0o755); err != nil {
		return fmt.Errorf("%w; run the command as root, or pass --config-directory", err)
	}
	return nil
}

func (m Machine) writeFiles(credential *certificate.Credential, addresses []string) error {
	if err := m.createConfigDirectory(); err != nil {
		return err
	}
	// The commands on a node must work when that node is the only survivor.
	clientAddresses, ownAddress := addresses, cmp.Or(m.AdvertiseAddress, m.ListenAddress)
	if credential.GetIdentity().Role == certificate.RoleNode && !slices.Contains(addresses, ownAddress) {
		clientAddresses = append(slices.Clone(addresses), ownAddress)
	}
	if err := m.updateFile(config.ClientFileName, map[string]any{"addresses": clientAddresses}); err != nil {
		return err
	}
	if credential.GetIdentity().Role == certificate.RoleNode {
		dataDirectory, err := filepath.Abs(m.DataDirectory)
		if err != nil {
			return err
		}
		settings := map[string]any{
			"data_directory": dataDirectory, "join": addresses,
			"listen_address": m.ListenAddress, "advertise_address": m.AdvertiseAddress, "failure_domain": m.FailureDomain,
		}
		if m.EngineDirectory != "" {
			if settings["engine_directory"], err = filepath.Abs(m.EngineDirectory); err != nil {
				return err
			}
		}
		maps.DeleteFunc(settings, func(_ string, value any) bool { return value == "" })
		if err := m.updateFile(config.NodeFileName, settings); err != nil {
			return err
		}
	}
	return credential.Save(m.GetCredentialPath())
}

// updateFile sets changes in a TOML file, and keeps its other keys.
func (m Machine) updateFile(name string, changes map[string]any) error {
	settings, err := m.readSettings(name)
	if err != nil {
		return err
	}
	maps.Copy(settings, changes)
	return config.WriteTOML(filepath.Join(m.ConfigDirectory, name), settings)
}
