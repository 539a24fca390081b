package fs

import (
	"errors"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

// IsSnapshotLost reports whether err of View.ReadAt can mean that superseded bytes have been freed, so that a new View may succeed.
func IsSnapshotLost(err error) bool { return errors.Is(err, kvclient.ErrBytesMissing) }
