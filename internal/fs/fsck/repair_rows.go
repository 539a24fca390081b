package fsck

import (
	"context"
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// completeInode gives a group the access key, the stat key and the entry count that it lacks. An entry that named an incomplete
// inode has been removed, so it appears in /lost+found. The header of its extents stays wrong, because some may be lost too.
func (r *repairer) completeInode(ctx context.Context, group groupSummary) error {
	if group.inode == schema.RootInode && (group.access == nil || group.stat == nil) {
		r.repairCount++
		if err := fs.Format(ctx, r.config.KV); err != nil {
			return err
		}
		r.onRepair("restored the root directory")
		return nil
	}
	changes := []*wire.FieldChange{kvclient.SetField(schema.StatFieldEntryCount, group.entryCount)}
	if group.stat == nil {
		changes = append(changes, kvclient.SetField(wire.ExtentFieldLength, group.endOffset), kvclient.SetField(schema.StatFieldLinkCount, 1))
	}
	operations := []*wire.Operation{
		kvclient.Update(group.inode, schema.StatKey(), changes...).WithConditions(kvclient.IsUnchanged(group.stat)),
		kvclient.Check(group.inode, schema.AccessKey(), kvclient.IsUnchanged(group.access)),
	}
	if group.access == nil {
		// The owner and the mode are unknown, so only the superuser gets access.
		fields := make([]int64, schema.AccessFieldCount)
		fields[schema.AccessFieldType], fields[schema.AccessFieldPermissions] = syscall.S_IFREG, 0o600
		if group.entryCount > 0 {
			fields[schema.AccessFieldType], fields[schema.AccessFieldPermissions] = syscall.S_IFDIR, 0o700
			fields[schema.AccessFieldParent] = int64(schema.RootInode)
		}
		operations = append(operations, kvclient.Put(group.inode, schema.AccessKey(), &wire.Value{Fields: fields}))
	}
	return r.commitRepair(ctx, fmt.Sprintf("restored the keys and the entry count of inode %#x", group.inode), operations...)
}

// breakCycle removes the entry of directory, which is its own ancestor. The next pass links it into /lost+found.
func (r *repairer) breakCycle(ctx context.Context, directory *inodeRecord) error {
	return kvclient.VisitGroups(ctx, r.snapshot.Read, directory.referrer, directory.referrer, scanPageSize, func(row *wire.Row) error {
		if !isEntry(row) || uint64(row.Value.GetField(schema.EntryFieldInode)) != directory.number {
			return nil
		}
		return r.removeEntry(ctx, row)
	})
}
