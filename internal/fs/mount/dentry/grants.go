package dentry

// The kernel may cache the entry of a directory through which paths often lead, by the rules of package entrygrant.
// No other entry gets a timeout: the LOOKUP of a file also corrects its cached size, and gives an appender its own node.

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/entrygrant"
)

const (
	// A directory gets grants after minGrantLookupCount lookups, each within maxGrantLookupInterval of the
	// previous one. A local change in it restarts the count, because its rename or removal would wait for the grant.
	minGrantLookupCount    = 16
	maxGrantLookupInterval = 100 * time.Millisecond
	grantPollInterval      = 2 * time.Millisecond
)

// grantState is the part of a Node that decides whether it gets a grant. Table.mutex guards it.
type grantState struct {
	recentLookupCount int
	lastLookupTime    time.Time
	// mayMove is set, for good, before a reply that can move the kernel's entry. A
	// revalidation of a former name can still be queued, and its timeout would apply to the new name.
	mayMove bool
	// name and sequence are the name and the sequence of the last grant. See findVictim.
	name     nodeName
	sequence uint64
}

// readKernelTime returns the kernel's jiffies, which times(2) reports in units of 10 ms.
func readKernelTime() time.Duration {
	tickCount, _ := unix.Times(nil) // It fails only for a bad address.
	return time.Duration(tickCount) * 10 * time.Millisecond
}

// GrantEntry returns the entry timeout for the LOOKUP of threadID that has found a node at location. The reply must follow without a wait.
func (r *Resolver) GrantEntry(threadID uint32, location Location, found *Node) time.Duration {
	if !found.IsDirectory() || !r.Nodes.countLookup(found) || !r.isEntryLeased(location, found) {
		return 0
	}
	// Only for a revalidation can the mount tell, without a further request, that the thread has applied the reply.
	if !r.Inspector.IsRevalidating(threadID) || !r.Nodes.addGrant(location.getNodeName(), found, threadID) {
		return 0
	}
	// A GETATTR that has not seen the grant was received before this check.
	if !r.isEntryLeased(location, found) {
		return 0
	}
	return entrygrant.Timeout
}

// isEntryLeased reports whether leases show that a LOOKUP of location would tell the kernel nothing new about the directory child.
func (e *environment) isEntryLeased(location Location, child *Node) bool {
	return e.isCachedByKernel(child, e.FileSystem.LookUpLeased(fs.Credentials{}, location.Parent.Inode, location.Name, child.getDirectoryAttributes()))
}

// isCachedByKernel takes the result of a lookup, or nil. chmod and the sticky bit use the owner of the last LOOKUP, without a GETATTR.
func (e *environment) isCachedByKernel(child *Node, attributes *fs.Attributes) bool {
	return isNodeOf(child, attributes) && e.HasCachedPermissions(child, attributes)
}

// confirmGrants returns once each entry that the kernel may use in directory has been current since the call.
func (e *environment) confirmGrants(ctx context.Context, directory *Node) error {
	var buffer [entrygrant.MaxGrantCount]entrygrant.Entry
	for _, entry := range e.Nodes.grants.AppendGrants(buffer[:0], directory.ID) {
		location, child := Location{directory, entry.Name}, e.Nodes.FindNode(entry.NodeID)
		if child == nil || e.isEntryLeased(location, child) {
			continue
		}
		if !e.pollGrant(entry, replyWatches{}) || e.rereadEntry(ctx, location, child) {
			continue
		}
		if err := e.waitForGrant(ctx, entry); err != nil {
			return err
		}
	}
	return nil
}

// rereadEntry is isEntryLeased with a read of the store. An outage of the range of child must not fail the calls on its siblings.
func (e *environment) rereadEntry(ctx context.Context, location Location, child *Node) bool {
	ctx, cancel := context.WithTimeout(ctx, entrygrant.ExpiryDelay)
	defer cancel()
	attributes, err := e.FileSystem.RepeatLookup(ctx, fs.Credentials{}, location.Parent.Inode, location.Name, child.findChangingDirectory())
	return err == nil && e.isCachedByKernel(child, attributes)
}

