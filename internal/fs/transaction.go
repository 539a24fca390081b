package fs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// ErrTransactionEnded is the error of each call of a Transaction after its successful Commit, or its Abort.
var ErrTransactionEnded = content.ErrTransactionEnded

// sessionRenewalMargin is the time in which a client that returns from an isolation pins its files in a new session.
const sessionRenewalMargin = 5 * time.Second

// Transaction is a sequence of writes and truncations of one file that takes
// effect atomically at Commit. It has no size limit and holds no lock. The
// caller must call Commit or Abort. It is safe for concurrent use.
type Transaction struct {
	file        *File
	credentials Credentials
	content     *content.Transaction
	// clearsPrivilegeBits is decided at the start, after which the caller of Begin may be gone.
	clearsPrivilegeBits bool
	// ownsFile reports that the transaction closes file when it ends.
	ownsFile bool
	// destination is nil unless file is unnamed and gets a name at Commit.
	destination *destination
	conditions  commitConditions
	usage       stagedUsage
	// processIDs holds the arguments of FenceByProcess. processMutex guards it.
	processIDs   []uint32
	processMutex sync.Mutex
}

type destination struct {
	path     string
	parent   uint64
	name     string
	mode     uint32
	replaces bool
}

// Begin starts a transaction on the file, which must stay open until it ends.
//
// An unnamed file that may get a name outlasts an isolation from then on, as the transaction does.
func (file *File) Begin(ctx context.Context, credentials Credentials) (*Transaction, error) {
	if err := file.checkWritable(); err != nil {
		return nil, err
	}
	if f := file.fileSystem; f.openTable.isLinkable(file.GetInode()) && !file.isRetained.Load() {
		if _, err := f.kv.CommitIdempotent(ctx, buildOrphanRecord(file.GetInode(), f.getRetention()).WithGuards(kvclient.Exists())); err != nil {
			return nil, err
		}
		file.isRetained.Store(true)
	}
	return file.newTransaction(credentials)
}

// getRetention returns the time for which the unnamed file of a transaction is kept without a session.
func (f *FileSystem) getRetention() time.Duration { return f.GetStoreTimeout() + sessionRenewalMargin }

func (file *File) newTransaction(credentials Credentials) (*Transaction, error) {
	transaction := &Transaction{
		file: file, credentials: credentials, clearsPrivilegeBits: credentials.clearsPrivilegeBits(),
		content: file.fileSystem.content.Begin(file.GetInode()),
	}
	transaction.content.SetCommitCheck(file.admitCommit)
	if err := transaction.content.ChargeUser(credentials.UserID); err != nil {
		return nil, err
	}
	return transaction, nil
}

// BeginWrite starts a transaction on the file at path. If there is none, a file
// with mode appears there at Commit, with all of its bytes.
//
// If replaces is set, the transaction always writes a new file, which takes the
// name from any existing one at Commit.
func (f *FileSystem) BeginWrite(ctx context.Context, credentials Credentials, path string, mode uint32, replaces bool) (*Transaction, error) {
	walk, err := f.walkPath(ctx, credentials, path, true)
	var file *File
	var target *destination
	switch {
	case err != nil && !walk.isLastNameMissing:
		err = f.convertChangeError(ctx, walk, err)
	case err == nil && walk.access.isDirectory():
		err = fmt.Errorf("path %q: %w", path, syscall.EISDIR)
	case err == nil && !replaces:
		file, _, err = f.OpenFile(ctx, credentials, walk.inode, syscall.O_WRONLY)
	default:
		target = &destination{path: path, parent: walk.parent, name: walk.name, mode: mode, replaces: replaces}
		file, _, err = f.createUnnamed(ctx, credentials, walk.parent, syscall.O_RDWR, mode, f.getRetention())
	}
	if err != nil {
		return nil, err
	}
	file.isRetained.Store(target != nil)
	transaction, err := file.newTransaction(credentials)
	if err != nil {
		return nil, errors.Join(err, file.Close(ctx))
	}
	transaction.ownsFile, transaction.destination = true, target
	return transaction, nil
}

// WriteAt adds a write, which may overlap earlier ones. It does not retain data.
func (t *Transaction) WriteAt(ctx context.Context, data []byte, offset int64) error {
	t.checkQuota(ctx, offset, int64(len(data)))
	return t.content.WriteAt(ctx, data, offset)
}

// WriteFrom is WriteAt of the first length bytes of source. A concurrent Commit includes all of them or none.
func (t *Transaction) WriteFrom(ctx context.Context, source io.ReaderAt, offset, length int64) error {
	t.checkQuota(ctx, offset, length)
	return t.content.WriteFrom(ctx, source, offset, length)
}

// checkQuota fails the transaction if a write of [offset, offset+length) would exceed a quota.
func (t *Transaction) checkQuota(ctx context.Context, offset, length int64) {
	if err := t.usage.admitWrite(ctx, t.file, offset, length); err != nil {
		t.Fail(err)
	}
}

