package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/rpc"
)

func TestBusiestClientsAreChosenByCallsAndByBytes(t *testing.T) {
	traffic := map[rpc.ClientID]rpc.Traffic{}
	for index := range uint64(2000) {
		traffic[rpc.ClientID{Name: fmt.Sprint(index)}] = rpc.Traffic{CallCount: index + 1, ReceivedBytes: 2000 - index}
	}
	clients := listBusiestClients(traffic)
	require.Len(t, clients, 2*maxReportedClientCount)
	assert.Equal(t, []string{"1999", "0"}, []string{clients[0].Name, clients[maxReportedClientCount].Name})
}
