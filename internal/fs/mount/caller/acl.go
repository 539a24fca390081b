package caller

import "bytes"

// IsReadingACL reports whether the GETXATTR request of threadID is known to pass an ACL to a program, and not to a
// permission check. Both requests are equal, and one call can make both, so this reads the kernel's stack.
func (i *Inspector) IsReadingACL(threadID uint32) bool {
	stack := i.readStack(threadID, "fuse_getxattr")
	// The absence of fuse_permission would prove nothing, because it can end in a tail call. Linux 6.2 has replaced the second function.
	return bytes.Contains(stack, []byte("do_get_acl")) || bytes.Contains(stack, []byte("posix_acl_xattr_get"))
}
