package fs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxCopyLength bounds the bytes that one CopyRange call moves.
const maxCopyLength = 1 << 30

// File is an open file. It has no position, and is safe for concurrent use.
// Its inode is not reclaimed before Close, unless the session expires.
type File struct {
	fileSystem  *FileSystem
	open        *openInode
	flags       int
	isDirectory bool
	reader      *content.Reader
	writer      *content.Writer
	isClosed    atomic.Bool
	// isRetained reports that a transaction has given the orphan record of the file a retention.
	isRetained atomic.Bool
	// fenceSessionID, if not nil, replaces the session of the file's own locks. See fenceByHolders.
	fenceSessionID *uint64
	// opener is nil unless SetOpener has found that its locks can fence the file.
	opener *opener
}

// newFile adds a handle to the open table. It must precede the read or the
// commit that shows the inode to be alive.
func (f *FileSystem) newFile(inode uint64, flags int) *File {
	return &File{
		fileSystem: f, open: f.openTable.addHandle(inode), flags: flags,
		reader: f.content.NewReader(inode), writer: f.content.NewWriter(inode),
	}
}

// GetInode returns the inode of the file.
func (file *File) GetInode() uint64 { return file.open.inode }

// Flush returns the write delegation of the inode, if the file is open for writing.
// That spares the inode's next user a revocation. It fails only for a closed file.
func (file *File) Flush(ctx context.Context) error {
	if file.flags&syscall.O_ACCMODE != syscall.O_RDONLY {
		file.open.stream.Flush(ctx)
	}
	return file.checkOpen()
}

// Close calls Flush, and releases the locks that were set through the file.
func (file *File) Close(ctx context.Context) error {
	if file.isClosed.Swap(true) {
		return file.checkOpen()
	}
	defer file.fileSystem.openTable.removeHandle(file.open)
	file.removeOpener()
	file.endRetention()
	_ = file.Flush(ctx) // The file is closed.
	return file.releaseHolders(ctx, func(holder lockHolder) bool { return holder.file == file })
}

// IsClosed reports whether Close has been called.
func (file *File) IsClosed() bool { return file.isClosed.Load() }

func (file *File) checkOpen() error {
	if file.isClosed.Load() {
		return fmt.Errorf("file %#x is closed: %w", file.GetInode(), syscall.EBADF)
	}
	return nil
}

func (file *File) checkAccessMode(mode int, action string) error {
	if accessMode := file.flags & syscall.O_ACCMODE; accessMode != mode && accessMode != syscall.O_RDWR {
		return fmt.Errorf("file %#x is not open for %s: %w", file.GetInode(), action, syscall.EBADF)
	}
	return file.checkOpen()
}

func (file *File) checkReadable() error { return file.checkAccessMode(syscall.O_RDONLY, "reading") }

func (file *File) checkWritable() error { return file.checkAccessMode(syscall.O_WRONLY, "writing") }

// View is a snapshot of a span of a file. It is safe for concurrent use.
type View struct {
	*content.View
	// observer is nil if no program sees the bytes.
	observer *File
}

// ReadAt is content.View.ReadAt, followed by FileSystem.UpdateOtherMappings.
func (v *View) ReadAt(ctx context.Context, destination []byte, offset int64) (int, error) {
	return v.ReadDeferred(ctx, destination, offset, nil)
}

// ReadDeferred is ReadAt that leaves parts of destination to copies, which must be nil or empty.
func (v *View) ReadDeferred(ctx context.Context, destination []byte, offset int64, copies *buffer.DeferredCopies) (int, error) {
	length, err := v.View.ReadDeferred(ctx, destination, offset, copies)
	if err == nil {
		err = v.updateOtherMappings(ctx)
	}
	if err != nil {
		return 0, err
	}
	return length, nil
}

// GetSize returns the size of the whole file in the snapshot. It is best called
// after the first ReadAt; see content.View.GetHeader.
func (v *View) GetSize() int64 { return v.GetHeader().GetField(wire.ExtentFieldLength) }

// GetContentVersion returns the version of the snapshot.
func (v *View) GetContentVersion() ContentVersion {
	return ContentVersion{Timestamp: v.GetHeader().GetTimestamp(), Length: v.GetSize()}
}

// OpenViewWithoutReadahead is OpenView of a regular file for a snapshot that is seldom read. It leaves the file's
// readahead as it is, and its reads wait for no mapping.
func (file *File) OpenViewWithoutReadahead(ctx context.Context, offset, length int64) (*View, error) {
	if err := file.checkReadable(); err != nil {
		return nil, err
	}
	view, err := file.fileSystem.content.NewReader(file.GetInode()).OpenView(ctx, offset, length)
	if err != nil {
		return nil, err
	}
	return &View{View: view}, nil
}

// OpenView returns a snapshot of [offset, offset+length). The caller must Close it.
func (file *File) OpenView(ctx context.Context, offset, length int64) (*View, error) {
	return file.openView(ctx, offset, length, true)
}

