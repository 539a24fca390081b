package dentry

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// These bound waits for the kernel, each of which may need a lock whose holder waits for the mount.
const (
	// moveTimeout is how long a lookup waits for the move of an entry before it fails without effect.
	moveTimeout = 250 * time.Millisecond
	// renameTimeout is how long the kernel may take to end a rename that has been answered.
	renameTimeout = time.Second
	// ownLookupTimeout bounds the mount's own lookup of a name that is not cached.
	ownLookupTimeout   = 5 * time.Second
	kernelPollInterval = 100 * time.Microsecond
)

// ErrKeepEntry must be answered with EINTR, which fails a lookup without detaching the kernel's entry.
var ErrKeepEntry = errors.New("the lookup must not detach the cached entry")

// Config connects a Resolver to its mount.
type Config struct {
	Nodes      *Table
	FileSystem *fs.FileSystem
	Connection *fusedev.Connection
	Inspector  *caller.Inspector
	Logger     *slog.Logger
	// DetachesOnLookupError reports that the kernel takes EIO as the removal of a cached name. See revalidate.go.
	DetachesOnLookupError bool
	// RunOwnCall is fusedev.RunIsolated on a thread for which IsOwnThread is true. Its OPENDIR gets no handle.
	RunOwnCall  func(function func() error) error
	IsOwnThread func(threadID uint32) bool
	// FindRepeatableReply returns attributes of bound that can answer a LOOKUP of location without a read, or nil.
	FindRepeatableReply func(threadID uint32, location Location, bound *Node) *fs.Attributes
	// HasCachedPermissions reports whether the kernel has the mode and the owner of attributes for target.
	HasCachedPermissions func(target *Node, attributes *fs.Attributes) bool
}

// environment is what a Resolver shares with its submountKeeper.
type environment struct {
	Config
	// tasks runs the mount's own calls, under ctx.
	tasks *concurrent.Group
	ctx   context.Context
}

// Resolver serves the lookups, directory attributes, removals and renames of a mount.
type Resolver struct {
	environment
	submounts   *submountKeeper
	lastLookups lastLookups
	pathWalks   pathWalks
	// formerParents maps the ID of each thread whose last request was on a moved directory to the *Node of its former parent.
	formerParents sync.Map
	// parentLinkCalls holds the calls that have read a symbolic link with "..".
	parentLinkCalls lastCalls
	// afterLookupRead is nil except in tests.
	afterLookupRead atomic.Pointer[func(name string)]
}

// NewResolver returns a Resolver that the caller must close.
func NewResolver(config Config) *Resolver {
	shared := environment{Config: config}
	shared.tasks, shared.ctx = concurrent.NewGroup()
	r := &Resolver{environment: shared}
	r.submounts = openSubmountKeeper(shared, &r.lastLookups)
	return r
}

// Close follows the end of the connection and of its requests.
func (r *Resolver) Close() {
	r.tasks.Cancel()
	r.tasks.Wait()
	r.submounts.close()
	r.Nodes.releaseInodes()
}

// callOnNode opens target with flags in an own call, and passes the descriptor to function.
func (e *environment) callOnNode(target *Node, flags int, function func(descriptor int) error) error {
	return e.RunOwnCall(func() error {
		descriptor, err := e.Connection.OpenNode(target.ID, flags)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		return function(descriptor)
	})
}
