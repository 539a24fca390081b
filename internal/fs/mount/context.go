package mount

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/slowlog"
)

// requestContext is server.withRequestTimeout, deferred until its first use. A request
// that the lease cache answers never uses its context, and a timer would be a
// fifth of its cost.
type requestContext struct {
	trace     slowlog.Trace
	server    *server
	byteCount int64
	// header is valid until close. It is nil for a step that does not depend on its caller.
	header *fuse.InHeader

	once sync.Once
	// These fields are set by once.
	timed            context.Context
	cancel           context.CancelFunc
	stopSignalChecks func()
	stopCallTimeout  func()
	startTime        time.Time
}

// withRequestTimeout bounds a request that moves byteCount bytes. Such requests share the link,
// so none of them times out while the mount completes transfers. Each store call has its own timeout.
func (s *server) withRequestTimeout(ctx context.Context, byteCount int64) (context.Context, context.CancelFunc) {
	if byteCount == 0 {
		return clock.WithCallTimeout(ctx, s.getRequestTimeout(0))
	}
	ctx, progress := clock.WithCallProgress(ctx)
	return clock.WithSlidingTimeout(ctx, s.getRequestTimeout(byteCount), func() time.Time {
		advanceTimes := []time.Time{progress.GetLastTime(), s.fileSystem.GetLastTransferTime()}
		return slices.MaxFunc(advanceTimes, time.Time.Compare).Add(s.getRequestTimeout(0))
	})
}

func (c *requestContext) getTimed() context.Context {
	c.once.Do(func() {
		c.timed, c.cancel = c.server.withRequestTimeout(&c.trace, c.byteCount)
		if c.header == nil {
			return
		}
		c.startTime = time.Now()
		c.timed, c.stopCallTimeout = c.server.withCallTimeout(c.timed, c.header)
		if isAbandonable(c.header.Opcode) {
			c.timed, c.stopSignalChecks = cancelOnFatalSignal(c.timed, c.header.Pid)
		}
	})
	return c.timed
}

func (c *requestContext) Deadline() (time.Time, bool) { return c.getTimed().Deadline() }
func (c *requestContext) Done() <-chan struct{}       { return c.getTimed().Done() }
func (c *requestContext) Err() error                  { return c.getTimed().Err() }
func (c *requestContext) Value(key any) any           { return c.getTimed().Value(key) }

// close cancels the context, and reports whether it was used.
func (c *requestContext) close() bool {
	c.once.Do(func() { c.timed = canceledContext })
	if c.cancel != nil {
		c.cancel()
	}
	if c.stopSignalChecks != nil {
		c.stopSignalChecks()
	}
	if c.stopCallTimeout != nil {
		c.stopCallTimeout()
		c.stopCallTimeout = nil
	}
	return c.cancel != nil
}

var canceledContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()
