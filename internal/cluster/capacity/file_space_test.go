package capacity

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
	code := testCode
	for name, testCase := range map[string]struct {
		hosts         [][]uint64
		code          *wire.ErasureCode
		expectedBytes uint64
	}{
		"no node":                  {nil, nil, 0},
		"equal nodes":              {[][]uint64{{900}, {900}, {900}, {900}}, nil, 1200},
		"two survivors":            {[][]uint64{{900}, {600}}, nil, 600},
		"one small node of three":  {[][]uint64{{900}, {900}, {100}}, nil, 100},
		"one large node of four":   {[][]uint64{{9000}, {100}, {100}, {100}}, nil, 150},
		"one small host of three":  {[][]uint64{{900, 900}, {900, 900}, {900}}, nil, 900},
		"two hosts":                {[][]uint64{{900, 900, 900}, {100}}, nil, 100},
		"one host":                 {[][]uint64{{9000, 100, 100, 100}}, nil, 150},
		"code on equal nodes":      {[][]uint64{{900, 900}, {900, 900}, {900, 900}}, code, 3600},
		"code with one small node": {[][]uint64{{900, 900}, {900, 900}, {900, 100}}, code, 400},
	} {
		space := ComputeFileSpace(nil, buildEmptyNodes(testCase.hosts...), testCase.code)
		assert.Equal(t, []uint64{testCase.expectedBytes, testCase.expectedBytes}, []uint64{space.CapacityBytes, space.AvailableBytes}, name)
	}
}

func TestFileSpaceEndsWithTheFirstFullDisk(t *testing.T) {
	nodes := buildEmptyNodes([]uint64{900, 900, 900, 900})
	for _, node := range nodes {
		node.UsedBytes, node.AvailableBytes = 150, 600
	}
	nodes[0].AvailableBytes = 30
	space := ComputeFileSpace(nodes, nodes, nil)
	assert.Equal(t, []uint64{1200, 200, 40}, []uint64{space.CapacityBytes, space.UsedBytes, space.AvailableBytes})

	for _, node := range nodes {
		node.Device, node.AvailableBytes = 1, 270
	}
	space = ComputeFileSpace(nodes, nodes, nil)
	assert.Equal(t, []uint64{300, 200, 90}, []uint64{space.CapacityBytes, space.UsedBytes, space.AvailableBytes}, "on one filesystem")
}

var testCode = &wire.ErasureCode{DataFragmentCount: 4, ParityFragmentCount: 2}

func TestUsedSpaceAndShortageCountFragmentsAndCopies(t *testing.T) {
	nodes := buildEmptyNodes([]uint64{1000, 1000, 1000, 1000, 1000, 1000, 1000})
	for _, node := range nodes {
		node.UsedBytes, node.CodedBytes, node.AvailableBytes = 630, 600, 370
	}
	assert.EqualValues(t, 2800+70, ComputeFileSpace(nodes, nodes, testCode).UsedBytes)
	assert.Zero(t, computePlacementShortage(EstimateFileBytes(nodes, testCode), nodes[:6], testCode))
	assert.EqualValues(t, 3*2870-5000, computePlacementShortage(EstimateFileBytes(nodes, testCode), nodes[:5], testCode), "five nodes store three copies")

	nodes = buildEmptyNodes([]uint64{9000}, []uint64{9000}, []uint64{100}, []uint64{0})
	nodes[3].UsedBytes = 900
	assert.EqualValues(t, 200, computePlacementShortage(EstimateFileBytes(nodes, testCode), nodes[:3], testCode), "each of three nodes stores every byte")
}

func TestCodeNeedsNodesAndFailureDomains(t *testing.T) {
	for expected, layouts := range map[bool][][][]uint64{
		true:  {{{1, 1, 1, 1, 1, 1}}, {{1, 1}, {1, 1}, {1, 1}}, {{1, 1, 1}, {1}, {1}, {1}, {1}}},
		false: {{{1, 1, 1, 1, 1}}, {{1, 1, 1}, {1, 1, 1}}, {{1, 1, 1}, {1, 1, 1}, {1}}},
	} {
		for _, hosts := range layouts {
			assert.Equal(t, expected, CanPlaceCode(buildEmptyNodes(hosts...), testCode), "hosts %v", hosts)
		}
	}
}
