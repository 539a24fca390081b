package fs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// formatPollInterval suits the moment between the first elections of a new cluster and Format.
const formatPollInterval = 20 * time.Millisecond

// WaitUntilFormatted returns an error unless the store holds a filesystem within the client's timeout.
func WaitUntilFormatted(ctx context.Context, client *kvclient.Client) error {
	for deadline := time.Now().Add(client.GetTimeout()); ; {
		_, err := readEpoch(ctx, client)
		if !errors.Is(err, ErrNotFormatted) || time.Now().After(deadline) || !clock.Sleep(ctx, formatPollInterval) {
			return err
		}
	}
}

// WaitForPath returns once path resolves, also in a snapshot. It sends no request while the entries on
// the path are unchanged, and outlasts outages. It opens no inode, so it needs no
// FileSystem, whose session costs a commit per heartbeat.
func WaitForPath(ctx context.Context, client *kvclient.Client, credentials Credentials, path string) error {
	if err := validatePath(path); err != nil {
		return err
	}
	reader := newTransactor(client)
	for ctx.Err() == nil {
		walk, err := reader.walkPath(ctx, credentials, path, true)
		if errors.Is(err, syscall.ENOENT) && walk.name == SnapshotDirectoryName {
			err = resolveInSnapshots(ctx, client, walk)
		}
		switch {
		case kvclient.IsOutage(err), errors.Is(err, syscall.ESTALE):
		case errors.Is(err, syscall.ENOENT):
			if err := waitForAnyChange(ctx, client, walk.entries); err != nil {
				return err
			}
		default:
			return err
		}
	}
	return ctx.Err()
}

// resolveInSnapshots continues a walk that has ended at SnapshotDirectoryName, and adds the catalog to walk.entries.
func resolveInSnapshots(ctx context.Context, client *kvclient.Client, walk *pathWalk) error {
	catalog, version, err := namedsnapshot.NewCatalog(client).ReadVersion(ctx)
	if err != nil {
		return err
	}
	catalogVersion := entryVersion{storeKey{group: wire.SnapshotCatalogGroup, key: string(wire.SnapshotCatalogKey())}, version}
	watchedEntries := slices.Concat(walk.entries, []entryVersion{catalogVersion})
	defer func() { walk.entries = watchedEntries }() // The entries of a snapshot never change.
	for _, snapshot := range buildSnapshots(client, nil, catalog.GetSnapshots()) {
		if len(walk.names) == 0 { // The directory exists once any snapshot contains its parent.
			if _, err := snapshot.GetAttributes(ctx, walk.parent); !errors.Is(err, syscall.ENOENT) {
				return err
			}
		} else if snapshot.Name == walk.names[0] {
			_, err := snapshot.continueWalk(ctx, walk)
			return err
		}
	}
	return syscall.ENOENT
}

// WaitForEntry returns once directory has the entry name. Like WaitForPath, it does not poll.
func (f *FileSystem) WaitForEntry(ctx context.Context, credentials Credentials, directory uint64, name string) error {
	if err := cmp.Or(validateName(name), f.CheckAccess(ctx, credentials, directory, MayExecute)); err != nil {
		return err
	}
	return f.kv.Watch(ctx, directory, schema.EntryKey(name), 0)
}

// waitForAnyChange returns when one of entries has changed, ctx has ended, or a watch was refused.
func waitForAnyChange(ctx context.Context, client *kvclient.Client, entries []entryVersion) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var watchers errgroup.Group
	for _, entry := range entries {
		watchers.Go(func() error {
			defer cancel()
			if err := client.Watch(ctx, entry.key.group, []byte(entry.key.key), entry.timestamp); ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
	return watchers.Wait()
}
