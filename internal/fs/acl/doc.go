// Package acl encodes and evaluates POSIX access control lists, with the rules of Linux.
//
// An inode's access ACL decides who may use it. A directory's default ACL becomes the access ACL of each new entry.
// A List has these entries, in order: the owner, named users, the owning group, named groups, the mask, and others.
// The mask limits all entries between the owner and itself, and is required if any of them has a name.
//
// Three entries of an access ACL are the permission bits of the mode: the owner, the mask and others. An Extension
// is the rest of the ACL. Storing only that makes chmod change the mask, and no ACL can disagree with its mode.
//
// The package performs no I/O. See journal/design/access-control-lists.md.
package acl
