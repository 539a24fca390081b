package localcluster

import (
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPortOfStoppedNodeIsBoundAgainOnlyByThatNode(t *testing.T) {
	reserveNone := func(string) bool { return false }
	listener, err := bindListener("", reserveNone)
	require.NoError(t, err)
	address := listener.Addr().String()
	client, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer client.Close()
	connection, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	require.NoError(t, listener.Close())

	assert.True(t, hasSockets(address))
	listener, err = bindListener(address, reserveNone)
	require.NoError(t, err)
	defer listener.Close()
	assert.Equal(t, address, listener.Addr().String())
}
