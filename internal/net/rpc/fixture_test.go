package rpc_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/certificate/certificatetest"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

var (
	methodEcho     = rpc.Method{ID: 1, Name: "Echo", Class: rpc.ClassRequest}
	methodBulkEcho = rpc.Method{ID: 2, Name: "BulkEcho", Class: rpc.ClassBulk}
	methodWait     = rpc.Method{ID: 3, Name: "Wait", Class: rpc.ClassRequest}
	methodBulkWait = rpc.Method{ID: 4, Name: "BulkWait", Class: rpc.ClassBulk}
	methodNotify   = rpc.Method{ID: 5, Name: "Notify", Class: rpc.ClassControl}
	// methodCustom has no handler until a test registers one.
	methodCustom = rpc.Method{ID: 6, Name: "Custom", Class: rpc.ClassRequest}
)

const (
	serverAddress = "server:1"
	// detectionLimit is the documented time in which an unresponsive peer fails its calls.
	detectionLimit = 700 * time.Millisecond
)

// rawMessage is transmitted as it is, so it can be any length and need not be valid protobuf.
type rawMessage []byte

func (m *rawMessage) SizeVT() int { return len(*m) }

func (m *rawMessage) MarshalToSizedBufferVT(destination []byte) (int, error) {
	return copy(destination, *m), nil
}

func (m *rawMessage) UnmarshalVT(source []byte) error {
	*m = append((*m)[:0], source...)
	return nil
}

func allocateRandomBuffer(length int) *buffer.Buffer {
	result := buffer.Allocate(length)
	_, _ = rand.Read(result.Bytes())
	return result
}

// credentials issues the credentials of one cluster.
type credentials struct{ authority certificate.Authority }

func generateCredentials(tb testing.TB) credentials {
	return credentials{certificatetest.GenerateAuthority(tb)}
}

func (c credentials) issueNodeCredential(tb testing.TB) *certificate.Credential {
	return certificatetest.IssueCredential(tb, c.authority, certificate.RoleNode)
}

func (c credentials) loadClientTLS(tb testing.TB, role certificate.Role) *tls.Config {
	return certificatetest.IssueCredential(tb, c.authority, role).NewClientTLS(nil)
}

// testServer serves the test methods and records what their handlers observe.
type testServer struct {
	*rpc.Server
	// release is closed to make the Wait handlers return.
	release chan struct{}

	mutex    sync.Mutex
	observed observations
}

type observations struct {
	echoCount     int
	waitCount     int
	canceledCount int
	// notifications holds the timestamps of the Notify messages in order of arrival.
	notifications []int64
}

func (s *testServer) updateObservations(update func(*observations)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.observed)
}

// getObservations first waits until the synctest bubble is idle.
func (s *testServer) getObservations() observations {
	synctest.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.observed
}

func (s *testServer) handleEcho(_ context.Context, request *wire.Value, attachment *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	s.updateObservations(func(o *observations) { o.echoCount++ })
	return request, attachment.Retain(), nil
}

func (s *testServer) handleWait(ctx context.Context, _ *rawMessage, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	s.updateObservations(func(o *observations) { o.waitCount++ })
	select {
	case <-s.release:
		return nil, nil, nil
	case <-ctx.Done():
		s.updateObservations(func(o *observations) { o.canceledCount++ })
		return nil, nil, ctx.Err()
	}
}

func startServer(tb testing.TB, network rpc.Network, address string, credential *certificate.Credential) *testServer {
	rpcServer, err := rpc.NewServer(rpc.ServerConfig{Network: network, Address: address, Credential: credential})
	require.NoError(tb, err)
	tb.Cleanup(rpcServer.Close)
	server := &testServer{Server: rpcServer, release: make(chan struct{})}
	rpc.Handle(rpcServer, methodEcho, server.handleEcho)
	rpc.Handle(rpcServer, methodBulkEcho, server.handleEcho)
	rpc.Handle(rpcServer, methodWait, server.handleWait)
	rpc.Handle(rpcServer, methodBulkWait, server.handleWait)
	rpc.HandleOneWay(rpcServer, methodNotify, func(message *wire.Value) {
		server.updateObservations(func(o *observations) { o.notifications = append(o.notifications, message.Timestamp) })
	})
	rpcServer.Start()
	return server
}

func startClient(tb testing.TB, network rpc.Network, config *tls.Config) *rpc.Client {
	client := rpc.NewClient(rpc.ClientConfig{Network: network, TLS: config})
	tb.Cleanup(client.Close)
	return client
}

// fixture is one client and one server, with TLS, on the endpoints "client" and "server".
type fixture struct {
	t              *testing.T
	network        *memnet.Network
	credentials    credentials
	serverEndpoint *memnet.Endpoint
	server         *testServer
	client         *rpc.Client
}

// runWithFixture runs test in a synctest bubble, which also fails it if Close leaves a goroutine.
func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, network: memnet.New(1), credentials: generateCredentials(t)}
		f.startServer()
		f.client = f.startClient(f.network.NewEndpoint("client"))
		test(t, f)
	})
}

func (f *fixture) startServer() {
	f.serverEndpoint = f.network.NewEndpoint("server")
	f.server = startServer(f.t, f.serverEndpoint, serverAddress, f.credentials.issueNodeCredential(f.t))
}

func (f *fixture) startClient(network rpc.Network) *rpc.Client {
	return startClient(f.t, network, f.credentials.loadClientTLS(f.t, certificate.RoleWorker))
}

// startCall returns a channel that receives the error of the call.
func (f *fixture) startCall(ctx context.Context, method rpc.Method, request rpc.Message, attachment *buffer.Buffer) <-chan error {
	client, result := f.client, make(chan error, 1)
	go func() {
		response, err := client.Call(ctx, serverAddress, method, request, nil, attachment)
		response.Release()
		result <- err
	}()
	return result
}

func (f *fixture) call(method rpc.Method) error {
	return <-f.startCall(f.t.Context(), method, nil, nil)
}

func (f *fixture) notify(timestamp int64) bool {
	return f.client.Send(serverAddress, methodNotify, &wire.Value{Timestamp: timestamp})
}

// advanceTime moves the bubble's clock, and waits until everything that became due has run.
func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// requireOutcome also requires that err does not claim the opposite outcome.
func requireOutcome(t *testing.T, err, expected error) {
	t.Helper()
	require.ErrorIs(t, err, expected)
	require.False(t, errors.Is(err, rpc.ErrNotSent) && errors.Is(err, rpc.ErrUnreachable), "error has both outcomes: %v", err)
}

func requireRemoteError(t *testing.T, err error, expectedText string) {
	t.Helper()
	var remoteErr *rpc.RemoteError
	require.ErrorAs(t, err, &remoteErr)
	require.Contains(t, remoteErr.Text, expectedText)
}
