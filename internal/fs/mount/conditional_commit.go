package mount

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
)

// The ioctl commands that add a condition to an open transaction. They serve the commands of this program, and are no stable interface.
const (
	// IoctlRequireMaxSize, _IOW('N', 0x85, int64_t), is fs.Transaction.RequireMaxSize.
	IoctlRequireMaxSize = 0x40084e85
	// IoctlChangeMetadata is fs.Transaction.ChangeMetadata. Its argument is an fs.MetadataChange in JSON, padded with spaces.
	IoctlChangeMetadata = 0x40004e86 | MetadataArgumentLength<<16
	// MetadataArgumentLength is the highest length that an ioctl command can encode on every architecture.
	MetadataArgumentLength = 1<<13 - 1
)

func (s *server) addCommitCondition(ctx context.Context, input *fuse.IoctlIn, handle *fileHandle, argument []byte) error {
	transaction := handle.transfers.FindTransaction()
	if transaction == nil {
		return syscall.EINVAL
	}
	if input.Cmd == IoctlRequireMaxSize {
		return transaction.RequireMaxSize(ctx, int64(binary.NativeEndian.Uint64(argument)))
	}
	requester := &requestCaller{Caller: input.Caller}
	change, err := s.decodeMetadataChange(requester, argument)
	if err != nil {
		transaction.Fail(err)
		return err
	}
	return transaction.ChangeMetadata(ctx, requester.getCredentials(), change)
}

func (s *server) decodeMetadataChange(requester *requestCaller, argument []byte) (change fs.MetadataChange, _ error) {
	if json.Unmarshal(argument, &change) != nil {
		return change, syscall.EINVAL
	}
	if change.ChangesACL() && !s.enforcesACLs {
		return change, syscall.EOPNOTSUPP
	}
	// The kernel translates no ID in the argument of an ioctl.
	hasIDs := change.UserID != nil || change.GroupID != nil || change.ChangesACL()
	if hasIDs && (!requester.isInspectable() || !requester.credentials.SharesUserNamespace()) {
		return change, fmt.Errorf("thread %d may be in another user namespace than the mount: %w", requester.Pid, syscall.EPERM)
	}
	return change, nil
}
