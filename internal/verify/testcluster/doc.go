// Package testcluster runs a whole cluster in one test process.
//
// The nodes are the production ones. Their network is a memnet.Network, their
// disks are in memory and lose unsynced writes in a crash, and each has a Clock
// that a test can skew. Inside testing/synctest, time is virtual, so a test of
// elections and timeouts takes milliseconds:
//
//	synctest.Test(t, func(t *testing.T) {
//		cluster := testcluster.Start(t, testcluster.Config{})
//		client := cluster.NewClient()
//		cluster.CrashNode(cluster.WaitForLeader(group))
//		...
//	})
//
// Nodes are named by index. Placement and maintenance are off by default, so
// that ranges move and keys disappear only when the test says so.
//
// A method that returns no error fails the test if it cannot do its job, so it
// belongs on the test's goroutine. The methods that start, stop or change the
// disk of one node must not run concurrently for that node. The others are safe
// for concurrent use.
//
// The log of the nodes is printed if the test fails.
package testcluster
