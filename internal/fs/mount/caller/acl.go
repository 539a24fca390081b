package caller

import "bytes"

// IsReadingACL reports whether the GETXATTR request of threadID is known to pass an ACL to a program, and not to a
// permission check. Both requests are equal, and one call can make both, so this reads the kernel's stack.
func (i *Inspector) IsReadingACL(threadID uint32) bool {
	stack := i.readStack(threadID, "fuse_getxattr")
	return stack != nil && !bytes.Contains(stack, []byte("fuse_permission"))
}
