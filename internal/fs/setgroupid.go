package fs

// A change of the bytes resets the privilege bits without reading them. Set-group-ID without group execute
// permission is not among those, because its removal depends on the groups of the caller.

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// clearPrivilegeBits returns r after a change of its bytes by a caller without CAP_FSETID.
func (r accessRecord) clearPrivilegeBits(credentials Credentials) accessRecord {
	r.mode &^= r.getPrivilegeBits()
	if r.mode&syscall.S_ISGID != 0 && !credentials.maySetGroupIDBit(r) {
		r.mode &^= syscall.S_ISGID
	}
	return r
}

// changeBytes passes commit the operations that belong to a change of the file's bytes, the first of which commit gives firstIndex.
// Unless the file is known to have set-group-ID, they require its absence, and commit runs again if that was wrong.
func (file *File) changeBytes(ctx context.Context, credentials Credentials, firstIndex int, commit func([]*wire.Operation) error) error {
	if !credentials.clearsPrivilegeBits() {
		return commit(file.buildWriteOperations(false))
	}
	inode, operations := file.GetInode(), file.buildWriteOperations(true)
	if file.fileSystem.cache.findValue(inode, schema.AccessKey()).value.GetField(schema.AccessFieldPermissions) < syscall.S_ISGID {
		lacksBit := kvclient.Check(inode, schema.AccessKey(), kvclient.FieldAtMost(schema.AccessFieldPermissions, syscall.S_ISGID-1))
		err := commit(append(slices.Clip(operations), lacksBit))
		if failure, isFailure := errors.AsType[*kvclient.ConditionError](err); !isFailure || failure.OperationIndex != firstIndex+len(operations) {
			return err
		}
	}
	removal, err := file.buildSetGroupIDRemoval(ctx, credentials)
	if err != nil {
		return err
	}
	return commit(append(operations, removal...))
}

// buildSetGroupIDRemoval returns no operation if the file lacks that bit, or if a change by the caller keeps it.
func (file *File) buildSetGroupIDRemoval(ctx context.Context, credentials Credentials) ([]*wire.Operation, error) {
	access, _, err := file.fileSystem.readWithAccess(ctx, file.GetInode())
	if err != nil || access.mode&(syscall.S_ISGID|syscall.S_IXGRP) != syscall.S_ISGID || credentials.maySetGroupIDBit(access) {
		return nil, err
	}
	// Set-group-ID is the highest bit that the field of a regular file can have.
	removal := kvclient.Update(access.inode, schema.AccessKey(), kvclient.AddToField(schema.AccessFieldPermissions, -syscall.S_ISGID))
	return []*wire.Operation{removal.WithGuards(kvclient.FieldAtLeast(schema.AccessFieldPermissions, syscall.S_ISGID))}, nil
}
