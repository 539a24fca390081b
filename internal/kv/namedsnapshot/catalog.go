package namedsnapshot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// watchTimeout ends a watch, which outlasts any outage, so that the next read reports one.
	watchTimeout = 5 * time.Second
	// deletionTimeout is how long Delete waits for the last range.
	deletionTimeout = time.Minute
)

// Catalog reads and changes the catalog of a cluster. It has no state.
type Catalog struct {
	kv *kvclient.Client
}

// NewCatalog returns the catalog of the cluster of client.
func NewCatalog(client *kvclient.Client) *Catalog { return &Catalog{kv: client} }

// ReadVersion returns the content of the catalog and its version, which is 0 before the first change.
func (c *Catalog) ReadVersion(ctx context.Context) (catalog *wire.SnapshotCatalog, version int64, err error) {
	value, err := c.kv.Get(ctx, wire.SnapshotCatalogGroup, wire.SnapshotCatalogKey())
	if err == nil {
		catalog, err = wire.DecodeSnapshotCatalog(value)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("read the snapshot catalog: %w", err)
	}
	return catalog, value.GetTimestamp(), nil
}

// Update applies edit atomically, and returns the result. edit may run several times, and its error cancels the update.
func (c *Catalog) Update(ctx context.Context, edit func(catalog *wire.SnapshotCatalog, version int64) error) (catalog *wire.SnapshotCatalog, version int64, err error) {
	for {
		stored, version, err := c.ReadVersion(ctx)
		if err != nil {
			return nil, 0, err
		}
		edited := stored.CloneVT()
		if err := edit(edited, version); err != nil || proto.Equal(edited, stored) {
			return stored, version, err
		}
		encoded, _ := edited.MarshalVT() // Generated marshaling cannot fail.
		put := kvclient.Put(wire.SnapshotCatalogGroup, wire.SnapshotCatalogKey(), &wire.Value{Data: encoded}).
			WithConditions(kvclient.IsUnchanged(&wire.Value{Timestamp: version}))
		outcome, err := c.kv.Commit(ctx, &wire.Transaction{AnchorGroup: wire.SnapshotCatalogGroup, Operations: []*wire.Operation{put}})
		if err == nil {
			return edited, outcome.Timestamp, nil
		} else if kvclient.IgnoreConditionError(err) != nil {
			return nil, 0, fmt.Errorf("change the snapshot catalog: %w", err)
		}
	}
}

// GetStatus returns the content of the catalog.
func (c *Catalog) GetStatus(ctx context.Context) (*wire.SnapshotCatalog, error) {
	catalog, _, err := c.ReadVersion(ctx)
	return catalog, err
}

// List returns the snapshots in all states, the oldest first.
func (c *Catalog) List(ctx context.Context) ([]*wire.NamedSnapshot, error) {
	catalog, err := c.GetStatus(ctx)
	return catalog.GetSnapshots(), err
}

// Get returns the snapshot with name, in any state, or ErrNotFound.
func (c *Catalog) Get(ctx context.Context, name string) (*wire.NamedSnapshot, error) {
	catalog, err := c.GetStatus(ctx)
	snapshot := catalog.FindSnapshot(name)
	if err == nil && snapshot == nil {
		err = fmt.Errorf("%w: %q", ErrNotFound, name)
	}
	return snapshot, err
}

// Create returns a new, readable snapshot. After kvclient.ErrUnavailable, the creation may still finish.
func (c *Catalog) Create(ctx context.Context, name string) (*wire.NamedSnapshot, error) {
	var request *wire.NamedSnapshot
	if _, _, err := c.Update(ctx, func(catalog *wire.SnapshotCatalog, version int64) (err error) {
		request, err = AddRequest(catalog, version, name, wire.NamedSnapshot_MANUAL)
		return err
	}); err != nil {
		return nil, err
	}
	switch snapshot, err := c.waitForStateChange(ctx, request); {
	case err != nil:
		return nil, fmt.Errorf("the creation of snapshot %q continues in the background: %w", name, err)
	case snapshot.IsReadable():
		return snapshot, nil
	case snapshot.GetState() == wire.NamedSnapshot_FAILED:
		return nil, fmt.Errorf("%w: %s", ErrCreationFailed, snapshot.Failure)
	default:
		return nil, fmt.Errorf("%w: %q was deleted meanwhile", ErrCreationFailed, name)
	}
}

// Delete returns when no range serves the snapshot with name. Its space returns later.
func (c *Catalog) Delete(ctx context.Context, name string) error {
	var request *wire.NamedSnapshot
	if _, _, err := c.Update(ctx, func(catalog *wire.SnapshotCatalog, _ int64) error {
		if request = catalog.FindSnapshot(name); request == nil {
			return fmt.Errorf("%w: %q", ErrNotFound, name)
		}
		request.State = wire.NamedSnapshot_DELETING
		return nil
	}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, deletionTimeout)
	defer cancel()
	if _, err := c.waitForStateChange(ctx, request); err != nil {
		return fmt.Errorf("the deletion of snapshot %q continues in the background until every metadata range has answered: %w", name, err)
	}
	return nil
}

// SetSchedule replaces the schedule.
func (c *Catalog) SetSchedule(ctx context.Context, schedule *wire.SnapshotSchedule) error {
	_, _, err := c.Update(ctx, func(catalog *wire.SnapshotCatalog, _ int64) error {
		if catalog.Schedule = schedule; schedule.SizeVT() == 0 {
			catalog.Schedule = nil
		}
		return validateSchedule(schedule)
	})
	return err
}

// waitForStateChange returns the element for request once it has another state, or nil once it is gone.
func (c *Catalog) waitForStateChange(ctx context.Context, request *wire.NamedSnapshot) (*wire.NamedSnapshot, error) {
	for {
		catalog, version, err := c.ReadVersion(ctx)
		if err != nil {
			return nil, err
		}
		if snapshot := FindRequest(catalog, request); snapshot == nil || snapshot.State != request.State {
			return snapshot, nil
		}
		watchContext, cancel := context.WithTimeout(ctx, watchTimeout)
		err = c.kv.Watch(watchContext, wire.SnapshotCatalogGroup, wire.SnapshotCatalogKey(), version)
		if cancel(); err != nil && !errors.Is(err, kvclient.ErrUnavailable) {
			return nil, err
		}
	}
}
