package monitor

import (
	"fmt"
	"strconv"
	"testing"
	"unicode"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// buildCluster returns a healthy cluster. Node N has the ID N+1, and range R is on the nodes R, R+1 and R+2.
func buildCluster(nodeCount, rangeCount int) Observation {
	status := Observation{RepairDelaySeconds: 90}
	for index := range nodeCount {
		status.Nodes = append(status.Nodes, NodeStatus{
			ID: ID(index + 1), Address: fmt.Sprintf("host%d:7400", index), Liveness: "live", Mode: "serving",
			ReplicaCount: 1, FailureDomain: fmt.Sprint("host", index), CapacityBytes: 1000 << 20, AvailableBytes: 500 << 20, HasAnswered: true,
		})
	}
	width := ^uint64(0) / uint64(rangeCount)
	for index := range rangeCount {
		voters := []ID{ID(index%nodeCount + 1), ID((index+1)%nodeCount + 1), ID((index+2)%nodeCount + 1)}
		status.Ranges = append(status.Ranges, RangeStatus{
			ID: ID(index), FirstGroup: ID(uint64(index) * width), LastGroup: ID(uint64(index+1)*width - 1),
			Leader: voters[0], Voters: voters, SizeBytes: 1024,
		})
	}
	return status
}

// stopNodes makes the nodes with the indexes below stoppedCount unreachable.
func stopNodes(status *Observation, stoppedCount int) {
	for index := range stoppedCount {
		status.Nodes[index].Liveness, status.Nodes[index].HasAnswered = "unreachable", false
	}
	for index := range status.Ranges {
		r, liveCount := &status.Ranges[index], 0
		for _, voter := range r.Voters {
			if int(voter) > stoppedCount {
				r.Leader, liveCount = voter, liveCount+1
			}
		}
		if r.IsUnderReplicated = liveCount < 3; r.IsUnderReplicated {
			status.UnderReplicatedRangeCount++
		}
		if liveCount < 2 {
			r.Leader = 0
			status.UnavailableRangeCount++
		}
	}
}

func TestDiagnosisNamesProblemsAndActions(t *testing.T) {
	for name, testCase := range map[string]struct {
		nodeCount      int
		change         func(*Observation)
		expectedHealth Health
		expectedKinds  []string
		expectedText   string
	}{
		"no problem": {3, func(*Observation) {}, Healthy, nil, ""},
		"down with a spare node": {
			4, func(s *Observation) { stopNodes(s, 1) }, Degraded, []string{"node_down", "ranges_under_replicated"}, "wait for the repair, which begins after 1m30s",
		},
		"down without a spare node": {
			3, func(s *Observation) { stopNodes(s, 1) }, Degraded, []string{"node_down", "ranges_under_replicated"}, "No node can take a new replica of 12 ranges",
		},
		"down with a full spare node": {
			4, func(s *Observation) { stopNodes(s, 1); s.Nodes[3].AvailableBytes = 0 },
			Degraded, []string{"node_down", "node_full", "ranges_under_replicated"}, "No node can take a new replica of 3 ranges",
		},
		"lost": {
			4, func(s *Observation) { stopNodes(s, 1); s.Nodes[0].Liveness = "lost" },
			Degraded, []string{"node_down", "ranges_under_replicated"}, "The repair is in progress",
		},
		"no majority": {
			3, func(s *Observation) { stopNodes(s, 2) }, Unavailable, []string{"ranges_unavailable", "node_down"}, "Start or reconnect host0:7400, host1:7400.",
		},
		"election": {
			3, func(s *Observation) { s.Ranges[0].Leader, s.UnavailableRangeCount = 0, 1 }, Unavailable, []string{"ranges_unavailable"}, "An election",
		},
		"silent":      {3, func(s *Observation) { s.Nodes[1].HasAnswered = false }, Degraded, []string{"node_silent"}, "host1:7400"},
		"slow":        {3, func(s *Observation) { s.Nodes[1].IsDiskSlow = true }, Degraded, []string{"disk_slow"}, "'nereid node decommission host1:7400'"},
		"nearly full": {3, func(s *Observation) { s.Nodes[1].AvailableBytes = 99 << 20 }, Healthy, []string{"node_nearly_full"}, "add a node"},
		"corrupt":     {3, func(s *Observation) { s.Nodes[1].ChecksumFailureCount = 1 }, Healthy, []string{"checksum_failures"}, "nereid fsck"},
		"lost rows":   {3, func(s *Observation) { s.Nodes[1].IncompleteReplicaCount = 1 }, Degraded, []string{"replicas_incomplete"}, "Check the disk"},
		"drained and down": {
			4, func(s *Observation) { stopNodes(s, 1); s.Nodes[0].Mode = "drained" },
			Degraded, []string{"ranges_under_replicated", "node_drained"}, "'nereid node resume host0:7400'",
		},
		"drained and replaced": {
			4, func(s *Observation) { stopNodes(s, 1); s.Nodes[0].Mode, s.Nodes[0].Liveness = "drained", "lost" },
			Degraded, []string{"ranges_under_replicated"}, "The repair is in progress",
		},
		"decommissioning": {4, func(s *Observation) { s.Nodes[0].Mode = "decommissioned" }, Healthy, []string{"node_decommissioning"}, "Keep it running"},
		"decommissioned": {
			4, func(s *Observation) { s.Nodes[0].Mode, s.Nodes[0].ReplicaCount = "decommissioned", 0 }, Healthy, []string{"node_decommissioned"}, "Stop the node",
		},
		"domain down": {
			4, func(s *Observation) {
				s.Nodes[0].FailureDomain, s.Nodes[1].FailureDomain = "rack\n", "rack\n"
				stopNodes(s, 2)
			},
			Unavailable, []string{"ranges_unavailable", "failure_domain_down", "node_down", "ranges_under_replicated", "failure_domain_shared"},
			`1 failure domain with no live node: "rack\n"`,
		},
		"shared domain": {
			4, func(s *Observation) { s.Nodes[0].FailureDomain, s.Nodes[1].FailureDomain = "rack", "rack" },
			Degraded, []string{"failure_domain_shared"}, "6 ranges with a majority in one failure domain: rack",
		},
		"two domains": {
			3, func(s *Observation) { s.Nodes[1].FailureDomain = "host0" }, Healthy, []string{"failure_domain_shared"}, "run in 2 failure domains",
		},
		"move within a domain": {
			20, func(s *Observation) {
				s.Nodes[19].FailureDomain = "host1"
				s.Ranges[0].Voters, s.Ranges[0].OutgoingVoters = []ID{1, 2, 3, 20}, []ID{2}
			},
			Healthy, nil, "",
		},
		"repair in joint consensus": {
			4, func(s *Observation) {
				s.Ranges = s.Ranges[:1]
				stopNodes(s, 1)
				s.Ranges[0].Voters, s.Ranges[0].OutgoingVoters = []ID{1, 2, 3, 4}, []ID{1}
			},
			Degraded, []string{"node_down", "ranges_under_replicated"}, "The repair is in progress",
		},
		"range larger than the spare node": {
			4, func(s *Observation) {
				s.Ranges = s.Ranges[:1]
				stopNodes(s, 1)
				s.Nodes[0].Liveness, s.Ranges[0].SizeBytes = "lost", 1<<30
			},
			Degraded, []string{"node_down", "ranges_under_replicated"}, "or add a node",
		},
		"no space for a chunk": {3, func(s *Observation) { s.Nodes[1].AvailableBytes = 3 << 20 }, Degraded, []string{"node_full"}, "ENOSPC"},
	} {
		t.Run(name, func(t *testing.T) {
			observed := buildCluster(testCase.nodeCount, 12)
			testCase.change(&observed)
			status := Diagnose(observed)
			var kinds []string
			for _, problem := range status.Problems {
				kinds = append(kinds, problem.Kind)
			}
			assert.Equal(t, testCase.expectedHealth, status.Health)
			assert.Equal(t, testCase.expectedKinds, kinds)
			assert.Contains(t, fmt.Sprint(status.Problems), testCase.expectedText)
		})
	}
}

func TestDiagnosisOfLargeClusterIsShort(t *testing.T) {
	observed := buildCluster(1000, 90_000)
	stopNodes(&observed, 300)
	for index := 300; index < 1000; index++ {
		observed.Ranges[index].Learners = []ID{500}
	}
	status := Diagnose(observed)
	require.Len(t, status.Problems, 3)
	assert.Equal(t, "300 nodes down: host0:7400, host1:7400, host2:7400, host3:7400 and 296 more", status.Problems[1].Summary)
	assert.Len(t, status.Problems[1].Addresses, 300)
	assert.Equal(t, 699, status.Repair.CopyCount, "one of the ranges with a learner has no leader")
	require.Len(t, status.Repair.Copies, maxListedCopyCount)
	assert.Equal(t, Copy{RangeID: 998, SizeBytes: 1024, SourceAddress: "host999:7400", TargetAddress: "host499:7400", IsRepair: true}, status.Repair.Copies[0])
}

func TestQuotedNameIsPrintableAndReversible(t *testing.T) {
	assert.Equal(t, "rack <7> Zürich", QuoteName("rack <7> Zürich"))
	assert.Equal(t, `"a\x1b[2J\t\xff\u202e\u009b"`, QuoteName("a\x1b[2J\t\xff\u202e\u009b"))
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.String().Draw(t, "prefix") + string(rapid.SliceOf(rapid.Byte()).Draw(t, "suffix"))
		quoted := QuoteName(name)
		for _, character := range quoted {
			require.True(t, unicode.IsPrint(character), "%q", quoted)
		}
		if quoted != "" && quoted[0] == '"' {
			var err error
			quoted, err = strconv.Unquote(quoted)
			require.NoError(t, err)
		}
		require.Equal(t, name, quoted)
	})
}

func BenchmarkDiagnoseLargeCluster(b *testing.B) {
	observed := buildCluster(1000, 90_000)
	for index := range observed.Nodes {
		observed.Nodes[index].FailureDomain = fmt.Sprint("rack", index%25)
	}
	stopNodes(&observed, 300)
	for b.Loop() {
		Diagnose(observed)
	}
}
