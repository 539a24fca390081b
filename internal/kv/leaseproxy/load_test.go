package leaseproxy_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvserver"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// These flags repeat the measurements of journal/design/lease-proxies.md.
var (
	clientCount       = flag.Int("clients", 60, "number of clients in the load tests")
	nodeCount         = flag.Int("nodes", 8, "number of nodes in the load tests")
	subdirectoryCount = flag.Int("subdirectories", 0, "number of directories in which the paths of the load tests end")
	openFileCount     = flag.Int("open-files", 2, "number of files that each client of the load tests has open")
	warmUp            = flag.Duration("warm-up", 2*time.Second, "virtual time under load before the load tests measure")
	hotHolderCount    = flag.Int("hot-holders", 8, "kvserver.Config.HotHolderCount in the load tests")
)

var superuser fs.Credentials

func (f fixture) openFileSystem(client *testcluster.Client) *fs.FileSystem {
	fileSystem, err := fs.Open(f.t.Context(), fs.Config{KV: client.KV, Logger: f.GetLogger()})
	require.NoError(f.t, err)
	f.t.Cleanup(fileSystem.Close)
	return fileSystem
}

// measureBusiestNode returns the reads per second and client of the node that serves the most.
func (f fixture) measureBusiestNode() float64 {
	const duration = 2 * time.Second
	counts := make([]uint64, f.CountNodes())
	for _, delay := range []time.Duration{duration, 0} {
		for index := range counts {
			durations := f.GetStore(index).GetRequestMetrics().Operations[kvserver.KindRead].Durations.GetDistribution()
			counts[index] = durations.GetCount() - counts[index]
		}
		time.Sleep(delay)
	}
	slices.Sort(counts)
	f.t.Logf("reads of each node in %v: %v", duration, counts)
	return float64(slices.Max(counts)) / duration.Seconds() / float64(*clientCount)
}

// resolveRepeatedly looks up names and then a random subdirectory, one after another as the kernel does, until ctx ends.
func (f fixture) resolveRepeatedly(ctx context.Context, fileSystem *fs.FileSystem, names []string) {
	previous := make([]*fs.Attributes, len(names))
	for clock.Sleep(ctx, rand.N(100*time.Millisecond)) {
		parent := fs.RootInode
		for index, name := range names {
			attributes, err := fileSystem.RepeatLookup(f.t.Context(), superuser, parent, name, previous[index])
			if !assert.NoError(f.t, err) {
				return
			}
			parent, previous[index] = attributes.Inode, attributes
		}
		if *subdirectoryCount > 0 {
			_, err := fileSystem.Lookup(f.t.Context(), superuser, parent, fmt.Sprint(rand.N(*subdirectoryCount)))
			assert.NoError(f.t, err)
		}
	}
}

// Without proxies, the busiest node serves over 6 reads per second and client.
func TestPathResolutionSpreadsOverNodes(t *testing.T) {
	runFixture(t, *nodeCount, *hotHolderCount, func(t *testing.T, f fixture) {
		creator, names, parent := f.openFileSystem(f.StartClient()), []string{"tree", "project", "run", "files"}, fs.RootInode
		for _, name := range names {
			attributes, err := creator.MakeDirectory(t.Context(), superuser, parent, name, 0o777)
			require.NoError(t, err)
			parent = attributes.Inode
		}
		for index := range *subdirectoryCount {
			_, err := creator.MakeDirectory(t.Context(), superuser, parent, fmt.Sprint(index), 0o777)
			require.NoError(t, err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		defer workers.Wait()
		defer cancel()
		for range *clientCount {
			client := f.StartClient()
			workers.Go(func() { f.resolveRepeatedly(ctx, f.openFileSystem(client), names) })
		}
		time.Sleep(*warmUp)
		require.Less(t, f.measureBusiestNode(), 3.0)
	})
}
