package fs

// A store to a shared mapping makes no call, so its client can neither order it after a change nor announce it. The other clients ask:
//
//   - Before a call shows a version to a program, the writable caches get that version. A later update would overwrite a store that follows the call.
//   - An open for reading makes them commit their stores, because the program may have been told that the file is complete.
//
// A count in the stat key spares all other files these requests. It rises before the first page that can take a store.
// A client that is killed leaves it too high, which costs only the requests.

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// countDecrementTimeout bounds the wait of FileSystem.Close for the commits of endWritableCache.
const countDecrementTimeout = 2 * time.Second

// WritableCache is a Cache whose pages can take stores.
type WritableCache interface {
	Cache
	// CommitStores returns once the earlier stores are durable and visible, or recorded as lost.
	CommitStores(ctx context.Context) error
}

// writableCacheState is the part of openInode that describes the writable caches. Its mutex is a leaf.
type writableCacheState struct {
	mutex sync.Mutex
	// cache is this client's, or nil.
	cache WritableCache
	// countTimestamp is 0, or the first version whose count includes cache.
	countTimestamp int64
	// The caches of the other clients have sharedVersion.
	sharedVersion ContentVersion
}

func (w *writableCacheState) getCache() (_ WritableCache, isCounted bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.cache, w.countTimestamp != 0
}

// hasOtherCaches takes the count of the version with timestamp.
func (w *writableCacheState) hasOtherCaches(count, timestamp int64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return count > 1 || count == 1 && (w.countTimestamp == 0 || timestamp < w.countTimestamp)
}

func (w *writableCacheState) isShared(version ContentVersion) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !version.IsAfter(w.sharedVersion)
}

func (w *writableCacheState) recordSharedVersion(version ContentVersion) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if version.IsAfter(w.sharedVersion) {
		w.sharedVersion = version
	}
}

// BeginWritableCache must precede each read of a page that can take stores. cache is in the set, which has no other writable one.
func (s *CacheSet) BeginWritableCache(ctx context.Context, cache WritableCache) error {
	state := &s.open.writable
	if _, isCounted := state.getCache(); isCounted {
		return nil
	}
	_ = runDetached(ctx, s.RegisterNow) // Loads must work on a full cluster, and an outage fails the next steps.
	state.mutex.Lock()
	state.cache = cache
	state.mutex.Unlock()
	s.SetWritable(s.serveCacheRequest)
	if _, err := s.Confirm(ctx, ContentVersion{}, true); err != nil {
		return err
	}
	return runDetached(ctx, func(ctx context.Context) error { return s.open.runExclusively(ctx, s.incrementCount) })
}

