package treecopy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/acl"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

const (
	// incompleteDirectoryMode is private. Its sticky bit has no other effect than to tell it from the usual private mode. See incomplete.go.
	incompleteDirectoryMode = syscall.S_ISVTX | syscall.S_IRWXU
	privateFileMode         = 0o600
	capabilityXattrName     = "security.capability"
)

// xattrFilter holds the patterns of the extended attributes that are neither copied nor removed.
type xattrFilter []string

func (f xattrFilter) readXattrs(ctx context.Context, source inode) (map[string]string, error) {
	names, err := source.listXattrs(ctx)
	if err != nil {
		return nil, fmt.Errorf("list extended attributes: %w", err)
	}
	xattrs := map[string]string{}
	for _, name := range slices.DeleteFunc(names, f.isOmitted) {
		value, err := source.getXattr(ctx, name)
		if err != nil {
			return nil, fmt.Errorf("read extended attribute %q: %w", name, err)
		}
		xattrs[name] = string(value)
	}
	return xattrs, nil
}

// isOmitted includes the SELinux label, which each machine assigns by its own policy.
func (f xattrFilter) isOmitted(name string) bool {
	return name == "security.selinux" || slices.ContainsFunc(f, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, name) // Options.Validate has checked the pattern.
		return isMatch
	})
}

// metadata is everything that a copy keeps, apart from bytes and links.
type metadata struct {
	*fs.Attributes
	target string
	xattrs map[string]string
	filter xattrFilter
	// isShared marks a directory that another shard may be changing, and will then correct.
	isShared bool
}

func (f xattrFilter) readMetadata(ctx context.Context, parent directory, child *entry) (metadata, error) {
	source, err := parent.openInode(ctx, child)
	if err != nil {
		return metadata{}, err
	}
	defer source.close()
	result := metadata{Attributes: new(*child.Attributes), filter: f}
	origin, err := source.getOrigin(ctx)
	if err != nil {
		return metadata{}, err
	}
	result.IsImmutable = origin.IsImmutable
	if result.xattrs, err = f.readXattrs(ctx, source); err == nil && child.IsSymlink() {
		result.target, err = source.readSymlink(ctx)
	}
	return result, err
}

// withMetadata returns e as it is once it has its bytes and m.
func (e *entry) withMetadata(m metadata) *entry {
	attributes := *e.Attributes
	attributes.Mode, attributes.UserID, attributes.GroupID, attributes.Size, attributes.ModifyTime = m.Mode, m.UserID, m.GroupID, m.Size, m.ModifyTime
	return &entry{name: e.name, Attributes: &attributes, filesystemID: e.filesystemID}
}

// checkAttributes fails unless actual has the mode, the owner and the modification time of m. A read can change the access time.
func (m metadata) checkAttributes(actual *fs.Attributes) error {
	switch {
	case actual.UserID != m.UserID || actual.GroupID != m.GroupID:
		return fmt.Errorf("the destination has owner %d:%d, expected %d:%d", actual.UserID, actual.GroupID, m.UserID, m.GroupID)
	case actual.Mode != m.Mode && !m.IsSymlink():
		return fmt.Errorf("the destination has mode %#o, expected %#o", actual.Mode, m.Mode)
	case !actual.ModifyTime.Equal(m.ModifyTime):
		return fmt.Errorf("the destination has modification time %s, expected %s", actual.ModifyTime.Format(time.RFC3339Nano), m.ModifyTime.Format(time.RFC3339Nano))
	default:
		return nil
	}
}

// applyTo gives destination the metadata m. It changes nothing if destination already has it.
func (m metadata) applyTo(ctx context.Context, destination writableInode) error {
	current, err := destination.getAttributes(ctx)
	if err != nil {
		return err
	}
	// The owner comes first, because its change clears the set-ID bits and security.capability.
	if current.UserID != m.UserID || current.GroupID != m.GroupID {
		if err := destination.setAttributes(ctx, fs.AttributeChanges{UserID: &m.UserID, GroupID: &m.GroupID}); err != nil {
			return fmt.Errorf("set owner %d:%d: %w", m.UserID, m.GroupID, err)
		}
	}
	currentXattrs, err := m.filter.readXattrs(ctx, destination)
	if err != nil {
		return err
	}
	if !maps.Equal(currentXattrs, m.xattrs) {
		err = m.replaceXattrs(ctx, destination, current.Mode, currentXattrs)
	} else if m.checkAttributes(current) == nil && !hasIncompleteMarker(current) {
		return nil
	}
	if err != nil {
		return err
	}
	changes := fs.AttributeChanges{AccessTime: &m.AccessTime, ModifyTime: &m.ModifyTime}
	if !m.IsSymlink() {
		changes.Mode = &m.Mode
	}
	if err := destination.setAttributes(ctx, changes); err != nil {
		return fmt.Errorf("set mode and times: %w", err)
	}
	if current, err = destination.getAttributes(ctx); err != nil {
		return err
	}
	if m.isShared {
		current = new(*current)
		current.ModifyTime, current.Mode = m.ModifyTime, current.Mode&^syscall.S_IRWXU|m.Mode&syscall.S_IRWXU
	}
	return m.checkAttributes(current)
}

func (m metadata) replaceXattrs(ctx context.Context, destination writableInode, currentMode uint32, currentXattrs map[string]string) error {
	temporaryMode := currentMode&0o777 | syscall.S_IWUSR
	if currentXattrs[acl.AccessName] != "" && m.xattrs[acl.AccessName] == "" {
		temporaryMode &= syscall.S_IRWXU // The removal of an ACL gives its mask to the group.
	}
	if temporaryMode != currentMode&0o777 {
		if err := destination.setAttributes(ctx, fs.AttributeChanges{Mode: &temporaryMode}); err != nil {
			return fmt.Errorf("permit the change of extended attributes: %w", err)
		}
	}
	for name := range currentXattrs {
		if _, isKept := m.xattrs[name]; !isKept {
			if err := destination.removeXattr(ctx, name); err != nil && fs.GetErrno(err) != syscall.ENODATA {
				return fmt.Errorf("remove extended attribute %q: %w", name, err)
			}
		}
	}
	// The names in "user." precede the access ACL, which can take away the write permission that they need.
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(m.xattrs))) {
		if err := destination.setXattr(ctx, name, m.xattrs[name]); isMountOutage(err) || errors.Is(err, kvclient.ErrUnavailable) {
			return err
		} else if acl.IsName(name) && errors.Is(err, syscall.EOPNOTSUPP) {
			return fmt.Errorf("the destination stores no ACL, as a mount from before 'nereid acl enable': %w", err)
		} else if err != nil {
			// ENOSPC here usually means a limit of one inode, which must not end the whole copy.
			return fmt.Errorf("set extended attribute %q: %v", name, err) //nolint:errorlint // see above
		}
	}
	return nil
}

// editInode calls edit with an existing entry of parent.
func editInode(ctx context.Context, parent writableDirectory, child *entry, edit func(context.Context, writableInode) error) error {
	opened, err := parent.openInode(ctx, child)
	if err != nil {
		return err
	}
	defer opened.close()
	return edit(ctx, opened.(writableInode))
}
