package treecopy

// Nothing reveals whether another client has a file of Nereid open, whose later writes a replacement would lose.
// With Options.KeepsNewer, an older file therefore keeps its inode, and one transaction gives it the bytes and the metadata.
// That would crash a process that runs the file, so the path of a program fails instead.

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
)

// errNotOverwritable is wrapped together with its cause.
var errNotOverwritable = errors.New("the older destination cannot be overwritten, and its replacement could lose another client's writes, so remove it or copy it without --update")

// keepsInode reports whether t.existing must not be replaced.
func (c *copier) keepsInode(ctx context.Context, t task) (bool, error) {
	if !c.KeepsNewer || t.existing == nil || !t.existing.IsRegular() {
		return false, nil
	}
	origin, err := getOrigin(ctx, t.destinationParent, t.existing)
	return origin.Inode != 0, convertDestinationError(err)
}

// convertDestinationError takes an error of a call on a listed entry of the destination.
func convertDestinationError(err error) error {
	if _, isOfSource := errors.AsType[sourceError](err); isOfSource {
		return err
	}
	for _, cause := range []error{syscall.ENOENT, syscall.ESTALE, syscall.EAGAIN, errSourceChanged} {
		if errors.Is(err, cause) {
			return errDestinationChanged
		}
	}
	return err
}

func (c *copier) overwriteInode(ctx context.Context, t task, expected metadata, writeContent func(writeFunction) error) (*entry, error) {
	// The commit depends on the ctime of this state, which covers the bytes, the metadata and the names.
	current, err := t.destinationParent.findEntry(ctx, t.name)
	if err != nil {
		return nil, convertDestinationError(err)
	} else if !current.isSameInode(t.existing) || !current.ModifyTime.Before(t.source.ModifyTime) {
		return nil, errDestinationChanged
	}
	switch nameCount := c.survey.countNames(t); {
	case !t.source.IsRegular():
		return nil, fmt.Errorf("the source is no regular file: %w", errNotOverwritable)
	case current.LinkCount > nameCount:
		return nil, fmt.Errorf("%d of the %d names of the destination are not names of its source: %w", current.LinkCount-nameCount, current.LinkCount, errNotOverwritable)
	case current.UserID != expected.UserID && current.UserID != 0: // That user may have it open, and would read and write the copy.
		return nil, fmt.Errorf("the destination belongs to user %d, expected user %d or root: %w", current.UserID, expected.UserID, errNotOverwritable)
	}
	if isProgram, err := isProgramFile(ctx, t.destinationParent, current); err != nil {
		return nil, fmt.Errorf("read the older destination: %w", convertDestinationError(err))
	} else if isProgram {
		return nil, fmt.Errorf("the destination is a program or a library, which a process on any worker may be running: %w", errNotOverwritable)
	}
	actual, err := c.filter.readMetadata(ctx, t.destinationParent, current)
	if err == nil {
		err = writeTransaction(ctx, t.destinationParent, current, expected.Size, computeMetadataChange(actual, expected), writeContent)
	}
	if err != nil {
		return nil, fmt.Errorf("overwrite the older destination: %w", convertDestinationError(err))
	}
	return current.withMetadata(expected), nil
}

// isProgramFile reports an ELF file, whose pages a process maps, or an executable script, which a shell reads while it runs.
// The mode alone decides for a file that the caller may not read.
func isProgramFile(ctx context.Context, parent directory, child *entry) (bool, error) {
	const elfMagic, scriptMagic = "\x7fELF", "#!"
	isExecutable := child.Mode&0o111 != 0
	opened, err := parent.openFile(ctx, child)
	if errors.Is(err, syscall.EACCES) {
		return isExecutable, nil
	} else if err != nil {
		return false, err
	}
	defer opened.Close(ctx)
	header := make([]byte, len(elfMagic))
	if _, err := opened.ReadAt(ctx, header, 0); err != nil {
		return false, err
	}
	return string(header) == elfMagic || isExecutable && string(header[:len(scriptMagic)]) == scriptMagic, nil
}

func writeTransaction(ctx context.Context, parent writableDirectory, child *entry, size int64, change fs.MetadataChange, writeContent func(writeFunction) error) error {
	output, err := parent.beginOverwrite(ctx, child)
	if err != nil {
		return err
	}
	defer output.abort()
	if err := output.Truncate(ctx, 0); err != nil {
		return err
	}
	if err := writeContent(func(data []byte, offset int64) error { return output.WriteAt(ctx, data, offset) }); err != nil {
		return err
	}
	if err := output.Truncate(ctx, size); err != nil {
		return err
	}
	return output.commit(ctx, change)
}

func computeMetadataChange(actual, expected metadata) fs.MetadataChange {
	change := fs.MetadataChange{ExpectedChangeTime: actual.ChangeTime, Mode: expected.Mode, AccessTime: expected.AccessTime, ModifyTime: expected.ModifyTime}
	if actual.UserID != expected.UserID || actual.GroupID != expected.GroupID {
		change.UserID, change.GroupID = &expected.UserID, &expected.GroupID
	}
	for name := range actual.xattrs {
		if _, isKept := expected.xattrs[name]; !isKept {
			change.Xattrs = append(change.Xattrs, fs.XattrChange{Name: []byte(name), IsRemoved: true})
		}
	}
	for name, value := range expected.xattrs {
		if former, exists := actual.xattrs[name]; !exists || former != value || name == capabilityXattrName { // The write removes the capability.
			change.Xattrs = append(change.Xattrs, fs.XattrChange{Name: []byte(name), Value: []byte(value)})
		}
	}
	return change
}
