package coordinator

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// pollInterval is the pause between two local reads of the catalog.
	pollInterval = 100 * time.Millisecond
	// The pause between two reconciliations, with and without snapshots.
	reconciliationInterval     = 10 * time.Second
	idleReconciliationInterval = 5 * time.Minute
)

var attemptBackoff = backoff.Exponential{Initial: 50 * time.Millisecond, Max: 5 * time.Second}

// Config configures Run.
type Config struct {
	Catalog *namedsnapshot.Catalog
	Nodes   Nodes
	// ReadLedCatalog returns nil unless the catalog exists and this node leads its range. It sends no request.
	ReadLedCatalog func() (*wire.SnapshotCatalog, error)
	// ReadWallTime returns the Unix nanoseconds on which the node agrees with its peers.
	ReadWallTime func() int64
	GetSpace     func() *wire.SpaceResponse
	// CheckCreation returns the reason, other than space, for which no snapshot may be created now.
	CheckCreation func() error
	Logger        *slog.Logger
}

// coordinator lasts while its node leads the catalog's range.
type coordinator struct {
	Config
	creation           creation
	reconciliationTime time.Time
}

// Run coordinates whenever this node leads the catalog's range, until ctx ends.
func Run(ctx context.Context, config Config) {
	c := coordinator{Config: config}
	for clock.Sleep(ctx, pollInterval) {
		catalog, err := config.ReadLedCatalog()
		if catalog == nil {
			c = coordinator{Config: config}
		} else if err == nil {
			err = c.runPass(ctx, catalog)
		}
		if err != nil && ctx.Err() == nil {
			config.Logger.Warn("a step of a snapshot failed and will be retried", "error", err)
			clock.Sleep(ctx, time.Second)
		}
	}
}

func (c *coordinator) readTime() time.Time { return time.Unix(0, c.ReadWallTime()) }

// runPass does the work that local, a possibly stale copy of the catalog, shows.
func (c *coordinator) runPass(ctx context.Context, local *wire.SnapshotCatalog) (err error) {
	current, advanced := c.observeConditions(), local.CloneVT()
	if advanceCatalog(advanced, 0, current); !proto.Equal(advanced, local) {
		var surplus []*wire.NamedSnapshot
		local, _, err = c.Catalog.Update(ctx, func(catalog *wire.SnapshotCatalog, version int64) error {
			surplus = advanceCatalog(catalog, version, current)
			return nil
		})
		// An update that has returned an error may have taken effect.
		for _, snapshot := range surplus {
			c.Logger.Info("the schedule deletes a snapshot that exceeds the count of its period", "name", snapshot.Name, "retained_bytes", snapshot.RetainedBytes)
		}
		if err != nil {
			return err
		}
	}
	if findFirstInState(local, wire.NamedSnapshot_CREATING) != nil {
		if err := c.attemptCreation(ctx); err != nil {
			return err
		}
	}
	interval := reconciliationInterval
	if len(local.Snapshots) == 0 {
		interval = idleReconciliationInterval
	}
	if findFirstInState(local, wire.NamedSnapshot_DELETING) != nil || time.Since(c.reconciliationTime) >= interval {
		return c.reconcileRanges(ctx)
	}
	return nil
}

func (c *coordinator) observeConditions() planInputs {
	return planInputs{now: c.readTime(), lacksSpace: lacksSpace(c.GetSpace().GetFiles()), refusal: c.CheckCreation()}
}

// lacksSpace omits the reserve and the space of other programs, as the percentage of df does.
func lacksSpace(space *wire.FileSpace) bool {
	return space.GetAvailableBytes() < (space.GetUsedBytes()+space.GetAvailableBytes())/100*namedsnapshot.MinAvailablePercent
}

func (c *coordinator) attemptCreation(ctx context.Context) error {
	var request *wire.NamedSnapshot
	catalog, version, err := c.Catalog.Update(ctx, func(catalog *wire.SnapshotCatalog, version int64) error {
		request = beginAttempt(catalog, version, c.readTime())
		return nil
	})
	if err != nil || request == nil {
		return err
	}
	if c.creation.requestID != request.RequestId {
		c.creation = creation{nodes: c.Nodes, logger: c.Logger, requestID: request.RequestId}
	}
	chosen, failure := c.creation.runAttempt(ctx, request.AttemptId, buildListing(catalog, version))
	if _, _, err := c.Catalog.Update(ctx, func(catalog *wire.SnapshotCatalog, _ int64) error {
		finishAttempt(catalog, request, chosen, failure, c.readTime())
		return nil
	}); err != nil || failure == nil {
		return err
	}
	c.Logger.Info("an attempt to create a snapshot failed", "name", request.Name, "attempt_count", request.AttemptCount, "error", failure)
	// The holds end first, so that files get delegations during the delay.
	defer clock.Sleep(ctx, attemptBackoff.DrawDelay(int(request.AttemptCount)))
	return c.reconcileRanges(ctx)
}

func (c *coordinator) reconcileRanges(ctx context.Context) error {
	defer func() { c.reconciliationTime = time.Now() }()
	reconciled, version, err := c.Catalog.ReadVersion(ctx)
	if err != nil {
		return err
	}
	result, err := c.Nodes.runStep(ctx, &wire.NamedSnapshotCommand{Action: wire.NamedSnapshotCommand_RECONCILE, Listing: buildListing(reconciled, version)})
	if err != nil {
		return err
	}
	_, _, err = c.Catalog.Update(ctx, func(catalog *wire.SnapshotCatalog, _ int64) error {
		finishReconciliation(catalog, reconciled, result.SnapshotStepResponse)
		return nil
	})
	return err
}