// replyWatches holds a result of caller.WatchRevalidation for each pending reply.
type replyWatches map[entrygrant.Reply]func() bool

// pollGrant confirms the replies for entry that their threads have applied, and reports whether the grant lasts.
func (e *environment) pollGrant(entry entrygrant.Entry, watches replyWatches) (isGranted bool) {
	pendingReplies, isGranted := e.Nodes.grants.FindGrant(entry)
	for _, reply := range pendingReplies {
		if watches[reply] == nil {
			watches[reply] = caller.WatchRevalidation(reply.ThreadID)
		}
		if hasEnded := watches[reply]; hasEnded() {
			e.Nodes.grants.ConfirmReply(reply)
		}
	}
	return isGranted
}

// waitForGrant returns once the grant of entry has ended. A thread needs no lock to apply a reply, so the caller may hold any.
func (e *environment) waitForGrant(ctx context.Context, entry entrygrant.Entry) error {
	for watches := (replyWatches{}); e.pollGrant(entry, watches); {
		e.Nodes.grants.SuspendDirectory(entry.DirectoryID)
		if !clock.Sleep(ctx, grantPollInterval) {
			return fmt.Errorf("wait for the timeout of the kernel's entry %q: %w", entry.Name, ctx.Err())
		}
	}
	return nil
}

// WaitForGrants returns once the earlier grants of the entries of directory have ended.
func (r *Resolver) WaitForGrants(ctx context.Context, directory *Node) error {
	for _, entry := range r.Nodes.grants.AppendGrants(nil, directory.ID) {
		if err := r.waitForGrant(ctx, entry); err != nil {
			return err
		}
	}
	return nil
}

// prepareMove precedes each reply that can move the kernel's entry from name. moved is the node that the table has or had there, or nil.
func (e *environment) prepareMove(ctx context.Context, name nodeName, moved *Node) error {
	e.Nodes.stopGrants(moved)
	for _, entry := range e.Nodes.grants.AppendGrants(nil, name.parentID) {
		if entry.Name != name.name {
			continue
		}
		if err := e.waitForGrant(ctx, entry); err != nil {
			return err
		}
	}
	return nil
}

// countLookup notes a lookup of the directory n, and reports whether its lookups are frequent enough for a grant.
func (t *Table) countLookup(n *Node) bool {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n.hasNewChange.Swap(false) || now.Sub(n.grant.lastLookupTime) > maxGrantLookupInterval {
		n.grant.recentLookupCount = 0
	}
	n.grant.recentLookupCount, n.grant.lastLookupTime = n.grant.recentLookupCount+1, now
	return n.grant.recentLookupCount >= minGrantLookupCount && !n.grant.mayMove
}

// addGrant reports whether it has recorded a grant of n under name.
func (t *Table) addGrant(name nodeName, n *Node, threadID uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isAtName := t.bindings[name] == n && n.isInstantiated.Load() && !n.grant.mayMove
	if !isAtName || !t.grants.AddGrant(entrygrant.Entry{DirectoryID: name.parentID, NodeID: n.ID, Name: name.name}, threadID) {
		n.grant.recentLookupCount = 0 // Each attempt costs an inspection.
		return false
	}
	n.grant.name, n.grant.sequence, t.lastGrantedNodes[name] = name, t.grantCount.Add(1), n
	n.grantParentID.Store(name.parentID)
	return true
}

// stopGrants accepts nil.
func (t *Table) stopGrants(n *Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n != nil {
		n.grant.mayMove = true
	}
}

// findLastGrant returns the node that has got the last grant of name, or nil if the grant was among the first grantCount of the table.
func (t *Table) findLastGrant(name nodeName, grantCount uint64) *Node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if granted := t.lastGrantedNodes[name]; granted != nil && granted.grant.sequence > grantCount {
		return granted
	}
	return nil
}

// forgetGrantsLocked follows the kernel's last reference to n.
func (t *Table) forgetGrantsLocked(n *Node) {
	if t.lastGrantedNodes[n.grant.name] == n {
		delete(t.lastGrantedNodes, n.grant.name)
	}
	t.grants.ForgetDirectory(n.ID)
}
