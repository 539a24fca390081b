package fs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// minSessionLifetime is the least time from the start of a successful heartbeat to the expiry of its session.
const minSessionLifetime = 8 * time.Second

// blockingPollInterval separates the calls of BlockableCache.IsBlocked during a Refresh.
const blockingPollInterval = 50 * time.Millisecond

// ContentVersion identifies a state of a file's bytes, and holds its size.
type ContentVersion = wire.HeaderVersion

// PendingChange lets a call on one file return before the caches of other clients have been refreshed.
type PendingChange = kvclient.PendingChange

// GetContentVersion returns the state of the bytes that the attributes describe.
func (a *Attributes) GetContentVersion() ContentVersion {
	return ContentVersion{Timestamp: a.Version, Length: a.Size}
}

// Cache holds a file's size or bytes, and uses them without a call to this package.
type Cache interface {
	// Refresh returns once the cache holds nothing older than version. A change by another client returns only afterwards. Calls can overlap.
	Refresh(ctx context.Context, version ContentVersion) error
	// Expire disables the cache until the next Refresh, because other clients are about to stop waiting for it.
	Expire()
}

// BlockableCache is a Cache whose Refresh waits for its reads and changes in progress.
type BlockableCache interface {
	// IsBlocked reports whether the cluster is late with one of those. Other clients then wait only for Expire.
	IsBlocked() bool
}

// CacheSet holds this client's caches of one file, and the subscription that keeps them
// current. It exists while it has a cache. It is safe for concurrent use.
type CacheSet struct {
	*kvclient.Subscription
	fileSystem *FileSystem
	open       *openInode
	// caches is replaced as a whole, under openInode.cacheMutex. It is empty once the set has ended.
	caches       atomic.Pointer[[]Cache]
	registration atomic.Pointer[registration]
}

// registration describes a stored schema.SubscriberKey.
type registration struct {
	sessionID uint64
	timestamp int64
	// extension is negative after a change of the key has begun.
	extension time.Duration
}

// AddCache adds cache to the set of inode, which must be open. The caller must call Confirm before
// it fills the cache, and RemoveCache before the inode's last File is closed.
func (f *FileSystem) AddCache(inode uint64, cache Cache) *CacheSet {
	open := f.openTable.findInode(inode)
	open.cacheMutex.Lock()
	defer open.cacheMutex.Unlock()
	if open.cacheSet == nil {
		open.cacheSet = &CacheSet{fileSystem: f, open: open}
		open.cacheSet.caches.Store(&[]Cache{})
		open.cacheSet.Subscription = f.kv.Subscribe(open.inode, schema.StatKey(), open.cacheSet)
	}
	open.cacheSet.caches.Store(new(append(slices.Clip(*open.cacheSet.caches.Load()), cache)))
	return open.cacheSet
}

// ListCaches returns this client's caches of inode. Whoever changes the file on this client must refresh them itself.
func (f *FileSystem) ListCaches(inode uint64) []Cache {
	open := f.openTable.findInode(inode)
	if open == nil {
		return nil
	}
	open.cacheMutex.Lock()
	defer open.cacheMutex.Unlock()
	if open.cacheSet == nil {
		return nil
	}
	return *open.cacheSet.caches.Load()
}

// WaitForCaches returns once the caches of other clients show the change that pending holds.
func (f *FileSystem) WaitForCaches(ctx context.Context, pending *PendingChange) error {
	return f.kv.WaitForSubscribers(ctx, pending)
}

// RemoveCache undoes AddCache and BeginWritableCache.
func (s *CacheSet) RemoveCache(cache Cache) {
	s.endWritableCache(cache)
	s.open.cacheMutex.Lock()
	defer s.open.cacheMutex.Unlock()
	caches := slices.DeleteFunc(slices.Clone(*s.caches.Load()), func(other Cache) bool { return other == cache })
	if s.caches.Store(&caches); len(caches) == 0 && s.open.cacheSet == s {
		s.Close()
		s.open.cacheSet = nil
		s.unregister()
	}
}

// Refresh implements kvclient.Subscriber.
func (s *CacheSet) Refresh(ctx context.Context, version ContentVersion) error {
	var workers errgroup.Group
	for _, cache := range *s.caches.Load() {
		workers.Go(func() error { return cache.Refresh(ctx, version) })
	}
	return workers.Wait()
}

// Expire implements kvclient.Subscriber.
func (s *CacheSet) Expire() {
	var workers sync.WaitGroup
	for _, cache := range *s.caches.Load() {
		workers.Go(cache.Expire)
	}
	workers.Wait()
}

