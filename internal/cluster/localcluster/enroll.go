package localcluster

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/cluster/bootstrap"
	"github.com/nereidfs/nereid/internal/cluster/connection"
	"github.com/nereidfs/nereid/internal/net/certificate"
)

// tokenLifetime covers the joins of one command.
const tokenLifetime = 10 * time.Minute

// getMachine describes the member as if it had a machine of its own.
func (m Daemon) getMachine() bootstrap.Machine {
	machine := bootstrap.Machine{ConfigDirectory: m.cluster.getPath("config", m.String()), Name: m.String()}
	if m.kind == KindNode {
		machine.DataDirectory, machine.ListenAddress = m.getDirectory(), m.cluster.state.NodeAddresses[m.index]
	}
	return machine
}

func listMachines(daemons []Daemon) (machines []bootstrap.Machine) {
	for _, daemon := range daemons {
		machines = append(machines, daemon.getMachine())
	}
	return machines
}

func hasCredential(machine bootstrap.Machine) bool {
	_, err := os.Stat(machine.GetCredentialPath())
	return err == nil
}

// isJoined is false for a machine without a credential, and for one whose credential has expired and cannot renew itself.
func isJoined(machine bootstrap.Machine) bool {
	credential, err := certificate.LoadCredential(machine.GetCredentialPath())
	return err == nil && (credential.GetAuthority().Key != nil || time.Until(credential.GetIdentity().ExpiryTime) > 0)
}

func (c *Cluster) getFirstNode() bootstrap.Machine { return c.listDaemons(KindNode)[0].getMachine() }

// initializeFirstNode does what 'nereid init' does, unless the initialization is done.
func (c *Cluster) initializeFirstNode() error {
	if c.state.IsInitialized || hasCredential(c.getFirstNode()) {
		return nil
	}
	_, err := bootstrap.Initialize(c.getFirstNode(), c.GetNodeCount(), c.state.ErasureCode, tokenLifetime)
	return err
}

// dialNodes connects to the nodes that have joined, with the credential of the first.
func (c *Cluster) dialNodes(ctx context.Context) (*connection.Client, error) {
	clientConfig := config.Client{CredentialPath: c.getFirstNode().GetCredentialPath()}
	for _, machine := range listMachines(c.listDaemons(KindNode)) {
		if hasCredential(machine) {
			clientConfig.Addresses = append(clientConfig.Addresses, machine.ListenAddress)
		}
	}
	return connection.Dial(ctx, clientConfig, connection.Options{})
}

// joinMachines does what 'nereid token create' and 'nereid join' do, for the machines that have no usable credential.
func (c *Cluster) joinMachines(ctx context.Context, role certificate.Role, machines ...bootstrap.Machine) error {
	if machines = slices.DeleteFunc(machines, isJoined); len(machines) == 0 {
		return nil
	}
	client, err := c.dialNodes(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	token, _, err := access.Administrator{Client: client.RPC, Addresses: client.Addresses}.CreateToken(ctx, role, tokenLifetime)
	if err != nil {
		return fmt.Errorf("create a token for the %s role: %w", role, err)
	}
	joins, ctx := errgroup.WithContext(ctx)
	joins.SetLimit(launchConcurrency)
	for _, machine := range machines {
		joins.Go(func() error {
			if _, err := bootstrap.Join(ctx, machine, token, nil); err != nil {
				return fmt.Errorf("join %s: %w", machine.Name, err)
			}
			return nil
		})
	}
	return joins.Wait()
}
