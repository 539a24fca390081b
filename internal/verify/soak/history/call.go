package history

import (
	"errors"
	"fmt"
	"syscall"
	"time"
)

// ErrIndeterminate marks a failure without an errno, such as a short write or a failed command.
var ErrIndeterminate = errors.New("indeterminate outcome")

// Call is the interval and the result of one system call or command.
type Call struct {
	// Client identifies a sequence of calls that do not overlap and use one mount.
	Client int
	Mount  int
	// Start and End are measured on one monotonic clock.
	Start, End time.Duration
	Err        error
}

// IsIndeterminate reports whether the call failed in a way that leaves its effect unknown.
func (c Call) IsIndeterminate() bool {
	return errors.Is(c.Err, syscall.EIO) || errors.Is(c.Err, syscall.ENOTCONN) ||
		errors.Is(c.Err, syscall.ECONNABORTED) || errors.Is(c.Err, ErrIndeterminate)
}

func (c Call) String() string {
	result := "ok"
	if c.Err != nil {
		result = c.Err.Error()
	}
	return fmt.Sprintf("[%.6f, %.6f] client %d mount %d (%s)", c.Start.Seconds(), c.End.Seconds(), c.Client, c.Mount, result)
}