// ExpireBlocked implements kvclient.Subscriber. An expiry of mapped pages can lose a direct read into them, so one cache never causes that of another.
func (s *CacheSet) ExpireBlocked(ctx context.Context, version ContentVersion) bool {
	caches := *s.caches.Load()
	if !slices.ContainsFunc(caches, isCacheBlocked) {
		return false
	}
	var workers errgroup.Group
	isBlocked := make([]bool, len(caches))
	for index, cache := range caches {
		workers.Go(func() (err error) {
			isBlocked[index], err = refreshUnlessBlocked(ctx, cache, version)
			return err
		})
	}
	if workers.Wait() != nil || ctx.Err() != nil {
		return false
	}
	var expiries sync.WaitGroup
	for index, cache := range caches {
		if isBlocked[index] {
			expiries.Go(cache.Expire)
		}
	}
	expiries.Wait()
	return true
}

func isCacheBlocked(cache Cache) bool {
	blockable, isBlockable := cache.(BlockableCache)
	return isBlockable && blockable.IsBlocked()
}

// refreshUnlessBlocked returns once cache has version or is blocked, or ctx has ended. It does not wait for the end of a blocked Refresh.
func refreshUnlessBlocked(ctx context.Context, cache Cache, version ContentVersion) (isBlocked bool, _ error) {
	if isCacheBlocked(cache) {
		return true, nil
	}
	result := make(chan error, 1)
	go func() { result <- cache.Refresh(ctx, version) }()
	for !isCacheBlocked(cache) {
		select {
		case err := <-result:
			return false, err
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(blockingPollInterval):
		}
	}
	return true, nil
}

// GetRegistrationKey implements kvclient.Subscriber.
func (s *CacheSet) GetRegistrationKey() (key []byte, retentionEnd clock.Instant) {
	// The heartbeat is read first, so that it is not one of a later session.
	retentionEnd = s.fileSystem.session.heartbeatTime.Load().Add(minSessionLifetime)
	return s.findStoredKey(), retentionEnd
}

// ForgetRegistration implements kvclient.Subscriber.
func (s *CacheSet) ForgetRegistration() { s.registration.Store(nil) }

// findStoredKey returns the key that the current session has stored, or nil.
func (s *CacheSet) findStoredKey() []byte {
	if stored := s.registration.Load(); stored != nil && stored.sessionID == s.fileSystem.session.id.Load() {
		return schema.SubscriberKey(stored.sessionID)
	}
	return nil
}

// Register implements kvclient.Subscriber. The key depends on the session's pin, and is deleted with it at the latest,
// unless it has a long extension. The leader finds such a key by its mark.
func (s *CacheSet) Register(ctx context.Context, clientID uint64, extension time.Duration) error {
	f, inode := s.fileSystem, s.open.inode
	return s.open.runExclusively(ctx, func(ctx context.Context) error {
		stored := s.registration.Load()
		if len(*s.caches.Load()) == 0 || stored != nil && stored.extension == extension && s.findStoredKey() != nil {
			return nil
		}
		if stored != nil {
			s.registration.CompareAndSwap(stored, &registration{stored.sessionID, stored.timestamp, -1})
		}
		sessionID, err := f.pinInode(ctx, s.open)
		if err != nil {
			return err
		}
		fields := []int64{wire.SubscriberFieldClientID: int64(clientID), wire.SubscriberFieldExtension: int64(extension)}
		put := kvclient.Put(inode, schema.SubscriberKey(sessionID), &wire.Value{Fields: fields})
		if extension > wire.MaxSubscriptionExtension {
			put = put.WithMark()
		}
		outcome, err := f.kv.Commit(ctx, &wire.Transaction{AnchorGroup: inode, Operations: []*wire.Operation{
			kvclient.Check(inode, schema.PinKey(sessionID), kvclient.Exists()), put,
		}})
		if err != nil {
			return kvclient.IgnoreConditionError(err) // Without a pin, the subscription stays unregistered.
		}
		if s.registration.Store(&registration{sessionID, outcome.Timestamp, extension}); len(*s.caches.Load()) == 0 {
			s.unregister()
		}
		return nil
	})
}

// unregister deletes the key in the background, unless a later set has stored it again.
func (s *CacheSet) unregister() {
	if stored := s.registration.Swap(nil); stored != nil {
		deletion := kvclient.Delete(s.open.inode, schema.SubscriberKey(stored.sessionID)).WithGuards(kvclient.IsUnchanged(&wire.Value{Timestamp: stored.timestamp}))
		s.fileSystem.kv.CommitInBackground(deletion)
	}
}