// Extend adds a raise of the size to at least size, as fallocate(2) with mode 0.
func (t *Transaction) Extend(size int64) error { return t.content.Extend(size) }

// Truncate adds a change of the size, which applies to the file and to the earlier writes.
func (t *Transaction) Truncate(ctx context.Context, size int64) error {
	return t.content.Truncate(ctx, size)
}

// FenceByProcess makes Commit fail if the process with the Lock.ProcessID processID, or with 0 any
// process, has by then lost the record locks that it has set on the inode through another File.
func (t *Transaction) FenceByProcess(processID uint32) {
	t.processMutex.Lock()
	defer t.processMutex.Unlock()
	if !slices.Contains(t.processIDs, processID) {
		t.processIDs = append(t.processIDs, processID)
	}
}

// buildFencedFile returns the File through which the transaction commits. It must not be closed.
func (t *Transaction) buildFencedFile(ctx context.Context) (*File, error) {
	t.processMutex.Lock()
	file := t.file.fenceByProcessIDs(t.processIDs)
	t.processMutex.Unlock()
	return file.fenceByOpener(ctx)
}

// Commit applies the transaction, and ends it whatever the result.
func (t *Transaction) Commit(ctx context.Context) error {
	defer t.Abort()
	if err := t.file.checkOpen(); err != nil {
		return err
	}
	fencedFile, err := t.buildFencedFile(ctx)
	if err != nil {
		return err
	}
	// A new file keeps the set-user-ID and set-group-ID bits that its creator chose.
	clearsPrivilegeBits := t.clearsPrivilegeBits && t.destination == nil
	operations := fencedFile.buildWriteOperations(clearsPrivilegeBits)
	if clearsPrivilegeBits {
		removal, err := t.file.buildSetGroupIDRemoval(ctx, t.credentials)
		if err != nil {
			return err
		}
		operations = append(operations, removal...)
	}
	operations, convertConditionError := t.conditions.appendOperations(operations, t.file.GetInode())
	result, err := t.content.Commit(ctx, operations...)
	if err == nil && result == nil {
		err = fencedFile.checkFence(ctx)
	}
	if err != nil || t.destination == nil {
		return convertFenceError(convertConditionError(err), 0)
	}
	_, err = t.file.fileSystem.linkInode(ctx, t.credentials, t.file.GetInode(), t.destination.parent, t.destination.name, t.destination.replaces, Replacement{})
	if errors.Is(err, syscall.EEXIST) {
		return t.replayOnDestination(ctx)
	}
	return err
}

// Fail records that a write or a truncation failed before it reached the
// transaction. Every later call, Commit included, returns cause.
func (t *Transaction) Fail(cause error) { t.content.Fail(cause) }

// Abort discards the transaction, unless it has committed.
func (t *Transaction) Abort() {
	t.content.Abort()
	if t.ownsFile {
		_ = t.file.Close(context.Background()) // The file has no lock, so only a second Close fails.
	}
}

// endRetention precedes the removal of the handle of file. A link has ended the retention itself.
func (file *File) endRetention() {
	if file.isRetained.Load() && file.fileSystem.openTable.isLinkable(file.GetInode()) {
		file.fileSystem.kv.CommitInBackground(buildRetentionEnd(file.GetInode()))
	}
}

// buildRetentionEnd lets maintenance examine the orphan record of inode at once. A repetition is harmless.
func buildRetentionEnd(inode uint64) *wire.Operation {
	return buildOrphanRecord(inode, 0).WithGuards(kvclient.FieldAtLeast(schema.OrphanFieldRetentionSeconds, 1))
}

// replayOnDestination applies the transaction to the file that another caller created meanwhile. The
// unnamed file supplies the bytes, but not their intervals: maintenance stores small holes as zeros.
func (t *Transaction) replayOnDestination(ctx context.Context) error {
	replay, err := t.file.fileSystem.BeginWrite(ctx, t.credentials, t.destination.path, t.destination.mode, false)
	if err != nil {
		return err
	}
	defer replay.Abort()
	if err := t.conditions.copyMaxSize(ctx, replay); err != nil {
		return err
	}
	effect := t.content.GetEffect()
	for _, size := range effect.Sizes {
		if err := replay.Truncate(ctx, size); err != nil {
			return err
		}
	}
	piece := make([]byte, 4<<20)
	for _, interval := range effect.Intervals {
		for offset := interval.Offset; offset < interval.GetEndOffset(); offset += int64(len(piece)) {
			data := piece[:min(int64(len(piece)), interval.GetEndOffset()-offset)]
			if _, err := t.file.ReadAt(ctx, data, offset); err != nil {
				return err
			}
			if err := replay.WriteAt(ctx, data, offset); err != nil {
				return err
			}
		}
	}
	return replay.Commit(ctx)
}
