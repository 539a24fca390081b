package dentry

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

const lookupRetryInterval = time.Millisecond

// errRebound means that a lookup has overlapped a change of its name. Its result must not replace the node that others have opened.
var errRebound = errors.New("the name has been bound to another node")

// Entry is the result of a lookup. Its Node has one more kernel reference, which the caller forgets if it sends no reply.
type Entry struct {
	Node       *Node
	Attributes *fs.Attributes
	// IsRepeated reports that Attributes are the attributes of the last reply, which must be sent as they are.
	IsRepeated bool
}

// repeatEntry returns an Entry of n that needs no read of the store.
func (t *Table) repeatEntry(n *Node) Entry {
	t.addReference(n)
	return Entry{Node: n, Attributes: n.LastAttributes.Load(), IsRepeated: true}
}

// LookUp serves a LOOKUP of threadID.
func (r *Resolver) LookUp(ctx context.Context, threadID uint32, parent *Node, component string) (Entry, error) {
	r.Nodes.grants.RecordRequest(threadID)
	name := nodeName{parent.ID, component}
	if move := r.submounts.findFileMove(threadID); move != nil && (move.oldName == name || move.newName == name) {
		return r.submounts.answerMoveLookup(ctx, move, parent, component)
	}
	for {
		if entry, err := r.attemptLookup(ctx, threadID, parent, name); !errors.Is(err, errRebound) {
			return entry, err
		}
		if !clock.Sleep(ctx, lookupRetryInterval) {
			return Entry{}, ctx.Err()
		}
	}
}

// InterceptLookups makes hook follow each read of a name from the store. Tests delay a result with it.
func (r *Resolver) InterceptLookups(hook func(name string)) { r.afterLookupRead.Store(&hook) }

func (r *Resolver) attemptLookup(ctx context.Context, threadID uint32, parent *Node, name nodeName) (Entry, error) {
	bound, last := r.Nodes.findLastBinding(name)
	previous, move := getBindingVersion(bound), bound.findMove(name)
	attributes, err := r.lookUpName(ctx, threadID, parent, name.name, bound)
	if hook := r.afterLookupRead.Load(); hook != nil {
		(*hook)(name.name)
	}
	r.formerParents.Delete(threadID)
	// df finds a temporary name in the mount table.
	if bound != nil && bound.IsRegular && fs.GetErrno(err) == unix.ENOENT && name.name == getTemporaryName(bound) {
		if entry, isCached := r.submounts.repeatFileEntry(bound); isCached {
			return entry, nil
		}
	}
	move = cmp.Or(move, bound.findMove(name))
	if entry, isServed, err := r.serveDuringMove(ctx, threadID, parent, move, attributes); isServed {
		return entry, err
	}
	var kept *Node
	var isMoveDeferred bool
	if isDefinite(err) {
		var keepError error
		kept, keepError = r.submounts.keepSubmounts(ctx, threadID, parent, name, previous, attributes)
		if isMoveDeferred = errors.Is(keepError, errMoveDeferred); !isMoveDeferred {
			err = cmp.Or(keepError, err)
		}
	}
	if isDefinite(err) && !isNodeOf(bound, attributes) {
		err = cmp.Or(r.submounts.keepFileMounts(ctx, name, last, attributes), err)
	}
	move, isLate := r.isLateRevalidation(threadID, name, last)
	if entry, isServed, err := r.serveDuringMove(ctx, threadID, parent, move, attributes); isServed {
		return entry, err
	}
	if isLate && move == nil && !isNodeOf(last, attributes) {
		err = ErrKeepEntry
	}
	if errors.Is(err, errRebound) {
		return Entry{}, err
	}
	if err != nil {
		r.lastLookups.record(threadID, name, nil, r.Nodes.grantCount.Load())
		r.pathWalks.recordLookup(threadID, parent, nil, nil)
		return Entry{}, err
	}
	r.lastLookups.record(threadID, name, attributes, r.Nodes.grantCount.Load())
	if bound != nil && attributes.IsDirectory() {
		r.prefetchChangedNames(ctx, threadID, bound, name.name)
	}
	var found *Node
	switch {
	case isMoveDeferred:
		r.Nodes.addReference(kept)
		found = kept
	case kept != nil && attributes.IsDirectory():
		// Another lookup may have moved it on. A new node would detach its mounts.
		found = r.Nodes.lookUpBound(name, kept)
	default:
		found = r.chooseNode(threadID, parent, name, previous, attributes)
	}
	if found == nil {
		return Entry{}, errRebound
	}
	r.Nodes.retainFIFO(found, attributes)
	r.pathWalks.recordLookup(threadID, parent, found, attributes)
	return Entry{Node: found, Attributes: attributes}, nil
}

// isDefinite reports whether a lookup with the result err has shown whether its name exists.
func isDefinite(err error) bool { return err == nil || fs.GetErrno(err) == unix.ENOENT }

// isNodeOf reports whether attributes belong to n. Both may be nil.
func isNodeOf(n *Node, attributes *fs.Attributes) bool {
	return n != nil && attributes != nil && n.Inode == attributes.Inode
}

// chooseNode is Table.lookUp, with a separate node if threadID is an appender.
func (r *Resolver) chooseNode(threadID uint32, parent *Node, name nodeName, previous bindingVersion, attributes *fs.Attributes) *Node {
	// An unbound name gets a new node regardless, so a scan inspects nobody. Among
	// appenders a name is often unbound, because the kernel forgets replaced nodes.
	mayHaveAppender := attributes.IsRegular() && (previous.node != nil || parent.hasAppenders.Load())
	if mayHaveAppender && r.isOpeningForAppend(threadID) {
		parent.hasAppenders.Store(true)
		found := r.Nodes.lookUp(name, previous, attributes.Inode, true, threadID)
		if found == nil || !r.submounts.replacesMountPoint(name, found) {
			return found
		}
		r.Nodes.Forget(found.ID, 1)
	}
	return r.Nodes.lookUp(name, previous, attributes.Inode, attributes.IsRegular(), 0)
}

func (r *Resolver) isOpeningForAppend(threadID uint32) bool {
	flags, isOpening := r.Inspector.GetOpenFlags(threadID)
	return isOpening && flags&(unix.O_APPEND|unix.O_ACCMODE) == unix.O_APPEND|unix.O_WRONLY
}
