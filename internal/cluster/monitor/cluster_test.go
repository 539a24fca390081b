package monitor_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func getStatus(t *testing.T, cluster *testcluster.Cluster) *monitor.Status {
	status, err := monitor.GetStatus(t.Context(), cluster.Admin, cluster.ListAddresses())
	require.NoError(t, err)
	return status
}

func waitForProblem(t *testing.T, cluster *testcluster.Cluster, kind string) (status *monitor.Status, problem monitor.Problem) {
	cluster.WaitUntil("the status has the problem "+kind, func() bool {
		status = getStatus(t, cluster)
		index := slices.IndexFunc(status.Problems, func(problem monitor.Problem) bool { return problem.Kind == kind })
		if index >= 0 {
			problem = status.Problems[index]
		}
		return index >= 0
	})
	return status, problem
}

func TestSkewedClockIsAttributedToItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		cluster.GetClock(1).StepWall(-time.Hour)
		time.Sleep(time.Second)
		status, problem := waitForProblem(t, cluster, "clock_skewed")
		assert.Equal(t, []string{"node1"}, problem.Addresses)
		assert.InDelta(t, -3600, status.Nodes[1].ClockOffsetSeconds, 1)
		assert.InDelta(t, 0, status.Nodes[0].ClockOffsetSeconds, 1)
	})
}

func TestStatusPrefersTheViewOfTheMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		cluster.Network.Partition([]string{"node0"}, []string{"node1", "node2"})
		time.Sleep(10 * time.Second)
		status, problem := waitForProblem(t, cluster, "node_down")
		assert.Equal(t, []string{"node0"}, problem.Addresses)
		assert.Equal(t, monitor.Degraded, status.Health)
	})
}

func TestSplitsLeaveStatusHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: 6})
		for index := range uint64(20) {
			cluster.WaitForLeader(wire.FirstDataGroup + index)
			leader, _ := cluster.FindLeader(wire.FirstDataGroup + index)
			require.NoError(t, leader.Split(t.Context(), wire.FirstDataGroup+index+1))
			for range 10 {
				require.Empty(t, getStatus(t, cluster).Problems, "after split %d", index)
				time.Sleep(20 * time.Millisecond)
			}
		}
	})
}

func TestLostNodeIsReportedAfterItsRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: 6, RunsPlacement: true})
		cluster.CrashNode(0)
		status, problem := waitForProblem(t, cluster, "node_lost")
		assert.Equal(t, []string{"node0"}, problem.Addresses)
		assert.Zero(t, status.UnderReplicatedRangeCount)

		cluster.WipeDisk(0)
		cluster.RestartNode(0)
		cluster.WaitUntil("a new node has the address", func() bool { return len(getStatus(t, cluster).Problems) == 0 })
	})
}

func TestUnresponsiveNodesDelayMeasurementOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: 20})
		for index := range 15 {
			cluster.Network.Partition([]string{"admin"}, []string{cluster.GetNodeName(index)})
		}
		startTime := time.Now()
		activity, err := monitor.MeasureActivity(t.Context(), cluster.Admin, cluster.ListAddresses(), time.Second, 10)
		require.NoError(t, err)
		assert.Equal(t, []int{5, 15}, []int{activity.NodeCount, activity.UnresponsiveNodeCount})
		assert.Less(t, time.Since(startTime), 3*time.Second)
		_, problem := waitForProblem(t, cluster, "node_silent")
		assert.Len(t, problem.Addresses, 15)
	})
}

func TestNodesOfOneHostAreOneFailureDomain(t *testing.T) {
	for name, beginsWithNodeDomains := range map[string]bool{"new cluster": false, "layout with one domain per node": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const nodeCount, nodesPerHost = 9, 3
				usesNodeDomains := beginsWithNodeDomains
				cluster := testcluster.Start(t, testcluster.Config{
					NodeCount: nodeCount, DataRangeCount: 36, RunsPlacement: true,
					ConfigureNode: func(index int, config *node.Config) {
						config.ListenAddress = fmt.Sprintf("host%d:%d", index/nodesPerHost, 7400+index)
						if usesNodeDomains {
							config.FailureDomain = config.ListenAddress
						}
					},
				})
				require.Empty(t, getStatus(t, cluster).Problems)
				if usesNodeDomains = false; beginsWithNodeDomains {
					for index := range nodeCount {
						cluster.StopNode(index)
						cluster.RestartNode(index)
					}
					cluster.WaitUntil("the shared hosts are an error", func() bool {
						return slices.ContainsFunc(getStatus(t, cluster).Problems, func(problem monitor.Problem) bool {
							return problem.Kind == "failure_domain_shared" && problem.Severity == monitor.SeverityError
						})
					})
					cluster.WaitUntil("the replicas have moved apart", func() bool { return len(getStatus(t, cluster).Problems) == 0 })
				}
				for firstIndex := 0; firstIndex < nodeCount; firstIndex += nodesPerHost {
					for offset := range nodesPerHost {
						cluster.CrashNode(firstIndex + offset)
					}
					_, problem := waitForProblem(t, cluster, "failure_domain_down")
					assert.Contains(t, problem.Summary, fmt.Sprint("host", firstIndex/nodesPerHost))
					cluster.WaitUntilUsable()
					for offset := range nodesPerHost {
						cluster.RestartNode(firstIndex + offset)
					}
					cluster.WaitUntil("the host has returned", func() bool { return len(getStatus(t, cluster).Problems) == 0 })
				}
			})
		})
	}
}

func TestRequestsToRangeWithoutMajorityAreErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		client := cluster.NewClient()
		cluster.CrashNode(0)
		cluster.CrashNode(1)
		waitForProblem(t, cluster, "ranges_unavailable")
		var reader sync.WaitGroup
		defer reader.Wait()
		reader.Go(func() {
			_, err := client.Get(t.Context(), wire.FirstMetadataGroup, []byte("key"))
			assert.Error(t, err)
		})
		for range 5 {
			activity, err := monitor.MeasureActivity(t.Context(), cluster.Admin, cluster.ListAddresses()[2:], 2*time.Second, 10)
			require.NoError(t, err)
			assert.Positive(t, activity.ErrorsPerSecond)
		}
	})
}

func TestFileSpaceShrinksOnlyWhenNodeIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: 4, RunsPlacement: true})
		cluster.CrashNode(3)
		status, _ := waitForProblem(t, cluster, "node_down")
		assert.InDelta(t, 4*status.Nodes[0].CapacityBytes/3, status.FileSpace.CapacityBytes, 1)
		status, _ = waitForProblem(t, cluster, "node_lost")
		assert.Equal(t, status.Nodes[0].CapacityBytes, status.FileSpace.CapacityBytes)
	})
}
