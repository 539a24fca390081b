package replication

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const requestTimeout = 3 * time.Second

func newRequestContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), requestTimeout)
}

func proposeCommand(replica *Replica, command []byte) (string, error) {
	ctx, cancel := newRequestContext()
	defer cancel()
	result, err := replica.Propose(ctx, command, command[0] == codePutMirroredRow)
	if resultErr, isError := result.(error); isError || err != nil {
		return "", errors.Join(err, resultErr)
	}
	return result.(string), nil
}

func swapValue(replica *Replica, group uint64, value string) (string, error) {
	return proposeCommand(replica, encodeCommand(codeSwap, group, []byte(value)))
}

func readValue(replica *Replica, group uint64) (value string, err error) {
	ctx, cancel := newRequestContext()
	defer cancel()
	err = replica.Read(ctx, func(descriptor *wire.RangeDescriptor) (err error) {
		if !descriptor.ContainsGroup(group) {
			return errWrongRange
		}
		value, err = readRegister(replica.host.config.Engine, group)
		return err
	})
	return value, err
}

func hasLease(replica *Replica) bool {
	return replica.lease.getLeadership().isLeaseValid(replica.host.readClock())
}

// findLeader returns the replica of group that holds a lease, on a node other than excludedIndexes, or nil.
func (c *testCluster) findLeader(group uint64, excludedIndexes ...int) *Replica {
	for index := range c.nodes {
		replica := c.findReplica(index, group)
		if replica != nil && !slices.Contains(excludedIndexes, index) && hasLease(replica) {
			return replica
		}
	}
	return nil
}

func (c *testCluster) waitForLeader(group uint64, excludedIndexes ...int) (leader *Replica) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("group %d has a leader", group), func() bool {
		leader = c.findLeader(group, excludedIndexes...)
		return leader != nil
	})
	return leader
}

func getNodeIndex(replica *Replica) int {
	return int(replica.host.config.NodeID - 1)
}

func (c *testCluster) writeValue(group uint64, value string) {
	c.t.Helper()
	_, err := swapValue(c.waitForLeader(group), group, value)
	require.NoError(c.t, err)
}

func (c *testCluster) requireValue(group uint64, expected string) {
	c.t.Helper()
	value, err := readValue(c.waitForLeader(group), group)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, value)
}

func (c *testCluster) waitForEmptyLog(replica *Replica) time.Duration {
	c.t.Helper()
	return c.waitUntil("the log is empty", func() bool {
		status := replica.GetStatus()
		return status.FirstIndex == status.AppliedIndex+1
	})
}

// digestRows summarizes the rows in [firstGroup, lastGroup] on host.
func (c *testCluster) digestRows(host *Host, firstGroup, lastGroup uint64) (rowCount int, checksum uint32) {
	for _, table := range engine.GroupTables {
		start, end := engine.GetGroupSpan(table, firstGroup, lastGroup)
		require.NoError(c.t, raftlog.ScanRows(host.config.Engine, start, end, func(key, value []byte) (bool, error) {
			rowCount++
			checksum += wire.ComputeChecksum(slices.Concat(key, value))
			return true, nil
		}))
	}
	return rowCount, checksum
}

func (c *testCluster) digestReplica(replica *Replica) string {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	descriptor := replica.GetDescriptor()
	rowCount, checksum := c.digestRows(replica.host, descriptor.FirstGroup, descriptor.LastGroup)
	return fmt.Sprintf("%v %d %x %d %x", descriptor, replica.applier.index, replica.applier.encodedState, rowCount, checksum)
}

// isRangeConverged reports whether exactly the members of leader's range have a replica, and all are equal.
func (c *testCluster) isRangeConverged(leader *Replica) bool {
	descriptor := leader.GetDescriptor()
	for index := range c.nodes {
		replica := c.findReplica(index, descriptor.FirstGroup)
		if descriptor.FindReplica(getNodeID(index)) == nil {
			if rowCount, _ := c.digestRows(c.getProcess(index).Host, descriptor.FirstGroup, descriptor.LastGroup); replica != nil || rowCount > 0 {
				return false
			}
		} else if replica == nil || c.digestReplica(replica) != c.digestReplica(leader) {
			return false
		}
	}
	return true
}

// requireConvergence needs every node to be up. It also checks that each replica has observed its rows.
func (c *testCluster) requireConvergence() {
	c.t.Helper()
	for group := uint64(0); ; {
		var leader *Replica
		c.waitUntil(fmt.Sprintf("the replicas of group %d agree", group), func() bool {
			leader = c.findLeader(group)
			return leader != nil && c.isRangeConverged(leader)
		})
		descriptor := leader.GetDescriptor()
		for _, member := range descriptor.Replicas {
			host := c.getProcess(int(member.NodeId - 1)).Host
			start, end := engine.GetGroupSpan(engine.TableReference, descriptor.FirstGroup, descriptor.LastGroup)
			require.NoError(c.t, raftlog.ScanRows(host.config.Engine, start, end, func(key, _ []byte) (bool, error) {
				if !hasMirroredRow(host, key) {
					return false, fmt.Errorf("node %d has not observed the row %x", member.NodeId-1, key)
				}
				return true, nil
			}))
		}
		if descriptor.LastGroup == math.MaxUint64 {
			return
		}
		group = descriptor.LastGroup + 1
	}
}

func hasMirroredRow(host *Host, key []byte) bool {
	isPresent, _ := hasKey(host.config.Engine, encodeMirrorKey(key))
	return isPresent
}

// writeMirroredRow commits an urgent command, and returns the engine key of its new row.
func (c *testCluster) writeMirroredRow(group uint64) []byte {
	c.t.Helper()
	name := []byte(rand.Text())
	_, err := proposeCommand(c.waitForLeader(group), encodeCommand(codePutMirroredRow, group, name))
	require.NoError(c.t, err)
	return engine.EncodeKey(engine.TableReference, group, name)
}

func (c *testCluster) deleteMirroredRow(group uint64, key []byte) {
	c.t.Helper()
	_, err := proposeCommand(c.waitForLeader(group), encodeCommand(codeDeleteMirroredRow, group, key[engine.GroupPrefixLength:]))
	require.NoError(c.t, err)
}
