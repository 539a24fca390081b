package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func buildPressure(resource wire.Pressure_Resource, queueDelay time.Duration) *wire.Pressure {
	return &wire.Pressure{Resource: resource, QueueDelayNanoseconds: int64(queueDelay)}
}

func TestOverloadIsNotBlamedOnTheNetworkOrADisk(t *testing.T) {
	observed := buildCluster(6, 6)
	observed.Nodes[0].Load, observed.Nodes[0].HasAnswered = buildLoad(buildPressure(wire.Pressure_PROCESSOR, time.Second)), false
	observed.Nodes[1].Load, observed.Nodes[1].IsDiskSlow = buildLoad(buildPressure(wire.Pressure_PROCESSOR, 3*time.Second)), true
	observed.Nodes[2].Load, observed.Nodes[2].RelayedPeerCount = buildLoad(buildPressure(wire.Pressure_NETWORK, 2*time.Second)), 1
	status := Diagnose(observed)
	assert.Equal(t, Healthy, status.Health)
	require.Len(t, status.Problems, 2)
	assert.Equal(t, "2 nodes overloaded, with a saturated processor and queues of up to 3s: host1:7400, host0:7400", status.Problems[0].Summary)
	assert.Equal(t, "1 node overloaded, with a saturated network and queues of up to 2s: host2:7400", status.Problems[1].Summary)
}

func TestOverloadHidesNoLossOfRedundancy(t *testing.T) {
	observed := buildCluster(6, 6)
	observed.Nodes[0].Load, observed.Nodes[0].IsDisconnected = buildLoad(buildPressure(wire.Pressure_PROCESSOR, time.Second)), true
	observed.Ranges[0].Leader, observed.UnavailableRangeCount = 0, 1
	status := Diagnose(observed)
	require.Len(t, status.Problems, 3)
	for index, expectedKind := range []string{"ranges_unavailable", "node_disconnected"} {
		assert.Equal(t, expectedKind, status.Problems[index].Kind)
		assert.Contains(t, status.Problems[index].Action, "Lower the load")
		assert.NotContains(t, status.Problems[index].Action, "network")
	}
}

func TestActivityNamesOverloadedNodesEvenIfTheyAreUnresponsive(t *testing.T) {
	stalled := &wire.Pressure{Resource: wire.Pressure_DISK, IsStalled: true}
	nodes := []*wire.NodeRecord{{Address: "idle"}, {Address: "busy", Pressure: buildPressure(wire.Pressure_DISK, time.Second)}, {Address: "stalled", Pressure: stalled}}
	activity := SumActivity(nodes, make([]*wire.ActivityResponse, len(nodes)), 10)
	assert.Equal(t, []Overload{{"disk", []string{"busy"}, 1}}, activity.Overloads)
}
