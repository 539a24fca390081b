package content

import (
	"fmt"
	"math"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// BuildTruncate returns the operations that set the size, mtime and ctime of a
// file. The only condition, on the first operation, is that the inode is alive.
func BuildTruncate(inode uint64, size int64) []*wire.Operation {
	return append([]*wire.Operation{buildTouch(inode)}, buildResize(inode, size)...)
}

// BuildPunch returns the operations that turn [offset, endOffset) into a hole
// and set mtime and ctime. The only condition, on the first operation, is that
// the inode is alive.
func BuildPunch(inode uint64, offset, endOffset int64) []*wire.Operation {
	return []*wire.Operation{buildTouch(inode), kvclient.ClipExtents(inode, schema.StatKey(), offset, endOffset)}
}

// BuildReclaim returns the operation that releases every extent of a file. It
// must precede the deletion of the stat key.
func BuildReclaim(inode uint64) *wire.Operation {
	return kvclient.ClipExtents(inode, schema.StatKey(), 0, math.MaxInt64).WithGuards(kvclient.Exists())
}

// IsAlive is the test of requireAlive, for a header that was read.
func IsAlive(header *wire.Value) bool {
	return header != nil && header.GetField(schema.StatFieldLinkCount) >= 0
}

// requireAlive fails for an absent stat key, and for one whose reclamation has begun.
func requireAlive() *wire.Condition {
	return kvclient.FieldAtLeast(schema.StatFieldLinkCount, 0)
}

// ErrImmutable means that an inode has the immutable flag.
var ErrImmutable = fmt.Errorf("the immutable flag is set: %w", syscall.EPERM)

// RequireMutable returns a condition that fails for the stat key of an immutable inode.
func RequireMutable() *wire.Condition { return kvclient.FieldEquals(schema.StatFieldIsImmutable, 0) }

// buildTouch sets mtime and ctime, on condition that the inode is alive.
func buildTouch(inode uint64) *wire.Operation {
	return kvclient.Update(inode, schema.StatKey(),
		kvclient.SetFieldToTimestamp(schema.StatFieldModifyTime), kvclient.SetFieldToTimestamp(schema.StatFieldChangeTime),
	).WithConditions(requireAlive())
}

func buildResize(inode uint64, size int64) []*wire.Operation {
	return []*wire.Operation{
		kvclient.ClipExtents(inode, schema.StatKey(), size, math.MaxInt64),
		kvclient.Update(inode, schema.StatKey(), kvclient.SetField(wire.ExtentFieldLength, size)),
	}
}

func buildWriteExtent(inode uint64, write *wire.WriteExtent) *wire.Operation {
	return kvclient.WriteExtent(inode, schema.StatKey(), write)
}

// encodeMessage marshals a message of package wire, which cannot fail.
func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, _ := message.MarshalVT()
	return encoded
}
