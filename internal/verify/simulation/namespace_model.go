package simulation

import (
	"fmt"
	"slices"
	"strconv"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

// inodeTag identifies an inode in the model, which cannot know the number that a
// call with an unknown outcome allocated. The inode stores it as its group ID.
type inodeTag uint16

// The tags up to lastTopTag belong to the directories that exist throughout.
const lastTopTag inodeTag = 5

func (t inodeTag) isDirectory() bool { return t%2 == 1 }

// location is a one-letter name in a directory.
type location struct {
	directory inodeTag
	name      byte
}

func (l location) String() string { return fmt.Sprintf("%d/%c", l.directory, l.name) }

// namespace is a state that holds the sorted entries, each as directory<<24 | name<<16 | tag.
type namespace state

func unpackEntry(entry uint64) (location, inodeTag) {
	return location{inodeTag(entry >> 24), byte(entry >> 16)}, inodeTag(entry)
}

func (n namespace) listEntries(yield func(location, inodeTag) bool) {
	for _, entry := range n {
		if !yield(unpackEntry(entry)) {
			return
		}
	}
}

// findTag returns 0 if the name is unused.
func (n namespace) findTag(target location) inodeTag {
	for entryLocation, tag := range n.listEntries {
		if entryLocation == target {
			return tag
		}
	}
	return 0
}

// setEntry returns a copy in which target names tag, or nothing if tag is 0.
func (n namespace) setEntry(target location, tag inodeTag) namespace {
	prefix := uint64(target.directory)<<8 | uint64(target.name)
	changed := slices.DeleteFunc(slices.Clone(n), func(entry uint64) bool { return entry>>16 == prefix })
	if tag != 0 {
		changed = append(changed, prefix<<16|uint64(tag))
		slices.Sort(changed)
	}
	return changed
}

// findParent returns a directory that names child, or 0.
func (n namespace) findParent(child inodeTag) inodeTag {
	for entryLocation, tag := range n.listEntries {
		if tag == child {
			return entryLocation.directory
		}
	}
	return 0
}

func (n namespace) isLinked(tag inodeTag) bool { return tag <= lastTopTag || n.findParent(tag) != 0 }

func (n namespace) isAncestor(ancestor, directory inodeTag) bool {
	return directory != 0 && (directory == ancestor || n.isAncestor(ancestor, n.findParent(directory)))
}

func (n namespace) formatListing(directory inodeTag) (listing string) {
	for entryLocation, tag := range n.listEntries {
		if entryLocation.directory == directory {
			listing += formatEntry(string(entryLocation.name), tag)
		}
	}
	return listing
}

func formatEntry(name string, tag inodeTag) string { return name + "=" + strconv.Itoa(int(tag)) + " " }

func (n namespace) countLinks(target inodeTag) (linkCount int) {
	if target.isDirectory() && n.isLinked(target) {
		linkCount = 2
	}
	for entryLocation, tag := range n.listEntries {
		if tag.isDirectory() && entryLocation.directory == target || !tag.isDirectory() && tag == target {
			linkCount++
		}
	}
	return linkCount
}

// checkRemovable returns the error with which a call that expects a directory, or a file, refuses to remove tag.
func (n namespace) checkRemovable(tag inodeTag, expectsDirectory bool) syscall.Errno {
	switch {
	case expectsDirectory && !tag.isDirectory():
		return syscall.ENOTDIR
	case !expectsDirectory && tag.isDirectory():
		return syscall.EISDIR
	case n.formatListing(tag) != "":
		return syscall.ENOTEMPTY
	}
	return 0
}

type namespaceAction string

const (
	actionCreate          namespaceAction = "create"
	actionMakeDirectory   namespaceAction = "mkdir"
	actionLink            namespaceAction = "link"
	actionUnlink          namespaceAction = "unlink"
	actionRemoveDirectory namespaceAction = "rmdir"
	actionRename          namespaceAction = "rename"
	actionLookup          namespaceAction = "lookup"
	actionList            namespaceAction = "list"
	actionCountLinks      namespaceAction = "nlink"
)

type namespaceOperation struct {
	action namespaceAction
	target location
	// inode is the directory of target, or the inode of tag for actionCountLinks.
	inode uint64
	// tag is the inode that the call creates, links or inspects.
	tag inodeTag
	// source and flags belong to a rename.
	source location
	flags  uint32
}

func (o namespaceOperation) String() string {
	if o.action == actionRename {
		return fmt.Sprintf("rename %v to %v flags %d", o.source, o.target, o.flags)
	}
	if o.action == actionCountLinks {
		return fmt.Sprintf("nlink of tag %d", o.tag)
	}
	return fmt.Sprintf("%s %v tag %d", o.action, o.target, o.tag)
}

func (o namespaceOperation) getInode() uint64 { return o.inode }

func (o namespaceOperation) isReadOnly() bool {
	return o.action == actionLookup || o.action == actionList || o.action == actionCountLinks
}

func (o namespaceOperation) apply(before state) (state, string) {
	n := namespace(before)
	switch existing := n.findTag(o.target); {
	case o.action == actionCountLinks:
		return before, strconv.Itoa(n.countLinks(o.tag))
	case !n.isLinked(o.target.directory), o.action == actionLookup && existing == 0:
		return before, syscall.ENOENT.Error()
	case o.action == actionLookup:
		return before, strconv.Itoa(int(existing))
	case o.action == actionList:
		return before, n.formatListing(o.target.directory)
	}
	after, errno := o.applyChange(n)
	if errno != 0 {
		return before, errno.Error()
	}
	return state(after), ""
}

func (o namespaceOperation) applyChange(n namespace) (namespace, syscall.Errno) {
	existing, removes := n.findTag(o.target), o.action == actionUnlink || o.action == actionRemoveDirectory
	switch {
	case o.action == actionRename:
		return o.applyRename(n)
	case removes && existing == 0:
		return nil, syscall.ENOENT
	case removes:
		return n.setEntry(o.target, 0), n.checkRemovable(existing, o.action == actionRemoveDirectory)
	case existing != 0:
		return nil, syscall.EEXIST
	case o.action == actionLink && !n.isLinked(o.tag):
		return nil, syscall.ENOENT
	}
	return n.setEntry(o.target, o.tag), 0
}

// applyRename makes its checks in the order of Linux.
func (o namespaceOperation) applyRename(n namespace) (namespace, syscall.Errno) {
	moved, replaced, isExchange := n.findTag(o.source), n.findTag(o.target), o.flags == fs.RenameExchange
	switch {
	case moved == 0, isExchange && replaced == 0:
		return nil, syscall.ENOENT
	case o.flags == fs.RenameNoReplace && replaced != 0:
		return nil, syscall.EEXIST
	case n.isAncestor(moved, o.target.directory), isExchange && n.isAncestor(replaced, o.source.directory):
		return nil, syscall.EINVAL
	case n.isAncestor(replaced, o.source.directory):
		return nil, syscall.ENOTEMPTY
	case moved == replaced:
		return n, 0
	case isExchange:
		return n.setEntry(o.target, moved).setEntry(o.source, replaced), 0
	case replaced != 0:
		return n.setEntry(o.target, moved).setEntry(o.source, 0), n.checkRemovable(replaced, moved.isDirectory())
	}
	return n.setEntry(o.target, moved).setEntry(o.source, 0), 0
}
