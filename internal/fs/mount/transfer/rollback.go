package transfer

// After a failed asynchronous write past its cached size, the kernel truncates the file to that size,
// which would discard what others have appended. The request equals the request of ftruncate, and the
// kernel ignores its result. See journal/bugs/k3-rollback-truncates-appends.md.

import (
	"context"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// Truncate serves a truncation of file to request.Offset if it joins a transaction or may be a rollback.
// Otherwise it returns nil attributes and no error, and its caller must truncate the file.
func (s *Service) Truncate(ctx context.Context, credentials fs.Credentials, file *File, request caller.Request) (*fs.Attributes, error) {
	mayBeRollback, err := s.checkTruncation(file, request)
	if err != nil {
		file.failTransaction(err)
		return nil, err
	}
	if attributes, isStaged, err := file.stageTruncation(ctx, s.config.FileSystem, request.Offset); isStaged || !mayBeRollback {
		return attributes, err
	}
	return s.keepSize(ctx, credentials, file, request)
}

// checkTruncation fails a truncation that is a rollback, and reports whether it may be one.
func (s *Service) checkTruncation(file *File, request caller.Request) (mayBeRollback bool, _ error) {
	lastEvent := file.sizes.recordEvent(eventNone)
	source, err := s.inspector.FindTruncationSource(request)
	if err != nil || source == caller.TruncatedByProgram || source == caller.TruncatedByEither && !file.sizes.hasSize(request.Offset) {
		return false, err
	}
	// A staged truncation has no condition that could make a rollback harmless.
	wouldBeStagedUnchecked := lastEvent != eventTruncationProbe && file.HasTransaction()
	if source == caller.TruncatedByKernel || lastEvent == eventFailedWrite || wouldBeStagedUnchecked {
		return true, fmt.Errorf("truncation to %d bytes is the rollback of an asynchronous write: %w", request.Offset, syscall.ESTALE)
	}
	return true, nil
}

// keepSize serves a truncation that may be a rollback, which is right only if the file has that size.
func (s *Service) keepSize(ctx context.Context, credentials fs.Credentials, file *File, request caller.Request) (*fs.Attributes, error) {
	attributes, err := s.config.FileSystem.GetAttributes(ctx, request.Inode)
	if err != nil {
		return nil, err
	}
	if attributes.Size != request.Offset {
		return nil, s.refuseRequest(request, fmt.Errorf("truncation from %d to %d bytes may be a rollback: %w", attributes.Size, request.Offset, ErrAmbiguousSize))
	}
	// This has the other effects of a truncation, on the times and the privilege bits, and spares a concurrent append.
	if err := file.file.Allocate(ctx, credentials, unix.FALLOC_FL_KEEP_SIZE, 0, 1); err != nil {
		return nil, err
	}
	return s.config.FileSystem.GetAttributes(ctx, request.Inode)
}
