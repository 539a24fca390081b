package fs

// A conversion follows entries, so it misses a file that is open and has no name. The orphan record of such a file
// therefore names its last directory. Once the conversions have ended, each client converts the orphans that it has open.

import (
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// buildAncestorChanges returns the fields of an orphan record that name directory and its cached ancestors.
// The latter decide the project after the removal of directory. It sends no request.
func (t *transactor) buildAncestorChanges(directory accessRecord) []*wire.FieldChange {
	changes := []*wire.FieldChange{kvclient.SetField(schema.OrphanFieldFirstAncestor, int64(directory.inode))}
	for child, ancestor := directory.inode, directory.parent; len(changes) < schema.MaxOrphanAncestorCount; {
		fieldIndex := schema.OrphanFieldFirstAncestor + uint32(len(changes))
		if ancestor == 0 || ancestor == child {
			return append(changes, kvclient.SetField(fieldIndex, 0))
		}
		changes = append(changes, kvclient.SetField(fieldIndex, int64(ancestor)))
		child, ancestor = ancestor, uint64(t.cache.findValue(ancestor, schema.AccessKey()).value.GetField(schema.AccessFieldParent))
	}
	return changes
}

// runOrphanConversions returns when ctx has ended.
func (f *FileSystem) runOrphanConversions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.limits.conversionEnds:
		}
		for !f.IsReadOnly() && f.convertOpenOrphans(ctx) != nil {
			if !clock.Sleep(ctx, quotaRefreshInterval) {
				return
			}
		}
	}
}

func (f *FileSystem) convertOpenOrphans(ctx context.Context) error {
	for inodes := range slices.Chunk(f.openTable.listInodes(), conversionBatchLength) {
		reads := make([]*wire.Read, len(inodes))
		for index, inode := range inodes {
			reads[index] = kvclient.ReadKey(inode, schema.OrphanKey())
		}
		results, err := f.kv.Read(ctx, reads...)
		for index := 0; err == nil && index < len(inodes); index++ {
			if orphan := results[index].Value; orphan != nil {
				_, err = f.runTransaction(ctx, inodes[index], func(a *attempt) error { return a.convertOrphan(inodes[index], orphan) })
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// convertOrphan gives inode the project of its nearest remaining ancestor, unless it has a name or a project that exists.
func (a *attempt) convertOrphan(inode uint64, orphan *wire.Value) error {
	a.allowsSpeculation = false
	value, err := a.getValue(makeAccessKey(inode))
	if err != nil || value == nil {
		return err
	}
	access := decodeAccess(inode, value)
	if access.project != 0 {
		if quota, err := a.readQuota(a.ctx, access.project); err != nil || quota.Quota != nil {
			return err
		}
	}
	if isUnnamed, err := a.isStatFieldWithin(inode, schema.StatFieldLinkCount, 0, 0); err != nil || !isUnnamed {
		return err
	}
	for fieldIndex := uint32(schema.OrphanFieldFirstAncestor); orphan.GetField(fieldIndex) != 0; fieldIndex++ {
		ancestor := uint64(orphan.GetField(fieldIndex))
		value, err := a.getValue(makeAccessKey(ancestor))
		if err != nil {
			return err
		}
		if directory := decodeAccess(ancestor, value); directory.parent != 0 {
			a.inheritProject(access, directory)
			break
		}
	}
	return nil
}
