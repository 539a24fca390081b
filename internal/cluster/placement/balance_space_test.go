package placement

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestCompressedRowsOverfillNoNode(t *testing.T) {
	compressed, other := &nodeModel{replicaBytes: 90}, &nodeModel{replicaBytes: 50}
	m := &model{servingNodes: []*nodeModel{compressed, other}}
	m.assignUsableBytes([]*wire.NodeRecord{
		{NodeId: 1, CapacityBytes: 100, UsedBytes: 1, AvailableBytes: 99},
		{NodeId: 2, CapacityBytes: 100, UsedBytes: 50, AvailableBytes: 50},
	})
	assert.False(t, m.isOverfilled(compressed, 0))
	assert.True(t, m.isOverfilled(other, 0))
}