// openView returns a View whose size and version may be outdated, unless needsHeader is set.
func (file *File) openView(ctx context.Context, offset, length int64, needsHeader bool) (*View, error) {
	if err := file.checkReadable(); err != nil {
		return nil, err
	}
	if file.isDirectory {
		return nil, newInodeError(file.GetInode(), syscall.EISDIR)
	}
	if offset == 0 {
		file.fileSystem.prefetcher.prefetchListedBytes(ctx, file.GetInode())
	}
	openView := file.reader.OpenBytesView
	if needsHeader {
		openView = file.reader.OpenView
	}
	view, err := openView(ctx, offset, length)
	if err != nil {
		return nil, err
	}
	return &View{view, file}, nil
}

// ReadAt fills destination from one snapshot. At the end of the file, it
// returns a short count and no error.
func (file *File) ReadAt(ctx context.Context, destination []byte, offset int64) (int, error) {
	return file.ReadDeferred(ctx, destination, offset, nil)
}

// ReadDeferred is ReadAt that leaves parts of destination to copies, which must be nil or empty.
func (file *File) ReadDeferred(ctx context.Context, destination []byte, offset int64, copies *buffer.DeferredCopies) (int, error) {
	view, err := file.openView(ctx, offset, int64(len(destination)), false)
	if err != nil {
		return 0, err
	}
	defer view.Close()
	return view.ReadDeferred(ctx, destination, offset, copies)
}

// Write atomically and durably stores bytes [0, length) of source at offset. If
// source fails, nothing changes. It ignores O_APPEND.
func (file *File) Write(ctx context.Context, credentials Credentials, source io.ReaderAt, offset, length int64) error {
	if err := file.checkQuota(ctx, offset, length); err != nil {
		return err
	}
	_, err := file.write(ctx, credentials, content.WriteRequest{Offset: offset, Data: source, Length: length})
	return err
}

// Append is Write at the end of the file, and returns the offset of the first
// byte. Concurrent appends never conflict.
func (file *File) Append(ctx context.Context, credentials Credentials, source io.ReaderAt, length int64) (int64, error) {
	if err := file.checkQuota(ctx, MaxFileSize, length); err != nil {
		return 0, err
	}
	size, err := file.write(ctx, credentials, content.WriteRequest{IsAppend: true, MayShareCommit: true, Data: source, Length: length})
	if err != nil {
		return 0, err
	}
	return size - length, nil
}

// write returns the size of the file after request.
func (file *File) write(ctx context.Context, credentials Credentials, request content.WriteRequest) (int64, error) {
	if err := file.checkWritable(); err != nil {
		return 0, err
	}
	file, err := file.fenceByOpener(ctx)
	if err != nil {
		return 0, err
	}
	if request.Length <= 0 {
		if err := file.checkFence(ctx); err != nil {
			return 0, err
		}
		return file.commitWrite(ctx, request, nil)
	}
	var size int64
	err = file.changeBytes(ctx, credentials, len(request.Operations), func(operations []*wire.Operation) (err error) {
		size, err = file.commitWrite(ctx, request, operations)
		return err
	})
	return size, err
}

// commitWrite commits request with operations, which begin with the result of buildWriteOperations.
func (file *File) commitWrite(ctx context.Context, request content.WriteRequest, operations []*wire.Operation) (int64, error) {
	fenceIndex := len(request.Operations)
	request.Operations = slices.Concat(request.Operations, operations)
	// A record has no conditions, so a write with operations of its own takes the ordinary path.
	if request.Length > 0 && fenceIndex == 0 {
		size, err := file.open.stream.Write(ctx, file.writer, request, file.getLockSession())
		return size, convertFenceError(err, fenceIndex)
	}
	result, err := file.writer.Write(ctx, request)
	if err != nil {
		return 0, convertFenceError(err, fenceIndex)
	}
	return result.Header.GetField(wire.ExtentFieldLength), nil
}

// buildWriteOperations returns what commits with every change of the file's
// bytes. Only the first operation can have a condition: the lock holder's fence.
func (file *File) buildWriteOperations(clearsPrivilegeBits bool) []*wire.Operation {
	var operations []*wire.Operation
	if sessionID := file.getLockSession(); sessionID != 0 {
		operations = append(operations, kvclient.Check(file.GetInode(), schema.PinKey(sessionID), kvclient.Exists()))
	}
	if clearsPrivilegeBits {
		clearBits := kvclient.Update(file.GetInode(), schema.AccessKey(), kvclient.SetField(schema.AccessFieldPrivilegeBits, 0))
		operations = append(operations, clearBits.WithGuards(kvclient.FieldAtLeast(schema.AccessFieldPrivilegeBits, 1)))
	}
	return append(operations, buildCapabilityRemoval(file.GetInode()))
}

func convertFenceError(err error, fenceIndex int) error {
	if conditionError, ok := errors.AsType[*kvclient.ConditionError](err); ok && conditionError.OperationIndex == fenceIndex {
		return ErrSessionExpired
	}
	return err
}

// Sync has nothing to wait for, because every call is durable when it returns.
func (file *File) Sync(context.Context) error { return file.checkOpen() }

