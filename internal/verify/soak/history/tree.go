package history

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/anishathalye/porcupine"
)

// A modeled tree has DirectoryCount directories that can have entries, with NameCount names each.
const (
	DirectoryCount = 4
	NameCount      = 4
)

// Object identifies a file or a directory. The zero value means none.
type Object struct {
	// ID is unique in the tree. The directories that can have entries have
	// their index as ID, and the root has 0.
	ID          uint16
	IsDirectory bool
}

// GetDirectory returns the directory with the given index.
func GetDirectory(index int) Object { return Object{ID: uint16(index), IsDirectory: true} }

func (o Object) exists() bool { return o != Object{} }

func (o Object) String() string {
	switch {
	case o.IsDirectory:
		return fmt.Sprintf("d%d", o.ID)
	case o.exists():
		return fmt.Sprintf("f%d", o.ID)
	default:
		return "-"
	}
}

// Entry is a name in a directory, both as indexes.
type Entry struct{ Directory, Name int }

// Tree holds the object of each entry.
type Tree [DirectoryCount][NameCount]Object

// Listing holds the dirent type of each name of a directory, or 0 if it is absent.
type Listing [NameCount]uint8

// TreeKind is a call on a tree.
type TreeKind string

// The kinds of calls, with the fields of TreeOperation that each uses.
const (
	Create          TreeKind = "create"           // Entry, Object; exclusive, of a file or a directory
	Link            TreeKind = "link"             // Entry, Object
	Unlink          TreeKind = "unlink"           // Entry
	RemoveDirectory TreeKind = "rmdir"            // Entry
	Rename          TreeKind = "rename"           // Entry, Target
	RenameNoReplace TreeKind = "rename-noreplace" // Entry, Target
	Exchange        TreeKind = "exchange"         // Entry, Target
	Lookup          TreeKind = "lookup"           // Entry; the result is Object
	CountLinks      TreeKind = "count-links"      // Object, a file; the result is LinkCount
	List            TreeKind = "list"             // Entry.Directory; the result is Listing
	Snapshot        TreeKind = "snapshot"         // the result is Tree
)

// TreeOperation is one call on a tree.
type TreeOperation struct {
	Call
	Kind          TreeKind
	Entry, Target Entry
	Object        Object
	LinkCount     int
	Listing       Listing
	Tree          Tree
	// mayHaveKernelError is set by CheckTree.
	mayHaveKernelError bool
}

func (o TreeOperation) String() string {
	prefix := fmt.Sprintf("%v %s", o.Call, o.Kind)
	switch {
	case o.isRename():
		return fmt.Sprintf("%s %v to %v", prefix, o.Entry, o.Target)
	case o.Kind == CountLinks:
		return fmt.Sprintf("%s %v = %d", prefix, o.Object, o.LinkCount)
	case o.Kind == List:
		return fmt.Sprintf("%s d%d = %v", prefix, o.Entry.Directory, o.Listing)
	case o.Kind == Snapshot:
		return fmt.Sprintf("%s = %v", prefix, o.Tree)
	default:
		return fmt.Sprintf("%s %v %v", prefix, o.Entry, o.Object)
	}
}

func (o TreeOperation) isRename() bool {
	return o.Kind == Rename || o.Kind == RenameNoReplace || o.Kind == Exchange
}

func (o TreeOperation) isReadOnly() bool {
	return o.Kind == Lookup || o.Kind == CountLinks || o.Kind == List || o.Kind == Snapshot
}

// CheckTree checks that the calls on a tree are linearizable, errors included.
func CheckTree(initial Tree, operations []TreeOperation) error {
	var recorded []porcupine.Operation
	for _, operation := range operations {
		returnTime := int64(operation.End)
		operation.mayHaveKernelError = operation.hasKernelError(operations)
		if operation.IsIndeterminate() {
			if operation.isReadOnly() {
				continue
			}
			// Ordering the call last is the same as it having no effect.
			returnTime = never
		}
		recorded = append(recorded, porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: returnTime})
	}
	return checkLinearizable(initial, recorded, stepTree)
}

