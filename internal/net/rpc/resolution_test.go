package rpc_test

import (
	"context"
	"net"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

const resolutionTime = 7 * time.Second

// slowlyResolvingNetwork reports a resolution before each dial, as package net does.
type slowlyResolvingNetwork struct{ rpc.Network }

func (n slowlyResolvingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	trace := httptrace.ContextClientTrace(ctx)
	if trace != nil {
		trace.DNSStart(httptrace.DNSStartInfo{})
	}
	clock.Sleep(ctx, resolutionTime)
	if trace != nil {
		trace.DNSDone(httptrace.DNSDoneInfo{})
	}
	return n.Network.Dial(ctx, address)
}

func TestLivenessTimeoutBeginsAfterResolution(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.client = f.startClient(slowlyResolvingNetwork{f.network.NewEndpoint("connected")})
		require.NoError(t, f.call(methodEcho))

		f.client = f.startClient(slowlyResolvingNetwork{f.network.NewEndpoint("isolated")})
		f.network.Isolate("isolated")
		startTime := time.Now()
		require.Error(t, f.call(methodEcho))
		require.LessOrEqual(t, time.Since(startTime), resolutionTime+detectionLimit)
	})
}

// tracedNetwork sends each host name that it resolves to hosts.
type tracedNetwork struct {
	rpc.TCPNetwork
	hosts chan string
}

func (n tracedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	trace := &httptrace.ClientTrace{DNSStart: func(info httptrace.DNSStartInfo) { n.hosts <- info.Host }}
	return n.TCPNetwork.Dial(httptrace.WithClientTrace(ctx, trace), address)
}

func TestReachablePeerIsResolvedOnce(t *testing.T) {
	credentials := generateCredentials(t)
	server := startServer(t, rpc.TCPNetwork{}, "127.0.0.1:0", credentials.issueNodeCredential(t))
	_, port, err := net.SplitHostPort(server.Address())
	require.NoError(t, err)
	network := tracedNetwork{hosts: make(chan string, 100)}
	client := startClient(t, network, credentials.loadClientTLS(t, certificate.RoleWorker))
	for _, method := range []rpc.Method{methodEcho, methodBulkEcho} {
		_, err := client.Call(t.Context(), "localhost:"+port, method, nil, nil, nil)
		require.NoError(t, err)
	}
	require.Len(t, network.hosts, 1)
}
