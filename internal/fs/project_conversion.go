package fs

import (
	"context"
	"errors"
	"slices"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// conversionBatchLength bounds the inodes that one transaction changes.
const conversionBatchLength = 64

var errConversionSuperseded = errors.New("the directory has another conversion ID")

// ConvertDirectory gives the entries of a directory its project, and then deletes conversionKey, which is a schema.ConversionKey.
// It may run twice or concurrently. If the directory changes its project meanwhile, the key remains.
func (t *ProjectTable) ConvertDirectory(ctx context.Context, conversionKey []byte) error {
	client, inode := t.transactor.kv, schema.ParseTrailingID(conversionKey)
	value, err := client.Get(ctx, inode, schema.AccessKey())
	if err != nil {
		return err
	}
	directory, finish := decodeAccess(inode, value), kvclient.Check(inode, schema.AccessKey(), kvclient.IsUnchanged(value))
	if directory.conversionID != 0 {
		finish = kvclient.Update(inode, schema.AccessKey(), kvclient.SetField(schema.AccessFieldConversionID, 0)).
			WithConditions(kvclient.FieldEquals(schema.AccessFieldConversionID, directory.conversionID))
		err = client.VisitPrefix(ctx, inode, schema.EntryPrefix(), func(rows []*wire.Row) error {
			for batch := range slices.Chunk(rows, conversionBatchLength) {
				if err := t.convertEntries(ctx, directory, batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if errors.Is(err, errConversionSuperseded) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = client.Commit(ctx, &wire.Transaction{AnchorGroup: inode, Operations: []*wire.Operation{finish, kvclient.Delete(schema.ConversionGroup, conversionKey)}})
	return kvclient.IgnoreConditionError(err)
}

// convertEntries skips each of the listed entries that has changed since, because that change has converted or removed it.
func (t *ProjectTable) convertEntries(ctx context.Context, directory accessRecord, rows []*wire.Row) error {
	keys, listed := []storeKey{makeAccessKey(directory.inode)}, make([]Entry, len(rows))
	for index, row := range rows {
		listed[index] = decodeEntry(schema.ParseName(row.Key), row.Value)
		keys = append(append(keys, makeStoreKey(row.Group, row.Key)), listFileNameKeys(listed[index].Inode)...)
	}
	var isSuperseded bool
	_, err := t.transactor.runTransaction(ctx, directory.inode, func(a *attempt) error {
		a.allowsSpeculation = false // No condition confirms the values of a skipped entry.
		if err := a.loadValues(keys...); err != nil {
			return err
		}
		current, err := a.getValue(keys[0])
		if isSuperseded = current.GetField(schema.AccessFieldConversionID) != directory.conversionID; isSuperseded {
			return err
		}
		for _, entry := range listed {
			err = errors.Join(err, a.convertEntry(directory, entry))
		}
		return err
	})
	if err == nil && isSuperseded {
		return errConversionSuperseded
	}
	return err
}

// convertEntry requires that the key of listed, and the listFileNameKeys of its inode, are loaded.
func (a *attempt) convertEntry(directory accessRecord, listed Entry) error {
	inode, entryKey := listed.Inode, makeEntryKey(directory.inode, listed.Name)
	entry, value := decodeEntry(listed.Name, a.values[entryKey].value), a.values[makeAccessKey(inode)].value
	access := decodeAccess(inode, value)
	if value == nil || entry.Inode != inode || !access.mayInheritFrom(directory) ||
		decodeFileNames(access, a.values[makeNameCountsKey(inode)].value).getProject(entry.nameGroupID) == directory.project {
		return nil
	}
	if _, err := a.getValue(entryKey); err != nil {
		return err
	}
	if access.isDirectory() {
		_, err := a.getAccess(inode)
		a.setProject(access, directory.project)
		return err
	}
	names, err := a.getFileNames(inode)
	if err != nil {
		return err
	}
	if groupID := a.moveName(names, entry.nameGroupID, directory.project); groupID != entry.nameGroupID {
		entry.nameGroupID = groupID
		a.addMutations(kvclient.Put(directory.inode, schema.EntryKey(entry.Name), entry.encode()))
	}
	return nil
}

// ResetNameCounts makes all names of each of the files count for its project. RestartConversion then corrects those in other projects.
func (t *ProjectTable) ResetNameCounts(ctx context.Context, inodes []uint64) error {
	for batch := range slices.Chunk(inodes, conversionBatchLength) {
		var operations []*wire.Operation
		for _, inode := range batch {
			operations = append(operations, kvclient.Delete(inode, schema.NameCountsKey()), buildSpanFlagUpdate(inode, 0).WithGuards(kvclient.Exists()))
		}
		if _, err := t.transactor.kv.Commit(ctx, &wire.Transaction{AnchorGroup: batch[0], Operations: operations}); err != nil {
			return err
		}
	}
	return nil
}

// RestartConversion makes the entries of directory get its project again.
func (t *ProjectTable) RestartConversion(ctx context.Context, directory uint64) error {
	_, err := t.transactor.runTransaction(ctx, directory, func(a *attempt) error {
		value, err := a.getValue(makeAccessKey(directory))
		if access := decodeAccess(directory, value); value != nil {
			a.setProject(access, access.project)
		}
		return err
	})
	return err
}

// CountInodes copies the owner and the project of each of inodes to its stat key, where the store counts them. The inodes should be in one range.
func (t *ProjectTable) CountInodes(ctx context.Context, inodes []uint64) error {
	for batch := range slices.Chunk(inodes, conversionBatchLength) {
		keys := make([]storeKey, len(batch))
		for index, inode := range batch {
			keys[index] = makeAccessKey(inode)
		}
		if _, err := t.transactor.runTransaction(ctx, batch[0], func(a *attempt) error { return a.copyAccounts(keys) }); err != nil {
			return err
		}
	}
	return nil
}

// copyAccounts charges an inode whose reclamation has deleted its access key to user 0.
func (a *attempt) copyAccounts(accessKeys []storeKey) error {
	if err := a.loadValues(accessKeys...); err != nil {
		return err
	}
	for _, key := range accessKeys {
		value, err := a.getValue(key)
		if err != nil {
			return err
		}
		access := decodeAccess(key.group, value)
		a.addMutations(kvclient.Update(key.group, schema.StatKey(),
			kvclient.SetField(schema.StatFieldOwner, schema.EncodeOwner(access.userID)), kvclient.SetField(schema.StatFieldProject, int64(access.project)),
		).WithGuards(kvclient.Exists()))
	}
	return nil
}