func (s *CacheSet) incrementCount(ctx context.Context) error {
	state := &s.open.writable
	if _, isCounted := state.getCache(); isCounted {
		return nil
	}
	outcome, err := s.fileSystem.addToCacheCount(ctx, s.open.inode, 1)
	if err != nil {
		if GetErrno(err) == syscall.ENOSPC {
			return nil // Loads must work on a full cluster.
		}
		return err
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.cache == nil {
		s.startCountDecrement()
	} else {
		state.countTimestamp = outcome.Timestamp
	}
	return nil
}

// endWritableCache undoes BeginWritableCache if that has been called for cache.
func (s *CacheSet) endWritableCache(cache Cache) {
	state := &s.open.writable
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.cache != cache {
		return
	}
	if state.countTimestamp != 0 {
		s.startCountDecrement()
	}
	state.cache, state.countTimestamp = nil, 0
}

// startCountDecrement does not repeat a failed commit, which may have applied.
func (s *CacheSet) startCountDecrement() {
	f := s.fileSystem
	f.countDecrements.StartTask(func() { _, _ = f.addToCacheCount(f.countContext, s.open.inode, -1) })
}

func (f *FileSystem) finishCountDecrements() {
	defer f.cancelCountDecrements()
	defer time.AfterFunc(countDecrementTimeout, f.cancelCountDecrements).Stop()
	f.countDecrements.Cancel()
	f.countDecrements.Wait()
}

// addToCacheCount changes no time of the file, and waits for no subscriber.
func (f *FileSystem) addToCacheCount(ctx context.Context, inode uint64, delta int64) (*wire.Outcome, error) {
	update := kvclient.Update(inode, schema.StatKey(), kvclient.AddToField(schema.StatFieldWritableCacheCount, delta))
	return f.kv.Commit(ctx, &wire.Transaction{AnchorGroup: inode, Operations: []*wire.Operation{
		update.WithGuards(kvclient.Exists(), kvclient.FieldAtLeast(schema.StatFieldWritableCacheCount, -delta)),
	}})
}

// serveCacheRequest implements kvclient.WritableCache.
func (s *CacheSet) serveCacheRequest(ctx context.Context, isFlush bool) error {
	cache, _ := s.open.writable.getCache()
	if cache == nil {
		return nil
	}
	if isFlush {
		return cache.CommitStores(ctx)
	}
	attributes, err := s.fileSystem.GetAttributes(ctx, s.open.inode)
	if errors.Is(err, syscall.ESTALE) {
		return nil
	} else if err != nil {
		return err
	}
	isBlocked, err := refreshUnlessBlocked(ctx, cache, attributes.GetContentVersion())
	if isBlocked {
		cache.Expire()
	}
	return err
}

// UpdateOtherMappings must separate the read of attributes from a result that shows them to a program.
// It returns once the mappings of other clients that can take stores have that version.
func (f *FileSystem) UpdateOtherMappings(ctx context.Context, attributes *Attributes) error {
	return f.shareVersion(ctx, attributes.Inode, attributes.GetContentVersion(), attributes.writableCacheCount)
}

// ObserveAttributes is GetAttributes, followed by UpdateOtherMappings.
func (f *FileSystem) ObserveAttributes(ctx context.Context, inode uint64) (*Attributes, error) {
	attributes, err := f.GetAttributes(ctx, inode)
	if err != nil {
		return nil, err
	}
	return attributes, f.UpdateOtherMappings(ctx, attributes)
}

func (v *View) updateOtherMappings(ctx context.Context) error {
	if v.observer == nil {
		return nil
	}
	header := v.GetHeader()
	return v.observer.fileSystem.shareVersion(ctx, v.observer.GetInode(), header.GetHeaderVersion(), header.GetField(schema.StatFieldWritableCacheCount))
}

// SkipOtherMappings keeps the reads of v from waiting for the mappings of other clients, whose updates can wait for their own such reads.
func (v *View) SkipOtherMappings() { v.observer = nil }

// shareVersion is UpdateOtherMappings for a version of inode whose stat key has count.
func (f *FileSystem) shareVersion(ctx context.Context, inode uint64, version ContentVersion, count int64) error {
	if count == 0 {
		return nil
	}
	state := &writableCacheState{}
	if open := f.openTable.findInode(inode); open != nil {
		state = &open.writable
	}
	if !state.hasOtherCaches(count, version.Timestamp) || state.isShared(version) {
		return nil
	}
	err := f.kv.RequestWritableCaches(ctx, inode, schema.StatKey(), false)
	if err == nil {
		state.recordSharedVersion(version)
	}
	return err
}

// flushOtherMappings follows the read of attributes by an open, and returns the attributes with the stores of other clients.
func (file *File) flushOtherMappings(ctx context.Context, attributes *Attributes) (*Attributes, error) {
	if file.flags&syscall.O_ACCMODE == syscall.O_WRONLY || !file.open.writable.hasOtherCaches(attributes.writableCacheCount, attributes.Version) {
		return attributes, nil
	}
	if err := file.fileSystem.kv.RequestWritableCaches(ctx, attributes.Inode, schema.StatKey(), true); err != nil {
		return nil, err
	}
	return file.fileSystem.GetAttributes(ctx, attributes.Inode)
}
