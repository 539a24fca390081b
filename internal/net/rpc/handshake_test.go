package rpc_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	currentVersion = "NEREID\x05\x00"
	// currentPreface includes an empty greeting.
	currentPreface = currentVersion + "\x00\x00"
)

func TestCertificateRejectionNamesItsCause(t *testing.T) {
	credentials, foreign := generateCredentials(t), generateCredentials(t)
	server := startServer(t, rpc.TCPNetwork{}, "127.0.0.1:0", credentials.issueNodeCredential(t))
	foreignTLS := foreign.loadClientTLS(t, certificate.RoleWorker)

	err := verifyEcho(t.Context(), startClient(t, rpc.TCPNetwork{}, foreignTLS), server.Address(), methodEcho, 1, 1)
	requireOutcome(t, err, rpc.ErrNotSent)
	require.ErrorIs(t, err, rpc.ErrHandshake)
	require.ErrorContains(t, err, "wrong cluster: the node has CA")

	foreignTLS.VerifyConnection = nil
	err = verifyEcho(t.Context(), startClient(t, rpc.TCPNetwork{}, foreignTLS), server.Address(), methodEcho, 1, 1)
	requireOutcome(t, err, rpc.ErrNotSent)
	require.ErrorIs(t, err, rpc.ErrHandshake)
	require.ErrorContains(t, err, `wrong cluster: certificate "test" was not issued by CA`)

	foreignTLS.GetClientCertificate = nil
	err = verifyEcho(t.Context(), startClient(t, rpc.TCPNetwork{}, foreignTLS), server.Address(), methodEcho, 1, 1)
	requireOutcome(t, err, rpc.ErrNotSent)
	require.ErrorIs(t, err, rpc.ErrHandshake)
	require.ErrorContains(t, err, "the client presented no certificate")
}

func TestEnrollmentConnectionHasNoRole(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		enrollMethod := rpc.Method{ID: 10, Name: "Enroll", IsEnrollment: true}
		rpc.Handle(f.server.Server, enrollMethod, f.server.handleEcho)
		for _, config := range []*tls.Config{
			certificate.NewJoinTLS(f.credentials.authority.GetFingerprint()),
			f.credentials.issueNodeCredential(t).NewRenewalTLS(),
		} {
			f.client = startClient(t, f.network.NewEndpoint("client"), config)
			require.NoError(t, f.call(enrollMethod))
			require.True(t, f.notify(1))
			require.ErrorIs(t, f.call(methodEcho), rpc.ErrAccessDenied)
			require.Empty(t, f.server.getObservations().notifications)
			require.ErrorContains(t, <-f.startCall(t.Context(), enrollMethod, &wire.Value{Data: make([]byte, 5000)}, nil), "up to 4096 bytes")
		}
	})
}

func TestAddressInUse(t *testing.T) {
	server := startServer(t, rpc.TCPNetwork{}, "127.0.0.1:0", nil)
	_, err := rpc.NewServer(rpc.ServerConfig{Network: rpc.TCPNetwork{}, Address: server.Address()})
	require.ErrorContains(t, err, server.Address()+": bind: address already in use")
}

func TestRoles(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		adminMethod := rpc.Method{ID: 10, Name: "GetRole", MinimumRole: certificate.RoleAdmin}
		rpc.Handle(f.server.Server, adminMethod, func(ctx context.Context, _ *wire.Value, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
			identity, exists := rpc.GetPeerIdentity(ctx)
			assert.True(t, exists)
			return &wire.Value{Data: []byte(identity.Role)}, nil, nil
		})
		nodeMethod := rpc.Method{ID: 11, Name: "Announce", MinimumRole: certificate.RoleNode}
		var senders []string
		rpc.HandleOneWay(f.server.Server, nodeMethod, func(message *wire.Value) { senders = append(senders, string(message.Data)) })

		for _, role := range []certificate.Role{certificate.RoleWorker, certificate.RoleAdmin, certificate.RoleNode} {
			client := startClient(t, f.network.NewEndpoint("client"), f.credentials.loadClientTLS(t, role))
			require.True(t, client.Send(serverAddress, nodeMethod, &wire.Value{Data: []byte(role)}))
			var response wire.Value
			_, err := client.Call(t.Context(), serverAddress, adminMethod, nil, &response, nil)
			if role == certificate.RoleWorker {
				requireRemoteError(t, err, "requires the admin role, but the certificate has the worker role")
				continue
			}
			require.NoError(t, err)
			require.EqualValues(t, role, response.Data)
		}
		require.Equal(t, []string{"node"}, senders)
	})
}

