package caller

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
)

// Credentials are the credentials of a blocked thread that a FUSE request does not carry.
type Credentials struct {
	// GroupIDs are the supplementary groups.
	GroupIDs []uint32

	threadID uint32
	// capabilities is the effective set in the thread's own user namespace.
	capabilities uint64
}

// ReadCredentials returns the credentials of the thread that made a request as userID and groupID. It fails if
// the thread has other IDs: the kernel then acts for someone else, as overlayfs does for whoever mounted it.
func ReadCredentials(threadID, userID, groupID uint32) (*Credentials, error) {
	content, err := readFile(threadFile{threadID, "status"})
	if err != nil {
		return nil, err
	}
	if !hasFilesystemID(content, "Uid:", userID) || !hasFilesystemID(content, "Gid:", groupID) {
		return nil, fmt.Errorf("%w: thread %d does not have user ID %d and group ID %d", ErrNotInspectable, threadID, userID, groupID)
	}
	credentials := &Credentials{threadID: threadID}
	for _, field := range findFields(content, "Groups:") {
		if groupID, err := strconv.ParseUint(string(field), 10, 32); err == nil {
			credentials.GroupIDs = append(credentials.GroupIDs, uint32(groupID))
		}
	}
	if credentials.capabilities, err = strconv.ParseUint(string(bytes.Join(findFields(content, "CapEff:"), nil)), 16, 64); err != nil {
		return nil, fmt.Errorf("parse the capabilities of thread %d: %w", threadID, err)
	}
	return credentials, nil
}

func hasFilesystemID(status []byte, label string, id uint32) bool {
	const fieldIndex = 3 // It follows the real, effective and saved IDs.
	fields := findFields(status, label)
	return len(fields) > fieldIndex && string(fields[fieldIndex]) == strconv.FormatUint(uint64(id), 10)
}

// HasCapability reports whether the thread has a CAP_* capability in the user namespace of this process.
func (c *Credentials) HasCapability(capability int) bool {
	return c.capabilities&(1<<capability) != 0 && c.SharesUserNamespace()
}

// SharesUserNamespace reports whether the thread is in the user namespace of this process.
func (c *Credentials) SharesUserNamespace() bool {
	// A kernel without user namespaces has neither link.
	ownNamespace, _ := os.Readlink("/proc/self/ns/user")
	namespace, _ := os.Readlink(threadFile{c.threadID, "ns/user"}.getPath())
	return namespace == ownNamespace
}

// HasCapabilityOver reports whether the thread has a CAP_* capability in a user namespace that maps userID and,
// unless it is nil, groupID.
func (c *Credentials) HasCapabilityOver(capability int, userID uint32, groupID *uint32) bool {
	return c.capabilities&(1<<capability) != 0 &&
		(c.HasCapability(capability) || c.isMapped("uid_map", userID) && (groupID == nil || c.isMapped("gid_map", *groupID)))
}

// isMapped reports whether a map of the thread's user namespace, which is not the namespace of this process, contains id.
func (c *Credentials) isMapped(mapName string, id uint32) bool {
	content, _ := readFile(threadFile{c.threadID, mapName})
	for line := range bytes.Lines(content) {
		var innerStart, outerStart, count uint32
		if _, err := fmt.Sscan(string(line), &innerStart, &outerStart, &count); err == nil && id >= outerStart && id-outerStart < count {
			return true
		}
	}
	return false
}
