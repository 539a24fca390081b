package replication

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// failingMachine fails its first command, as after a transient error of the disk.
type failingMachine struct {
	StateMachine
	hasFailed atomic.Bool
}

func (m *failingMachine) Apply(batch *engine.Batch, descriptor *wire.RangeDescriptor, command []byte) (any, error) {
	result, err := m.StateMachine.Apply(batch, descriptor, command)
	if !m.hasFailed.Swap(true) {
		return nil, syscall.EIO
	}
	return result, err
}

// amplifyingMachine writes amplifiedBytes for each command, and records the largest batch.
type amplifyingMachine struct {
	StateMachine
	maxBatchBytes atomic.Int64
}

const amplifiedBytes = 1 << 20

func (m *amplifyingMachine) Apply(batch *engine.Batch, descriptor *wire.RangeDescriptor, command []byte) (any, error) {
	if err := batch.Set(engine.EncodeKey(engine.TablePayload, 0, nil), make([]byte, amplifiedBytes)); err != nil {
		return nil, err
	}
	concurrent.StoreMax(&m.maxBatchBytes, int64(batch.Len()))
	return m.StateMachine.Apply(batch, descriptor, command)
}

func TestBatchEndsByTheBytesThatItWrites(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "first")
		c.requireConvergence()
		follower := c.findReplica(2, 0)
		follower.mutex.Lock()
		amplifier := &amplifyingMachine{StateMachine: follower.stateMachine}
		follower.stateMachine = amplifier
		follower.mutex.Unlock()
		var writers sync.WaitGroup
		for range 24 {
			writers.Go(func() { c.writeValue(1, "second") })
		}
		writers.Wait()
		c.requireConvergence()
		assert.Greater(t, amplifier.maxBatchBytes.Load(), int64(amplifiedBytes))
		assert.Less(t, amplifier.maxBatchBytes.Load(), int64(maxWrittenBatchBytes+2*amplifiedBytes))
	})
}

func TestReplicaAppliesNothingAfterAFailedCommand(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.expectsFailure.Store(true)
		c.writeValue(1, "first")
		c.requireConvergence()
		follower := c.findReplica(2, 0)
		follower.mutex.Lock()
		follower.stateMachine = &failingMachine{StateMachine: follower.stateMachine}
		follower.mutex.Unlock()
		c.writeValue(1, "second")
		c.waitUntil("the node stops", func() bool { return c.getProcess(2).failure.Load() != nil })

		// A worker can run another round before the scheduler has stopped, and Raft then continues after the failed entry.
		follower.mutex.Lock()
		expectedIndex := follower.applier.index
		assert.ErrorIs(t, follower.applier.applyEntries(&raftpb.Message{Entries: []*raftpb.Entry{{Index: new(expectedIndex + 2)}}}), syscall.EIO)
		assert.Equal(t, expectedIndex, follower.applier.index)
		follower.mutex.Unlock()

		c.crashNode(2)
		c.startNode(2)
		c.requireConvergence()
	})
}
