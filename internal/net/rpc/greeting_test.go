package rpc_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func startGreetingServer(t *testing.T, network *memnet.Network, config rpc.ServerConfig) {
	config.Network = network.NewEndpoint(config.Address)
	server, err := rpc.NewServer(config)
	require.NoError(t, err)
	server.Start()
	t.Cleanup(server.Close)
}

func TestClientKeepsTheClusterIDOfTheFirstActiveNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(0)
		for address, answer := range map[string]*wire.Greeting{
			"unverified": {ClusterId: 1},
			"active":     {ClusterId: 2, IsActive: true},
			"foreign":    {ClusterId: 3, IsActive: true},
			"restored":   {ClusterId: 4, IsSuperseded: true, Refusal: "replaced"},
		} {
			startGreetingServer(t, network, rpc.ServerConfig{Address: address, AnswerGreeting: func(*wire.Greeting) *wire.Greeting { return answer }})
		}
		client := rpc.NewClient(rpc.ClientConfig{Network: network.NewEndpoint("client"), AdoptsClusterID: true})
		defer client.Close()
		callServer := func(address string) error {
			_, err := client.Call(t.Context(), address, methodEcho, nil, nil, nil)
			return err
		}
		requireRemoteError(t, callServer("unverified"), "unknown method")
		requireRemoteError(t, callServer("active"), "unknown method")
		require.ErrorIs(t, callServer("unverified"), rpc.ErrHandshake)
		require.ErrorIs(t, callServer("foreign"), rpc.ErrHandshake)
		requireRemoteError(t, callServer("active"), "unknown method")
		require.ErrorIs(t, callServer("restored"), rpc.ErrStateLost)
		require.ErrorIs(t, callServer("active"), rpc.ErrStateLost)
	})
}

func TestOnlyANodeCertificateCanPresentANodeID(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		nodeIDs := make(chan uint64, 1)
		startGreetingServer(t, f.network, rpc.ServerConfig{Address: "node", Credential: f.credentials.issueNodeCredential(t), AnswerGreeting: func(greeting *wire.Greeting) *wire.Greeting {
			nodeIDs <- greeting.NodeId
			return &wire.Greeting{}
		}})
		for role, expectedID := range map[certificate.Role]uint64{certificate.RoleNode: 7, certificate.RoleAdmin: 0, certificate.RoleReadOnly: 0} {
			client := rpc.NewClient(rpc.ClientConfig{Network: f.network.NewEndpoint(string(role)), TLS: f.credentials.loadClientTLS(t, role), Greet: func(exchange rpc.Exchange) error {
				_, err := exchange(&wire.Greeting{NodeId: 7})
				return err
			}})
			require.NoError(t, client.GreetServer(t.Context(), "node"))
			assert.Equal(t, expectedID, <-nodeIDs, role)
			client.Close()
		}
	})
}
