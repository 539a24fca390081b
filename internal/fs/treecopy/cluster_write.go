package treecopy

import (
	"bytes"
	"context"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/acl"
)

// maxTransactionWriteCount keeps a transaction below its limit of discontiguous intervals.
const maxTransactionWriteCount = 2048

func (d liveDirectory) makeDirectory(ctx context.Context, name string) error {
	_, err := d.FileSystem.MakeDirectory(ctx, d.Credentials, d.number, name, incompleteDirectoryMode)
	return err
}

func (d liveDirectory) renameDirectory(ctx context.Context, oldName, newName string) error {
	_, err := d.FileSystem.Rename(ctx, d.Credentials, d.number, oldName, d.number, newName, unix.RENAME_NOREPLACE)
	return err
}

func (d liveDirectory) removeDirectory(ctx context.Context, name string) error {
	return d.FileSystem.RemoveDirectory(ctx, d.Credentials, d.number, name)
}

func (liveDirectory) isInNereid(context.Context) (bool, error) { return true, nil }

func (d liveDirectory) createEntry(ctx context.Context, target targetName, expected metadata, writeContent func(writeFunction) error) (*entry, error) {
	totalBytes := expected.Size
	for _, value := range expected.xattrs {
		totalBytes += int64(len(value))
	}
	if expected.IsRegular() && totalBytes > fs.MaxImportedFileSize {
		return d.createLargeFile(ctx, target, expected, writeContent)
	}
	imported := fs.Import{Attributes: expected.Attributes, Target: expected.target, Xattrs: expected.xattrs, DataByOffset: map[int64][]byte{}}
	imported.InheritsACL = expected.filter.isOmitted(acl.AccessName)
	if expected.IsRegular() {
		if err := writeContent(func(data []byte, offset int64) error {
			imported.DataByOffset[offset] = bytes.Clone(data)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	attributes, err := d.FileSystem.ImportEntry(ctx, d.Credentials, d.number, target.name, imported, target.replacement)
	if err != nil {
		return nil, err
	}
	return &entry{name: target.name, Attributes: attributes}, expected.checkAttributes(attributes)
}

// createLargeFile completes an unnamed file, which the cluster reclaims if the process dies, and then links it.
func (d liveDirectory) createLargeFile(ctx context.Context, target targetName, expected metadata, writeContent func(writeFunction) error) (*entry, error) {
	output, attributes, err := d.FileSystem.CreateUnnamed(ctx, d.Credentials, d.number, syscall.O_WRONLY, privateFileMode)
	if err != nil {
		return nil, err
	}
	defer output.Close(ctx)
	if err := d.fillFile(ctx, output, expected.Size, writeContent); err != nil {
		return nil, err
	}
	if err := expected.applyTo(ctx, d.newInode(attributes.Inode)); err != nil {
		return nil, err
	}
	created := (&entry{name: target.name, Attributes: attributes}).withMetadata(expected)
	return created, target.changeParent(func() error { return d.createLink(ctx, target, created, "") })
}

func (c Cluster) fillFile(ctx context.Context, output *fs.File, size int64, writeContent func(writeFunction) error) error {
	transaction, err := output.Begin(ctx, c.Credentials)
	if err != nil {
		return err
	}
	defer func() { transaction.Abort() }()
	writeCount := 0
	if err := writeContent(func(data []byte, offset int64) error {
		if writeCount++; writeCount%maxTransactionWriteCount == 0 {
			if err := transaction.Commit(ctx); err != nil {
				return err
			}
			next, err := output.Begin(ctx, c.Credentials)
			if err != nil {
				return err
			}
			transaction = next
		}
		return transaction.WriteAt(ctx, data, offset)
	}); err != nil {
		return err
	}
	if err := transaction.Extend(size); err != nil {
		return err
	}
	return transaction.Commit(ctx)
}

func (d liveDirectory) beginOverwrite(ctx context.Context, child *entry) (transaction, error) {
	output, _, err := d.FileSystem.OpenFile(ctx, d.Credentials, child.Inode, syscall.O_WRONLY)
	if err != nil {
		return nil, err
	}
	begun, err := output.Begin(ctx, d.Credentials)
	if err != nil {
		return nil, errors.Join(err, output.Close(ctx))
	}
	return liveTransaction{begun, output, d.Credentials}, nil
}

// liveTransaction implements transaction.
type liveTransaction struct {
	*fs.Transaction
	file        *fs.File
	credentials fs.Credentials
}

func (t liveTransaction) commit(ctx context.Context, change fs.MetadataChange) error {
	if err := t.ChangeMetadata(ctx, t.credentials, change); err != nil {
		return err
	}
	return t.Commit(ctx)
}

func (t liveTransaction) abort() {
	t.Abort()
	_ = t.file.Close(context.Background()) // The file has no lock, so only a second Close fails.
}

func (d liveDirectory) createLink(ctx context.Context, target targetName, original *entry, _ string) error {
	return d.FileSystem.LinkReplacing(ctx, d.Credentials, original.Inode, d.number, target.name, target.replacement)
}

func (liveDirectory) removeTemporaryFiles(_, _ map[string]*entry) error { return nil }

func (liveDirectory) syncFilesystem() error { return nil }

// liveInode implements writableInode.
type liveInode struct {
	clusterInode
	fileSystem *fs.FileSystem
}

func (c Cluster) newInode(number uint64) liveInode {
	return liveInode{clusterInode{reader: c.FileSystem, credentials: c.Credentials, number: number}, c.FileSystem}
}

func (i liveInode) setAttributes(ctx context.Context, changes fs.AttributeChanges) error {
	_, err := i.fileSystem.SetAttributes(ctx, i.credentials, i.number, changes)
	return err
}

func (i liveInode) setXattr(ctx context.Context, name, value string) error {
	return i.fileSystem.SetXattr(ctx, i.credentials, i.number, name, []byte(value), 0)
}

func (i liveInode) removeXattr(ctx context.Context, name string) error {
	return i.fileSystem.RemoveXattr(ctx, i.credentials, i.number, name)
}

func (i liveInode) setImmutable(ctx context.Context) error {
	return i.fileSystem.SetImmutable(ctx, i.credentials, i.number, true)
}
