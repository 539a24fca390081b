package treecopy

import (
	"context"
	"encoding/binary"
	"errors"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// localInode implements writableInode.
type localInode struct{ descriptor }

func (i localInode) getAttributes(ctx context.Context) (*fs.Attributes, error) {
	found, err := i.findEntry(ctx, "")
	if err != nil {
		return nil, err
	}
	return found.Attributes, nil
}

func (i localInode) getOrigin(ctx context.Context) (fs.Origin, error) {
	return i.readOrigin(ctx, fs.OriginXattrName)
}

func (i localInode) getRootOrigin(ctx context.Context) (fs.Origin, error) {
	return i.readOrigin(ctx, fs.RootOriginXattrName)
}

func (i localInode) readOrigin(ctx context.Context, xattrName string) (origin fs.Origin, _ error) {
	value := make([]byte, binary.Size(origin))
	switch length, err := unix.Getxattr(i.getPath(), xattrName, value); {
	case err == nil && length == len(value):
		_, err = binary.Decode(value, binary.NativeEndian, &origin)
		return origin, err
	case isMountOutage(err) || errors.Is(err, unix.ESTALE):
		return origin, err
	}
	attributes, err := i.getAttributes(ctx)
	return fs.Origin{IsImmutable: err == nil && attributes.IsImmutable}, err
}

func (i localInode) readSymlink(context.Context) (string, error) { return i.readLink("") }

func (i localInode) listXattrs(context.Context) ([]string, error) {
	encodedNames, err := readSizedValue(func(destination []byte) (int, error) { return unix.Listxattr(i.getPath(), destination) })
	if errors.Is(err, unix.EOPNOTSUPP) {
		return nil, nil
	}
	return strings.FieldsFunc(string(encodedNames), func(character rune) bool { return character == 0 }), err
}

func (i localInode) getXattr(_ context.Context, name string) ([]byte, error) {
	return readSizedValue(func(destination []byte) (int, error) { return unix.Getxattr(i.getPath(), name, destination) })
}

// readSizedValue calls read for the length, and then for the value.
func readSizedValue(read func(destination []byte) (int, error)) ([]byte, error) {
	length, err := read(nil)
	if err != nil || length == 0 {
		return nil, err
	}
	value := make([]byte, length)
	length, err = read(value)
	return value[:max(length, 0)], err
}

func (i localInode) setAttributes(_ context.Context, changes fs.AttributeChanges) (err error) {
	if changes.UserID != nil {
		err = unix.Chown(i.getPath(), int(*changes.UserID), int(*changes.GroupID))
	}
	if changes.Mode != nil && err == nil {
		err = unix.Chmod(i.getPath(), *changes.Mode&^unix.S_IFMT)
	}
	if changes.AccessTime != nil && err == nil {
		// Only a 32-bit time_t can overflow, which the check of the result would report.
		accessTime, _ := unix.TimeToTimespec(*changes.AccessTime)
		modifyTime := unix.Timespec{Nsec: unix.UTIME_OMIT}
		if changes.ModifyTime != nil {
			modifyTime, _ = unix.TimeToTimespec(*changes.ModifyTime)
		}
		err = unix.UtimesNano(i.getPath(), []unix.Timespec{accessTime, modifyTime})
	}
	return err
}

func (i localInode) setXattr(_ context.Context, name, value string) error {
	return unix.Setxattr(i.getPath(), name, []byte(value), 0)
}

func (i localInode) removeXattr(_ context.Context, name string) error {
	return unix.Removexattr(i.getPath(), name)
}

func (i localInode) setImmutable(context.Context) error {
	const immutableFlag = 0x10 // FS_IMMUTABLE_FL
	opened, err := i.reopenFile("")
	if err != nil {
		return err
	}
	defer opened.Close()
	flags, err := unix.IoctlGetUint32(int(opened.Fd()), unix.FS_IOC_GETFLAGS)
	if err != nil {
		return err
	}
	return unix.IoctlSetPointerInt(int(opened.Fd()), unix.FS_IOC_SETFLAGS, int(flags|immutableFlag))
}
