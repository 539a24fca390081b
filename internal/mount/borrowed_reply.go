package mount

import (
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
)

const (
	replyHeaderLength = int(unsafe.Sizeof(fuse.OutHeader{}))
	// minBorrowedLength is the shortest READ reply that the kernel copies straight from the cache.
	minBorrowedLength = 256 << 10
)

// borrowedReplyTable passes the data of a successful READ from its handler to the transport,
// because go-fuse's decoder would copy it. The handler leaves the reply's own data unwritten.
type borrowedReplyTable struct {
	// replies maps the ID of a request to its *fs.BorrowedBytes.
	replies sync.Map
}

func (t *borrowedReplyTable) put(requestID uint64, borrowed *fs.BorrowedBytes) {
	t.replies.Store(requestID, borrowed)
}

// take returns the data that replaces that of a reply of replyLength bytes, or nil.
func (t *borrowedReplyTable) take(header *fuse.InHeader, replyLength int) *fs.BorrowedBytes {
	if header.Opcode != opcodeRead || replyLength < minBorrowedLength {
		return nil
	}
	value, _ := t.replies.LoadAndDelete(header.Unique)
	borrowed, _ := value.(*fs.BorrowedBytes)
	return borrowed
}
