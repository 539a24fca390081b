package fsck

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// checkNamedSnapshots adds the problems of snapshots to the report of c, which has checked the live filesystem.
func (c *checker) checkNamedSnapshots(ctx context.Context, snapshots []*wire.NamedSnapshot) error {
	store := content.New(content.Config{KV: c.config.KV, CacheBytes: content.NoCache})
	defer store.Close()
	verifiedSources := c.takeVerifiedSources()
	for _, snapshot := range slices.Backward(snapshots) {
		if !snapshot.IsReadable() {
			continue
		}
		named := &checker{
			config: c.config, read: kvclient.NewNamedSnapshotReader(c.config.KV, snapshot.Timestamp), content: store,
			rangeConcurrency: c.rangeConcurrency, verifiedSources: verifiedSources, sources: map[uint64]*sourceSet{},
		}
		checkErr := named.checkNamedTree(ctx)
		// A deletion precedes the removal of any version or chunk, so what is missing from a remaining snapshot is damage.
		catalog, err := namedsnapshot.NewCatalog(c.config.KV).GetStatus(ctx)
		if err == nil && !namedsnapshot.FindRequest(catalog, snapshot).IsReadable() {
			continue
		}
		if err := errors.Join(checkErr, err); err != nil {
			return fmt.Errorf("check snapshot %q: %w", snapshot.Name, err)
		}
		c.report.addSnapshotReport(snapshot.Name, &named.report)
		verifiedSources = named.takeVerifiedSources()
	}
	return nil
}

// takeVerifiedSources frees the memory of a finished check. It omits unreadable files, so that each snapshot reports its own.
func (c *checker) takeVerifiedSources() map[uint64]*sourceSet {
	sources := c.sources
	c.inodeBlocks, c.sources = nil, nil
	for inode := range c.unreadableInodes.Range {
		delete(sources, inode.(uint64))
	}
	return sources
}

func (c *checker) checkNamedTree(ctx context.Context) error {
	err := c.checkTree(ctx)
	if errors.Is(err, kvclient.ErrNamedSnapshotDamaged) {
		c.reportProblem(KindDamagedSnapshot, 0, "a recovery has lost a part of it; copy what you need, and delete it")
		return nil
	} else if err != nil {
		return err
	}
	return c.resolvePaths(ctx)
}

func (r *Report) addSnapshotReport(name string, other *Report) {
	r.SnapshotCount++
	r.VerifiedBytes += other.VerifiedBytes
	r.ProblemCount += other.ProblemCount
	for _, problem := range other.Problems[:min(len(other.Problems), maxListedProblems-len(r.Problems))] {
		problem.Snapshot = name
		r.Problems = append(r.Problems, problem)
	}
}