func stepTree(tree Tree, operation TreeOperation) []Tree {
	errnos := tree.listErrnos(operation)
	switch {
	case operation.IsIndeterminate() && len(errnos) > 0:
		return []Tree{tree}
	case operation.Err != nil && !operation.IsIndeterminate():
		// For ENOTEMPTY, the target must be a directory that can once have been an ancestor of the source.
		target := tree.getSlot(operation.Target)
		if operation.mayHaveKernelError && (!errors.Is(operation.Err, syscall.ENOTEMPTY) || target.IsDirectory && target.ID < DirectoryCount) {
			return []Tree{tree}
		}
		return allowIf(slices.ContainsFunc(errnos, func(errno error) bool { return errors.Is(operation.Err, errno) }), tree)
	case len(errnos) > 0:
		return nil
	}

	object, target := tree.getSlot(operation.Entry), tree.getSlot(operation.Target)
	switch operation.Kind {
	case Create, Link:
		*object = operation.Object
	case Unlink, RemoveDirectory:
		*object = Object{}
	case Rename, RenameNoReplace:
		if *object != *target {
			*object, *target = Object{}, *object
		}
	case Exchange:
		*object, *target = *target, *object
	case Lookup:
		return allowIf(*object == operation.Object, tree)
	case CountLinks:
		return allowIf(len(tree.findEntries(operation.Object)) == operation.LinkCount, tree)
	case List:
		return allowIf(tree.getListing(operation.Entry.Directory) == operation.Listing, tree)
	case Snapshot:
		return allowIf(tree == operation.Tree, tree)
	}
	return []Tree{tree}
}

// listErrnos returns each error that POSIX permits for operation. The operation must succeed if there is none.
func (t *Tree) listErrnos(operation TreeOperation) (errnos []error) {
	addIf := func(condition bool, errno syscall.Errno) {
		if condition {
			errnos = append(errnos, errno)
		}
	}
	object, target := *t.getSlot(operation.Entry), *t.getSlot(operation.Target)
	switch operation.Kind {
	case Create, Link:
		addIf(object.exists(), syscall.EEXIST)
		addIf(t.isRemoved(operation.Entry.Directory), syscall.ENOENT)
		addIf(operation.Kind == Link && len(t.findEntries(operation.Object)) == 0, syscall.ENOENT)
	case Unlink:
		addIf(!object.exists(), syscall.ENOENT)
		addIf(object.IsDirectory, syscall.EISDIR)
	case RemoveDirectory:
		addIf(!object.exists(), syscall.ENOENT)
		addIf(object.exists() && !object.IsDirectory, syscall.ENOTDIR)
		addIf(t.hasEntries(object), syscall.ENOTEMPTY)
	case Lookup:
		addIf(!object.exists(), syscall.ENOENT)
	case List:
		// A removed directory can also be listed as empty.
		addIf(operation.Err != nil && t.isRemoved(operation.Entry.Directory), syscall.ENOENT)
	case Rename, RenameNoReplace, Exchange:
		addIf(!object.exists() || t.isRemoved(operation.Target.Directory), syscall.ENOENT)
		addIf(t.isWithin(operation.Target.Directory, object), syscall.EINVAL)
		addIf(operation.Kind == RenameNoReplace && target.exists(), syscall.EEXIST)
		if operation.Kind == Exchange {
			addIf(!target.exists(), syscall.ENOENT)
			addIf(t.isWithin(operation.Entry.Directory, target), syscall.EINVAL)
		} else if target.exists() && target != object {
			addIf(object.IsDirectory && !target.IsDirectory, syscall.ENOTDIR)
			addIf(!object.IsDirectory && target.IsDirectory, syscall.EISDIR)
			addIf(t.hasEntries(target), syscall.ENOTEMPTY)
		}
	case CountLinks:
	}
	return errnos
}

func (t *Tree) getSlot(entry Entry) *Object { return &t[entry.Directory][entry.Name] }

func (t *Tree) findEntries(object Object) (entries []Entry) {
	for directory := range t {
		for name := range t[directory] {
			if t[directory][name] == object {
				entries = append(entries, Entry{directory, name})
			}
		}
	}
	return entries
}

func (t *Tree) isRemoved(directory int) bool {
	return directory != 0 && len(t.findEntries(GetDirectory(directory))) == 0
}

func (t *Tree) hasEntries(object Object) bool {
	return object.IsDirectory && object.ID < DirectoryCount && t[object.ID] != [NameCount]Object{}
}

// isWithin reports whether directory is ancestor or one of its descendants.
func (t *Tree) isWithin(directory int, ancestor Object) bool {
	if GetDirectory(directory) == ancestor {
		return true
	}
	entries := t.findEntries(GetDirectory(directory))
	return len(entries) > 0 && t.isWithin(entries[0].Directory, ancestor)
}

func (t *Tree) getListing(directory int) (listing Listing) {
	for name, object := range t[directory] {
		if object.IsDirectory {
			listing[name] = syscall.DT_DIR
		} else if object.exists() {
			listing[name] = syscall.DT_REG
		}
	}
	return listing
}
