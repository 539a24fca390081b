package placement_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// A plan counts its transfers as complete, so those that keep failing could cause others that the next plan reverses.
func TestNodeThatRefusesLeadershipCausesNoConstantTransfers(t *testing.T) {
	const nodeCount = 6
	for skewedIndex := range nodeCount {
		synctest.Test(t, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Config{NodeCount: nodeCount, MetadataRangeCount: 12, DataRangeCount: 5, RunsPlacement: true})
			sumTerms := func() (sum uint64) {
				for _, route := range cluster.GetNode(0).GetGossipCache().ListRoutes() {
					sum += route.Term
				}
				return sum
			}
			cluster.GetClock(skewedIndex).StepWall(time.Minute)
			time.Sleep(2 * time.Minute)
			termSum := sumTerms()
			time.Sleep(time.Minute)
			require.LessOrEqual(t, sumTerms()-termSum, uint64(nodeCount), "node %d is skewed", skewedIndex)
		})
	}
}
