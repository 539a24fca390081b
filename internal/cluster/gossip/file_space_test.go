package gossip

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// buildEmptyNodes takes the capacities of the nodes of each host.
func buildEmptyNodes(hosts ...[]uint64) (nodes []*wire.NodeRecord) {
	for hostIndex, capacities := range hosts {
		for index, capacity := range capacities {
			nodes = append(nodes, &wire.NodeRecord{
				NodeId: uint64(len(nodes) + 1), Address: fmt.Sprintf("host%d:%d", hostIndex, 7400+index), CapacityBytes: capacity, AvailableBytes: capacity,
			})
		}
	}
	return nodes
}

func TestFileSpaceFollowsCapacitiesAndFailureDomains(t *testing.T) {
	code := Redundancy{NodeCount: 6, ExpansionFactor: 1.5}
	for name, testCase := range map[string]struct {
		hosts         [][]uint64
		redundancy    Redundancy
		expectedBytes uint64
	}{
		"no node":                  {nil, Replication, 0},
		"equal nodes":              {[][]uint64{{900}, {900}, {900}, {900}}, Replication, 1200},
		"two survivors":            {[][]uint64{{900}, {600}}, Replication, 600},
		"one small node of three":  {[][]uint64{{900}, {900}, {100}}, Replication, 100},
		"one large node of four":   {[][]uint64{{9000}, {100}, {100}, {100}}, Replication, 150},
		"one small host of three":  {[][]uint64{{900, 900}, {900, 900}, {900}}, Replication, 900},
		"two hosts":                {[][]uint64{{900, 900, 900}, {100}}, Replication, 100},
		"one host":                 {[][]uint64{{9000, 100, 100, 100}}, Replication, 150},
		"code on equal nodes":      {[][]uint64{{900, 900}, {900, 900}, {900, 900}}, code, 3600},
		"code with one small node": {[][]uint64{{900, 900}, {900, 900}, {900, 100}}, code, 400},
	} {
		space := ComputeFileSpace(buildEmptyNodes(testCase.hosts...), testCase.redundancy)
		assert.Equal(t, []uint64{testCase.expectedBytes, testCase.expectedBytes}, []uint64{space.CapacityBytes, space.AvailableBytes}, name)
	}
}

func TestFileSpaceEndsWithTheFirstFullDisk(t *testing.T) {
	nodes := buildEmptyNodes([]uint64{900, 900, 900, 900})
	for _, node := range nodes {
		node.UsedBytes, node.AvailableBytes = 150, 600
	}
	nodes[0].AvailableBytes = 30
	space := ComputeFileSpace(nodes, Replication)
	assert.Equal(t, []uint64{1200, 200, 40}, []uint64{space.CapacityBytes, space.UsedBytes, space.AvailableBytes})

	for _, node := range nodes {
		node.Device, node.AvailableBytes = 1, 270
	}
	space = ComputeFileSpace(nodes, Replication)
	assert.Equal(t, []uint64{300, 200, 90}, []uint64{space.CapacityBytes, space.UsedBytes, space.AvailableBytes}, "on one filesystem")
}