// Allocate implements fallocate(2) with FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE
// and FALLOC_FL_ZERO_RANGE. It reserves no space, because every write needs new space.
func (file *File) Allocate(ctx context.Context, credentials Credentials, mode uint32, offset, length int64) error {
	keepsSize, action := mode&unix.FALLOC_FL_KEEP_SIZE != 0, mode&^unix.FALLOC_FL_KEEP_SIZE
	if length == 0 {
		return fmt.Errorf("length is 0: %w", syscall.EINVAL)
	}
	if err := content.ValidateSpan(offset, length); err != nil {
		return err
	}
	if action != 0 && action != unix.FALLOC_FL_ZERO_RANGE && (action != unix.FALLOC_FL_PUNCH_HOLE || !keepsSize) {
		return fmt.Errorf("fallocate mode %#x: %w", mode, syscall.EOPNOTSUPP)
	}
	if err := file.checkWritable(); err != nil {
		return err
	}
	file, err := file.fenceByOpener(ctx)
	if err != nil {
		return err
	}
	inode := file.GetInode()
	changes := []*wire.FieldChange{kvclient.SetFieldToTimestamp(schema.StatFieldModifyTime)}
	if !keepsSize {
		if err := file.checkQuota(ctx, offset, length); err != nil {
			return err
		}
		changes = append(changes, kvclient.RaiseField(wire.ExtentFieldLength, offset+length))
	}
	return file.changeBytes(ctx, credentials, 1, func(writeOperations []*wire.Operation) error {
		operations := []*wire.Operation{buildStatUpdate(inode, changes...).WithConditions(kvclient.FieldAtLeast(schema.StatFieldLinkCount, 0), content.RequireMutable()).WithReturnedValue()}
		operations = append(operations, writeOperations...)
		if action != 0 {
			operations = append(operations, content.BuildPunch(inode, offset, offset+length)...)
		}
		_, err := file.fileSystem.kv.Commit(ctx, &wire.Transaction{AnchorGroup: inode, Operations: operations})
		if conditionError, ok := errors.AsType[*kvclient.ConditionError](err); ok && bytes.Equal(operations[conditionError.OperationIndex].Key, schema.StatKey()) {
			if conditionError.OperationIndex == 0 && conditionError.ConditionIndex > 0 {
				return newImmutableError(inode)
			}
			return newStaleError(inode)
		}
		return convertFenceError(err, 1)
	})
}

// Seek returns the next offset of data (SEEK_DATA) or of a hole (SEEK_HOLE), or ENXIO.
func (file *File) Seek(ctx context.Context, offset int64, whence int) (int64, error) {
	if err := file.checkOpen(); err != nil {
		return 0, err
	}
	seek := file.fileSystem.content.SeekData
	if whence == unix.SEEK_HOLE {
		seek = file.fileSystem.content.SeekHole
	} else if whence != unix.SEEK_DATA {
		return 0, fmt.Errorf("whence %d is neither SEEK_DATA nor SEEK_HOLE: %w", whence, syscall.EINVAL)
	}
	offset, seekError := seek(ctx, file.GetInode(), offset)
	// ENXIO also reveals a change.
	if seekError == nil || errors.Is(seekError, syscall.ENXIO) {
		if _, err := file.fileSystem.ObserveAttributes(ctx, file.GetInode()); err != nil {
			return 0, err
		}
	}
	return offset, seekError
}

// CopyRange copies from one snapshot of source in one atomic write, and returns
// the count. The count is short at the end of source, and at most 1 GiB.
func (file *File) CopyRange(ctx context.Context, credentials Credentials, source *File, sourceOffset, offset, length int64) (int64, error) {
	length = min(length, maxCopyLength)
	view, err := source.OpenView(ctx, sourceOffset, length)
	if err != nil {
		return 0, err
	}
	defer view.Close()
	length = min(length, max(view.GetSize()-sourceOffset, 0))
	if err := view.updateOtherMappings(ctx); err != nil {
		return 0, err
	}
	// The kernel misses this case when two names or two appenders give the file two kernel inodes.
	if source.GetInode() == file.GetInode() && offset < sourceOffset+length && sourceOffset-length < offset {
		return 0, fmt.Errorf("copy of %d bytes from offset %d to offset %d of one file overlaps: %w", length, sourceOffset, offset, syscall.EINVAL)
	}
	if err := file.Write(ctx, credentials, &copySource{ctx, view.ReadAt, sourceOffset}, offset, length); err != nil {
		return 0, err
	}
	return length, nil
}

// copySource is an io.ReaderAt for the bytes of readAt from offset.
type copySource struct {
	ctx    context.Context
	readAt func(ctx context.Context, destination []byte, offset int64) (int, error)
	offset int64
}

func (r *copySource) ReadAt(destination []byte, offset int64) (int, error) {
	count, err := r.readAt(r.ctx, destination, r.offset+offset)
	if err == nil && count < len(destination) {
		err = io.EOF
	}
	return count, err
}
