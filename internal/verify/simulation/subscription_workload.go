package simulation

import (
	"bytes"
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

// subscriptionWorkload appends to a file whose size the clients cache, as the kernel of a mount does.
// When an append returns, each cache of another client must have the new size or have expired.
type subscriptionWorkload struct {
	*simulation
	inode  uint64
	caches map[*client]*sizeCache
	// appendProbability is low in some seeds, because the subscription of a writer never uses a lease proxy.
	appendProbability float64
}

// sizeCache is an fs.Cache. Its size is in use during period.
type sizeCache struct {
	set              *fs.CacheSet
	needsEveryChange bool
	size             int64
	period           fs.CachePeriod
	isRemoved        bool
}

func (c *sizeCache) Refresh(ctx context.Context, version fs.ContentVersion) error {
	if !clock.Sleep(ctx, drawDuration(drawElement(time.Millisecond, 50*time.Millisecond, time.Second))) {
		return ctx.Err()
	}
	c.size = max(c.size, version.Length)
	return nil
}

func (*sizeCache) Expire() {}

func newSubscriptionWorkload(s *simulation, creator *client) workload {
	return &subscriptionWorkload{
		simulation: s, inode: s.createInode(creator, "subscribed", superuser, false), caches: map[*client]*sizeCache{}, appendProbability: drawElement(0.05, 0.3),
	}
}

func (w *subscriptionWorkload) runStep(c *client) {
	switch cache := w.caches[c]; {
	case drawBool(w.appendProbability):
		w.checkError(c, "append to a subscribed file", w.probe(c))
	case cache != nil && cache.set != nil && drawBool(0.15):
		w.removeCache(c, cache)
	default:
		w.checkError(c, "subscribe", w.confirmCache(c))
	}
}

func (w *subscriptionWorkload) removeCache(c *client, cache *sizeCache) {
	if !cache.isRemoved {
		cache.isRemoved = true
		cache.set.RemoveCache(cache)
		delete(w.caches, c)
	}
}

func (w *subscriptionWorkload) confirmCache(c *client) (err error) {
	defer c.explainStaleFile(c.expiryCount, &err)
	if _, err := c.getFile(w.inode); err != nil {
		return err
	}
	cache := w.caches[c]
	if cache == nil {
		cache = &sizeCache{needsEveryChange: drawBool(0.5)}
		w.caches[c] = cache
		cache.set = c.fileSystem.AddCache(w.inode, cache)
		cache.set.RequestExpiryMargin(drawElement(0, 0, 200*time.Millisecond))
		context.AfterFunc(c.ctx, func() { w.removeCache(c, cache) })
	} else if cache.set == nil {
		return nil // Another worker is adding it.
	}
	version, period, err := cache.set.ConfirmPeriod(c.ctx, fs.ContentVersion{}, cache.needsEveryChange)
	if err == nil && period != cache.period {
		cache.size, cache.period = max(cache.size, version.Length), period
	}
	return err
}

func (w *subscriptionWorkload) probe(c *client) error {
	file, err := c.getFile(w.inode)
	if err != nil {
		return err
	}
	offset, err := file.Append(c.ctx, superuser, bytes.NewReader([]byte{1}), 1)
	if w.recordEvent("%s appended to the subscribed file at offset %d: %v", c.Name, offset, err); err != nil {
		return err
	}
	for other, cache := range w.caches {
		if other != c && cache.size <= offset && cache.period.IsCurrent() && !cache.isRemoved {
			w.reportViolation("subscriptions", "%s caches the size %d after an append of %s at offset %d has returned", other.Name, cache.size, c.Name, offset)
		}
	}
	return nil
}