func TestClientRejectsAnInvalidServer(t *testing.T) {
	for name, testCase := range map[string]struct {
		output       string
		expected     error
		expectedText string
	}{
		"newer version":  {"NEREID\x06\x00", rpc.ErrHandshake, "peer uses wire version 6, but this process supports only version 5"},
		"long greeting":  {currentVersion + "\xff\xff", rpc.ErrHandshake, "greeting of 65535 bytes"},
		"bad greeting":   {currentVersion + "\x01\x00\xff", rpc.ErrHandshake, "malformed greeting"},
		"other protocol": {"HTTP/1.1 400", rpc.ErrHandshake, `peer sent the preface "HTTP/1"`},
		"unknown kind":   {currentPreface + encodeHeader(99, 0, 1, 0, 0), rpc.ErrUnreachable, "malformed frame: unknown kind 99"},
		"client's kind":  {currentPreface + encodeHeader(1, 0, 1, 0, 0), rpc.ErrUnreachable, "a server cannot send kind 1"},
		"abort":          {currentPreface + encodeHeader(9, 0, 0, 6, 0) + "reason", rpc.ErrUnreachable, "server closed the connection: reason"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				listener, err := f.serverEndpoint.Listen("server:2")
				require.NoError(t, err)
				defer listener.Close()
				go func() {
					if connection, err := listener.Accept(); assert.NoError(t, err) {
						defer connection.Close()
						_, _ = io.WriteString(connection, testCase.output)
						_, _ = io.Copy(io.Discard, connection)
					}
				}()
				_, err = startClient(t, f.network.NewEndpoint("client"), nil).Call(t.Context(), "server:2", methodEcho, nil, nil, nil)
				requireOutcome(t, err, testCase.expected)
				require.ErrorContains(t, err, testCase.expectedText)
			})
		})
	}
}

// dialPlaintextServer starts a server without TLS, and returns a raw connection to it.
func (f *fixture) dialPlaintextServer() net.Conn {
	f.server = startServer(f.t, f.serverEndpoint, "server:2", nil)
	connection, err := f.network.NewEndpoint("client").Dial(f.t.Context(), f.server.Address())
	require.NoError(f.t, err)
	return connection
}

func TestServerRejectsAnInvalidClient(t *testing.T) {
	waitRequest := encodeHeader(1, methodWait.ID, 7, 0, 0)
	for name, testCase := range map[string]struct{ input, expectedOutput string }{
		"newer version":        {"NEREID\x06\x00" + waitRequest, currentVersion},
		"unknown kind":         {currentPreface + encodeHeader(0, 0, 0, 0, 0), "unknown kind 0"},
		"server's kind":        {currentPreface + encodeHeader(5, 0, 0, 0, 0), "a client cannot send kind 5"},
		"oversized message":    {currentPreface + encodeHeader(1, 1, 1, 1<<26+1, 0), "message of 67108865 bytes (limit 67108864)"},
		"oversized attachment": {currentPreface + encodeHeader(1, 1, 1, 0, 1<<32-1), "attachment of 4294967295 bytes (limit 16777216)"},
		"ping with a body":     {currentPreface + encodeHeader(4, 0, 0, 1, 0), "message of 1 bytes (limit 0)"},
		"duplicate call ID":    {currentPreface + waitRequest + waitRequest, "call ID 7 is already in progress"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				connection := f.dialPlaintextServer()
				start := time.Now()
				_, err := io.WriteString(connection, testCase.input)
				require.NoError(t, err)
				output, err := io.ReadAll(connection)
				require.NoError(t, err)
				require.Contains(t, string(output), testCase.expectedOutput)
				require.Zero(t, time.Since(start), "the server must close the connection without a timeout")
			})
		})
	}
}

func TestServerClosesUnresponsiveConnections(t *testing.T) {
	for name, testCase := range map[string]struct {
		input    string
		expected time.Duration
	}{
		"incomplete handshake": {"NER", 10 * time.Second},
		"incomplete frame":     {currentPreface + encodeHeader(1, methodEcho.ID, 1, 0, 100), 4 * time.Second},
		"idle":                 {currentPreface, 181 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				connection := f.dialPlaintextServer()
				start := time.Now()
				_, err := io.WriteString(connection, testCase.input)
				require.NoError(t, err)
				_, err = io.ReadAll(connection)
				require.NoError(t, err)
				require.Equal(t, testCase.expected, time.Since(start))
			})
		})
	}
}
