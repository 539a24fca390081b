package syncbarrier

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

const (
	// idleCheckInterval bounds how long the barrier keeps an unmounted filesystem alive.
	idleCheckInterval = 100 * time.Millisecond
	// While the machine has many dirty pages, the flusher repeats the writeback without a pause. So after maxUndelayedCount
	// writebacks with pauses below minPause, each reply is delayed by one more millisecond, up to maxDelay.
	minPause          = 5 * time.Millisecond
	maxUndelayedCount = 32
	maxDelay          = 200 * time.Millisecond
	// finalSyncTimeout is short, because the mount has already waited for its last commits.
	finalSyncTimeout = time.Second
)

// Stores is the state of the mappings.
type Stores interface {
	// HasWritableFiles reports whether a store is possible, or may be uncommitted.
	HasWritableFiles() bool
	// SyncAllStores returns once each earlier store is durable and visible, or lost.
	SyncAllStores(context.Context) error
	// CountFailures rises with each loss.
	CountFailures() uint64
}

// Config connects a Barrier to its mount.
type Config struct {
	Connection *fusedev.Connection
	Stores     Stores
	// NewContext returns the context of a request.
	NewContext func() (context.Context, context.CancelFunc)
	// WrapOwnCall returns a function that runs function, whose requests on the root directory then need no cluster.
	WrapOwnCall func(function func() error) func() error
	Logger      *slog.Logger
}

// Barrier is the state of the hidden files of one mount. Activate, Close and Wait do nothing on nil.
type Barrier struct {
	config                 Config
	nodeIDs                map[string]uint64
	barrierFile, errorFile hiddenFile
	// receiver and sender are those of openDescriptorQueue.
	receiver, sender *os.File
	// started is closed at the end of Start.
	started chan struct{}
	// holders counts the threads of openFiles.
	holders sync.WaitGroup
	// isDeactivationSuspended is false except in tests.
	isDeactivationSuspended atomic.Bool

	// activationMutex is held during openFiles, which can wait for a syncfs and so for syncStores. It precedes mutex.
	activationMutex sync.Mutex
	// mutex guards the other fields, and serializes the calls on the hidden files. Its holder does not wait for the cluster.
	mutex sync.Mutex
	// opened is nil unless the barrier is active, and so has a dirty inode.
	opened   *openedFiles
	isClosed bool
	// reportedCount is the result of Stores.CountFailures at the last error.
	reportedCount uint64
	// repeatCount counts the writebacks without a pause, of which the last has ended at lastEndTime.
	repeatCount int
	lastEndTime time.Time
}

// openedFiles describes the descriptors of an active barrier. The thread that has them closes them once released is closed.
type openedFiles struct {
	barrierPath, errorPath string
	writer                 writerThread
	released               chan struct{}
}

// New returns an inactive barrier. Start, Close and Wait must follow.
func New(config Config) (*Barrier, error) {
	receiver, sender, err := openDescriptorQueue()
	if err != nil {
		return nil, err
	}
	return &Barrier{config: config, nodeIDs: map[string]uint64{rand.Text(): barrierNodeID, rand.Text(): errorNodeID}, receiver: receiver, sender: sender, started: make(chan struct{})}, nil
}

// GetGuardFile returns the argument of NewFinisher.
func (b *Barrier) GetGuardFile() *os.File { return b.receiver }

// WrapHandler returns a handler that serves the hidden files, and passes the other requests to next.
func (b *Barrier) WrapHandler(next fuse.RawFileSystem) fuse.RawFileSystem {
	return &handler{next, b.nodeIDs, map[uint64]*hiddenFile{barrierNodeID: &b.barrierFile, errorNodeID: &b.errorFile}, b.syncStores}
}

// Start looks the hidden files up, because a later lookup could wait for the lock of the root directory.
// pinInode must keep the inode of descriptor cached, without preventing an unmount.
func (b *Barrier) Start(pinInode func(descriptor int) error) error {
	defer close(b.started)
	defer func() {
		// With a name, a file would be in the inotify events of the root directory.
		for name := range b.nodeIDs {
			b.config.Connection.InvalidateEntry(fuse.FUSE_ROOT_ID, name)
		}
	}()
	return fusedev.RunIsolated(b.config.WrapOwnCall(func() error {
		for name := range b.nodeIDs {
			descriptor, err := b.config.Connection.OpenPath(name, unix.O_PATH)
			if err == nil {
				err = errors.Join(pinInode(descriptor), unix.Close(descriptor))
			}
			if err != nil {
				return fmt.Errorf("create a hidden file for syncfs: %w", err)
			}
		}
		return nil
	}))
}

