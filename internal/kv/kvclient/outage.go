package kvclient

import (
	"errors"

	"github.com/nereidfs/nereid/internal/net/rpc"
)

// IsOutage reports an ErrUnavailable that a later call may not get.
func IsOutage(err error) bool {
	return errors.Is(err, ErrUnavailable) && !errors.Is(err, rpc.ErrRevoked)
}
