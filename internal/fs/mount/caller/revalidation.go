package caller

import "bytes"

// IsRevalidating reports whether the LOOKUP request of threadID is known to check an entry that the kernel has cached.
// The request equals a first lookup, so this reads the kernel's stack, which needs CAP_SYS_ADMIN.
func (i *Inspector) IsRevalidating(threadID uint32) bool {
	// A signal can wake the thread for an instant, in which it shows no stack.
	const maxReadCount = 3
	for range maxReadCount {
		if _, err := i.readSystemCall(threadID); err != nil {
			return false
		}
		stack, err := readFile(threadFile{threadID, "stack"})
		if bytes.Contains(stack, []byte("fuse_dentry_revalidate")) {
			return true
		} else if err != nil || bytes.Contains(stack, []byte("fuse_lookup")) {
			return false
		}
	}
	return false
}
