package fsck

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxRangeConcurrency bounds the pages in memory, of up to 16 MiB each.
	maxRangeConcurrency = 64
	// maxRestartCount delays of restartBackoff exceed the minute in which deletions return their space.
	maxRestartCount = 7
)

// restartBackoff gives the delays before a check starts again with a new read snapshot.
var restartBackoff = backoff.Exponential{Initial: time.Second, Max: 64 * time.Second}

// Config selects the cluster and the depth of a check.
type Config struct {
	KV *kvclient.Client
	// SkipsData omits reading the bytes of files, which takes most of the time.
	SkipsData bool
	// recordsSources fills checker.sources.
	recordsSources bool
}

type checker struct {
	config Config
	// snapshot is nil in the check of a named snapshot. read returns the metadata of either.
	snapshot *kvclient.ReadSnapshot
	read     kvclient.ReadFunc
	// verifiedSources is set in the check of a named snapshot. It has the sources of the next newer state.
	verifiedSources map[uint64]*sourceSet
	content         *content.Store
	// accounting is nil in the check of a named snapshot.
	accounting *accounting
	// rangeConcurrency is the number of ranges that are read at once.
	rangeConcurrency int

	// inodeMutex guards inodeBlocks while it is filled, and then the counts in its records.
	inodeMutex sync.Mutex
	// inodeBlocks holds the complete inodes, sorted by number, in one block per range. No block is empty.
	inodeBlocks [][]inodeRecord
	// surplusEntries name a missing inode. inodeMutex guards it.
	surplusEntries []*wire.Row
	// referrersByDirectory maps each directory with several names to the directories that have those. inodeMutex guards it.
	referrersByDirectory map[uint64][]uint64
	// incompleteGroups lack a key, or have a wrong entry count. inodeMutex guards it.
	incompleteGroups []groupSummary
	// sources has the files with chunks. inodeMutex guards it.
	sources map[uint64]*sourceSet
	// system is filled in every check, but only that of the live filesystem uses it. inodeMutex guards it.
	system systemDependencies
	// cycleMembers holds one directory of each cycle.
	cycleMembers []*inodeRecord
	// unreadableInodes holds the files whose bytes are reported.
	unreadableInodes sync.Map

	// reportMutex guards report.
	reportMutex sync.Mutex
	report      Report
}

// Check returns an error only if it could not finish. Damage is in the report.
func Check(ctx context.Context, config Config) (*Report, error) {
	snapshots, err := namedsnapshot.NewCatalog(config.KV).List(ctx)
	if err != nil {
		return nil, err
	}
	config.recordsSources = len(snapshots) > 0 && !config.SkipsData
	var live *checker
	report, err := runCheck(ctx, config, func(ctx context.Context, c *checker) error {
		live = c
		return c.resolvePaths(ctx)
	})
	if err != nil {
		return report, err
	}
	return report, live.checkNamedSnapshots(ctx, snapshots)
}

// runCheck repeats checkSnapshot if its snapshot expires. A full node ends a snapshot for a deletion, whose space the next one can use.
func runCheck(ctx context.Context, config Config, finish func(context.Context, *checker) error) (*Report, error) {
	for restartCount := 0; ; restartCount++ {
		report, err := checkSnapshot(ctx, config, finish)
		if !errors.Is(err, kvclient.ErrSnapshotExpired) {
			return report, err
		}
		if restartCount == maxRestartCount || !clock.Sleep(ctx, restartBackoff.GetDelay(restartCount)) {
			return report, fmt.Errorf("%w (a snapshot ends after a minute without contact, or when deletions need its space on a full node)", err)
		}
	}
}

// checkSnapshot calls finish after the check, while the snapshot is still held.
func checkSnapshot(ctx context.Context, config Config, finish func(context.Context, *checker) error) (*Report, error) {
	snapshot, err := config.KV.Hold(ctx, 0, math.MaxUint64)
	if err != nil {
		return nil, fmt.Errorf("take a snapshot: %w", err)
	}
	defer snapshot.ReleaseAndWait()
	c := &checker{config: config, snapshot: snapshot, read: snapshot.Read, sources: map[uint64]*sourceSet{}, content: content.New(content.Config{KV: config.KV})}
	defer c.content.Close()
	c.report.Timestamp = snapshot.Timestamp

	if c.rangeConcurrency, err = chooseRangeConcurrency(ctx, config.KV); err != nil {
		return nil, fmt.Errorf("list ranges: %w", err)
	}
	if err := c.compareReplicas(ctx); err != nil {
		return nil, fmt.Errorf("compare replicas: %w", err)
	}
	if c.accounting, err = readAccounting(ctx, c.read); err != nil {
		return nil, fmt.Errorf("list projects: %w", err)
	}
	if err := c.checkTree(ctx); err != nil {
		return nil, err
	}
	if err := c.checkSystemDependencies(ctx); err != nil {
		return nil, fmt.Errorf("check the locks and the settings: %w", err)
	}
	if err := c.checkCounters(ctx); err != nil {
		return nil, err
	}
	if c.report.Chunks, err = c.content.GetChunkClient().MeasureRedundancy(ctx, c.rangeConcurrency); err != nil {
		return nil, fmt.Errorf("count the copies and fragments of chunks: %w", err)
	}
	return &c.report, finish(ctx, c)
}

func (c *checker) checkTree(ctx context.Context) error {
	if err := c.checkInodes(ctx); err != nil {
		return fmt.Errorf("check inodes: %w", err)
	}
	if err := c.checkDirectories(ctx); err != nil {
		return fmt.Errorf("check directories: %w", err)
	}
	c.checkLinkCounts()
	c.checkReachability()
	return nil
}

// chooseRangeConcurrency keeps about one scan on each node, so that the check disturbs a small cluster no more than a large one.
func chooseRangeConcurrency(ctx context.Context, client *kvclient.Client) (int, error) {
	routes, err := client.ListRoutes(ctx)
	leaderIDs := map[uint64]bool{}
	for _, route := range routes {
		leaderIDs[route.LeaderNodeId] = true
	}
	return max(1, min(len(leaderIDs), maxRangeConcurrency)), err
}

func (c *checker) compareReplicas(ctx context.Context) error {
	differences, err := c.snapshot.CompareReplicas(ctx, c.rangeConcurrency)
	for _, difference := range differences {
		replica := fmt.Sprintf("the replica of range %016x on node %016x", difference.RangeID, difference.NodeID)
		if difference.Err != nil {
			c.report.Warnings = append(c.report.Warnings, fmt.Sprintf("%s was not compared: %v", replica, difference.Err))
		} else {
			c.reportProblem(KindDivergentReplica, 0, "%s differs from another replica", replica)
		}
	}
	return err
}
