package lifecycle_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestRetiredStoresAreNeededOnlyAsAMajorityWithoutASurvivor(t *testing.T) {
	descriptors := []*wire.RangeDescriptor{{LastGroup: math.MaxUint64, Replicas: []*wire.ReplicaDescriptor{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}}}}
	assert.True(t, lifecycle.NeedsRetiredStores(descriptors, []uint64{4, 5}, []uint64{1, 2}), "a retired majority")
	assert.False(t, lifecycle.NeedsRetiredStores(descriptors, []uint64{3, 4, 5}, []uint64{1, 2}), "a surviving voter")
	assert.False(t, lifecycle.NeedsRetiredStores(descriptors, []uint64{4}, []uint64{1}), "a lost majority")
	assert.True(t, lifecycle.NeedsRetiredStores(nil, []uint64{4}, []uint64{1}), "no route")
	assert.False(t, lifecycle.NeedsRetiredStores(nil, []uint64{4}, nil), "no route and no retired store")
}
