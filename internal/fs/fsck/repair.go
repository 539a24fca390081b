package fsck

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	lostAndFoundName = "lost+found"
	// maxRepairPassCount bounds the passes on a filesystem whose writers defeat the conditions of the repairs.
	maxRepairPassCount = 16
)

// repairer holds the repairs that one check has found.
type repairer struct {
	*checker
	// onRepair receives a description of each repair that has committed.
	onRepair     func(description string)
	lostAndFound uint64
	repairCount  int
}

// Repair makes the tree consistent after ranges have lost entries. It removes the
// entries of missing inodes, completes inodes that lack a key, breaks cycles, links nameless inodes
// into /lost+found, and corrects counts, parents, projects and the usage. It deletes only unlinked inodes that no session has open. Each repair is
// conditional on the values of the snapshot, so concurrent calls can only delay it.
func Repair(ctx context.Context, client *kvclient.Client, onRepair func(description string)) error {
	for range maxRepairPassCount {
		r := &repairer{onRepair: onRepair}
		_, err := runCheck(ctx, Config{KV: client, SkipsData: true, recordsSources: true}, func(ctx context.Context, c *checker) error {
			r.checker = c
			if err := r.repairTree(ctx); err != nil || r.repairCount > 0 {
				return err
			}
			if err := r.repairSystemDependencies(ctx); err != nil {
				return err
			}
			if err := r.repairAccounting(ctx); err != nil || r.repairCount > 0 {
				return err
			}
			return r.freeUnreferencedChunks(ctx)
		})
		if err != nil || r.repairCount == 0 {
			return err
		}
	}
	return nil
}

// repairTree repairs one kind of damage, because each changes what the later ones depend on.
func (r *repairer) repairTree(ctx context.Context) error {
	switch {
	case len(r.surplusEntries) > 0:
		return repairEach(ctx, slices.Values(r.surplusEntries), r.removeEntry)
	case len(r.referrersByDirectory) > 0:
		return repairEach(ctx, slices.Values(slices.Sorted(maps.Keys(r.referrersByDirectory))), r.removeFormerNames)
	case len(r.incompleteGroups) > 0:
		return repairEach(ctx, slices.Values(r.incompleteGroups), r.completeInode)
	case len(r.cycleMembers) > 0:
		return repairEach(ctx, slices.Values(r.cycleMembers), r.breakCycle)
	default:
		return repairEach(ctx, r.listInodes(), r.repairInode)
	}
}

func repairEach[T any](ctx context.Context, items iter.Seq[T], repair func(context.Context, T) error) error {
	for item := range items {
		if err := repair(ctx, item); err != nil {
			return err
		}
	}
	return nil
}

func (r *repairer) removeEntry(ctx context.Context, row *wire.Row) error {
	number := uint64(row.Value.GetField(schema.EntryFieldInode))
	isTargetUnchanged, err := r.buildSnapshotCheck(ctx, number, schema.AccessKey())
	if err != nil {
		return err
	}
	return r.commitRepair(ctx, fmt.Sprintf("removed entry %q of directory %#x", schema.ParseName(row.Key), row.Group),
		kvclient.Delete(row.Group, row.Key).WithConditions(kvclient.IsUnchanged(row.Value)),
		kvclient.Update(row.Group, schema.StatKey(), kvclient.AddToField(schema.StatFieldEntryCount, -1)),
		isTargetUnchanged)
}

func (r *repairer) repairInode(ctx context.Context, record *inodeRecord) error {
	parent, linkCount := record.referrer, record.getExpectedLinkCount()
	isNameless := record.nameCount == 0 && record.number != schema.RootInode
	switch {
	case record.number == schema.RootInode:
		parent = schema.RootInode
	case isNameless && record.linkCount <= 0 && record.hasOrphanRecord && record.subdirectoryCount == 0:
		return r.resumeReclamation(ctx, record.number)
	}
	if !isNameless && record.linkCount == linkCount && (!record.isDirectory() || record.parent == parent) {
		return nil
	}
	isUnchanged, err := r.buildSnapshotCheck(ctx, record.number, schema.StatKey())
	if err != nil {
		return err
	}
	operations, description := []*wire.Operation{isUnchanged}, fmt.Sprintf("corrected the links of inode %#x", record.number)
	if isNameless {
		if parent, err = r.openLostAndFound(ctx); err != nil {
			return fmt.Errorf("create /%s: %w", lostAndFoundName, err)
		}
		named, name := *record, fmt.Sprintf("%#x", record.number)
		named.nameCount = 1
		linkCount, description = named.getExpectedLinkCount(), fmt.Sprintf("linked inode %s as /%s/%s", name, lostAndFoundName, name)
		operations = append(operations, buildEntry(parent, name, record)...)
	}
	operations = append(operations, kvclient.Update(record.number, schema.StatKey(), kvclient.SetField(schema.StatFieldLinkCount, int64(linkCount))))
	if record.isDirectory() {
		setParent := kvclient.Update(record.number, schema.AccessKey(), kvclient.SetField(schema.AccessFieldParent, int64(parent)))
		operations = append(operations, setParent.WithConditions(kvclient.FieldEquals(schema.AccessFieldParent, int64(record.parent))))
	}
	return r.commitRepair(ctx, description, operations...)
}