// Activate follows each change of Stores.HasWritableFiles to true, and precedes the first store.
func (b *Barrier) Activate() {
	if b == nil {
		return
	}
	<-b.started
	b.activationMutex.Lock()
	defer b.activationMutex.Unlock()
	b.mutex.Lock()
	isNeeded := b.opened == nil && !b.isClosed
	if b.mutex.Unlock(); !isNeeded {
		return
	}
	opened, err := b.openFiles()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err != nil || b.isClosed {
		close(opened.released)
		b.logFailure(err)
		return
	}
	b.opened = opened
	b.logFailure(errors.Join(sendDescriptor(b.sender, opened.errorPath), b.barrierFile.markDirty(opened.barrierPath, opened.writer)))
}

// openFiles opens the files through a private mount, so that they do not make the mount point busy.
func (b *Barrier) openFiles() (*openedFiles, error) {
	opened, result := &openedFiles{writer: make(writerThread), released: make(chan struct{})}, make(chan error, 2)
	b.holders.Go(func() {
		result <- fusedev.RunPooled(b.config.WrapOwnCall(func() error {
			root, err := b.config.Connection.OpenPrivateRoot()
			if err != nil {
				return err
			}
			defer unix.Close(root)
			barrier, barrierError := fusedev.OpenNodeAt(root, barrierNodeID, unix.O_RDWR)
			defer unix.Close(barrier)
			errorFile, err := fusedev.OpenNodeAt(root, errorNodeID, unix.O_PATH)
			defer unix.Close(errorFile)
			if err = errors.Join(barrierError, err); err == nil {
				opened.barrierPath, opened.errorPath = fusedev.GetDescriptorPath(barrier), fusedev.GetDescriptorPath(errorFile)
				result <- nil
				opened.writer.serveCalls(opened.released)
			}
			return err
		}))
	})
	return opened, <-result
}

// syncStores precedes the reply to a writeback of the barrier's inode.
func (b *Barrier) syncStores() {
	b.mutex.Lock()
	opened := b.opened
	if opened == nil {
		b.mutex.Unlock()
		return
	}
	// A syncfs that begins from now on waits for another writeback.
	markError := b.barrierFile.markDirty(opened.barrierPath, opened.writer)
	if b.repeatCount++; time.Since(b.lastEndTime) > minPause {
		b.repeatCount = 0
	}
	delay := min(time.Duration(b.repeatCount-maxUndelayedCount)*time.Millisecond, maxDelay)
	b.mutex.Unlock()
	b.logFailure(markError)
	time.Sleep(delay)

	ctx, cancel := b.config.NewContext()
	defer cancel()
	err := b.config.Stores.SyncAllStores(ctx)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.opened != nil {
		b.reportFailuresLocked(errors.Join(markError, err))
	}
	b.lastEndTime = time.Now()
}

// reportFailuresLocked makes syncfs fail if syncError is not nil, or if stores have been lost since the last call.
func (b *Barrier) reportFailuresLocked(syncError error) {
	if failureCount := b.config.Stores.CountFailures(); syncError != nil || failureCount != b.reportedCount {
		b.reportedCount = failureCount
		b.logFailure(b.errorFile.setWritebackError(b.opened.errorPath))
	}
}

func (b *Barrier) deactivateLocked(syncError error) {
	if b.opened != nil {
		b.reportFailuresLocked(syncError)
		_ = unix.Close(receiveDescriptor(b.receiver))
		close(b.opened.released)
		b.opened = nil
	}
}

// RunDeactivation deactivates the barrier whenever no store is possible, until ctx ends.
func (b *Barrier) RunDeactivation(ctx context.Context) {
	for clock.Sleep(ctx, idleCheckInterval) {
		b.mutex.Lock()
		if !b.isDeactivationSuspended.Load() && !b.config.Stores.HasWritableFiles() {
			b.deactivateLocked(nil)
		}
		b.mutex.Unlock()
	}
}

// SuspendDeactivation lets a test extend the interval of RunDeactivation until resume.
func (b *Barrier) SuspendDeactivation() (resume func()) {
	b.isDeactivationSuspended.Store(true)
	return func() { b.isDeactivationSuspended.Store(false) }
}

// Close follows the last commits of the mount, and precedes the failure of its requests. Wait must follow that failure.
func (b *Barrier) Close() {
	if b == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), finalSyncTimeout)
	defer cancel()
	err := b.config.Stores.SyncAllStores(ctx)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	b.deactivateLocked(err)
}

// Wait returns once the barrier has no descriptor.
func (b *Barrier) Wait() {
	if b != nil {
		b.holders.Wait()
		_ = errors.Join(b.receiver.Close(), b.sender.Close())
	}
}

func (b *Barrier) logFailure(err error) {
	if err != nil && b.config.Connection.IsConnected() {
		b.config.Logger.Error("syncfs can succeed without committing the stores to mappings", "error", err)
	}
}