// resumeReclamation makes maintenance repeat the decision on an orphan that every session has passed. A pinned one waits
// for the release of its pin, which never comes if a recovery has lost the session.
func (r *repairer) resumeReclamation(ctx context.Context, inode uint64) error {
	orphan, err := r.config.KV.Get(ctx, inode, schema.OrphanKey())
	if err != nil || orphan.GetField(schema.OrphanFieldIsPassed) != 1 {
		return err
	}
	// Maintenance decides, because the clients of a recent recovery may still have to pin it again.
	_, err = r.config.KV.CommitIdempotent(ctx, kvclient.Update(inode, schema.OrphanKey()).WithGuards(kvclient.Exists()).WithMark())
	return err
}

func buildEntry(directory uint64, name string, target *inodeRecord) []*wire.Operation {
	changes := []*wire.FieldChange{kvclient.AddToField(schema.StatFieldEntryCount, 1)}
	if target.isDirectory() {
		changes = append(changes, kvclient.AddToField(schema.StatFieldLinkCount, 1))
	}
	fields := []int64{schema.EntryFieldInode: int64(target.number), schema.EntryFieldType: int64(target.fileType)}
	return []*wire.Operation{
		kvclient.Check(directory, schema.AccessKey(), kvclient.FieldEquals(schema.AccessFieldParent, int64(schema.RootInode))),
		kvclient.Put(directory, schema.EntryKey(name), &wire.Value{Fields: fields}).WithConditions(kvclient.IsAbsent()),
		kvclient.Update(directory, schema.StatKey(), changes...),
	}
}

// openLostAndFound refuses a directory that another user has made, because the root is writable by all.
func (r *repairer) openLostAndFound(ctx context.Context) (uint64, error) {
	if r.lostAndFound != 0 {
		return r.lostAndFound, nil
	}
	fileSystem, err := fs.Open(ctx, fs.Config{KV: r.config.KV})
	if err != nil {
		return 0, err
	}
	defer fileSystem.Close()
	var superuser fs.Credentials
	attributes, err := fileSystem.MakeDirectory(ctx, superuser, fs.RootInode, lostAndFoundName, 0o700)
	if errors.Is(err, syscall.EEXIST) {
		attributes, err = fileSystem.Lookup(ctx, superuser, fs.RootInode, lostAndFoundName)
	}
	if err != nil {
		return 0, err
	}
	if !attributes.IsDirectory() || attributes.UserID != 0 {
		return 0, errors.New("it exists and is not a directory of root: rename it")
	}
	r.lostAndFound = attributes.Inode
	return r.lostAndFound, nil
}

// buildSnapshotCheck returns the condition that key is as in the snapshot.
func (r *repairer) buildSnapshotCheck(ctx context.Context, group uint64, key []byte) (*wire.Operation, error) {
	results, err := r.snapshot.Read(ctx, kvclient.ReadKey(group, key))
	if err != nil {
		return nil, err
	}
	return kvclient.Check(group, key, kvclient.IsUnchanged(results[0].Value)), nil
}

func (r *repairer) commitRepair(ctx context.Context, description string, operations ...*wire.Operation) error {
	_, err := r.config.KV.Commit(ctx, &wire.Transaction{AnchorGroup: operations[0].Group, Operations: operations})
	return r.recordRepair(description, err)
}

// recordRepair takes the result of a repair. It counts one whose condition is false too, so that another pass follows.
func (r *repairer) recordRepair(description string, err error) error {
	r.repairCount++
	if _, hasChanged := errors.AsType[*kvclient.ConditionError](err); hasChanged {
		return nil
	} else if err == nil {
		r.onRepair(description)
	}
	return err
}
