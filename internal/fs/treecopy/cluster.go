package treecopy

import (
	"context"
	"errors"
	"path"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// Cluster is the live filesystem as one caller sees it.
type Cluster struct {
	FileSystem  *fs.FileSystem
	Credentials fs.Credentials
}

// OpenSource returns the location of path, which may lead into a snapshot. It follows a symbolic link.
func (c Cluster) OpenSource(ctx context.Context, path string) (Location, error) {
	snapshot, attributes, err := c.FileSystem.ResolveSnapshotPath(ctx, c.Credentials, path, true)
	if err != nil {
		return Location{}, err
	}
	// The methods that take an entry need only its inode.
	location := c.newLocation(path, snapshot, attributes, 0, "")
	location.resolved = &entry{Attributes: attributes}
	if snapshot != nil {
		location.parent = snapshotDirectory{snapshot: snapshot, credentials: c.Credentials}
	}
	if attributes.IsDirectory() {
		location.name = "."
	}
	return location, nil
}

// OpenDestination returns the location of path, which need not exist. If the last component is a symbolic link,
// it is followed only to a directory, and only if followsDirectoryLink is set.
func (c Cluster) OpenDestination(ctx context.Context, path string, followsDirectoryLink bool) (Location, error) {
	snapshot, attributes, err := c.FileSystem.ResolveSnapshotPath(ctx, c.Credentials, path, followsDirectoryLink)
	switch {
	case snapshot != nil:
		return Location{}, syscall.EROFS
	case err != nil && !errors.Is(err, syscall.ENOENT):
		return Location{}, err
	case err == nil && attributes.IsDirectory():
		return c.newLocation(path, nil, attributes, attributes.Inode, "."), nil
	}
	parent, name, err := c.FileSystem.ResolveParent(ctx, c.Credentials, path)
	return c.newLocation(path, nil, attributes, parent, name), err
}

// newLocation takes the result of the resolution of locationPath. attributes is nil if that is absent.
func (c Cluster) newLocation(locationPath string, snapshot *fs.Snapshot, attributes *fs.Attributes, parent uint64, name string) Location {
	return Location{parent: liveDirectory{c, parent}, name: name, walkAncestors: func() func(context.Context) (ancestor, error) {
		current, isStarted := attributes, false
		directoryPath, baseName := path.Split(strings.TrimRight(locationPath, "/"))
		return func(ctx context.Context) (next ancestor, err error) {
			switch {
			case !isStarted:
				isStarted = true
			case current == nil || !current.IsDirectory():
				_, current, err = c.FileSystem.ResolveSnapshotPath(ctx, c.Credentials, directoryPath+".", true)
			case current.Inode == fs.RootInode:
				return next, nil
			case snapshot != nil:
				current, err = snapshot.GetAttributes(ctx, current.Parent)
			default:
				current, err = c.FileSystem.GetAttributes(ctx, current.Parent)
			}
			if next.findName = newNameFunction(baseName); err != nil || current == nil {
				return next, err
			}
			if next.origin, next.attributes = current.GetOrigin(snapshot != nil), current; current.IsDirectory() {
				next.findName = func(ctx context.Context) (string, error) { return c.findDirectoryName(ctx, snapshot, next.attributes) }
			}
			return next, nil
		}
	}}
}

// findDirectoryName does not depend on the symbolic links of the path that has led to directory. The name of the root is empty.
func (c Cluster) findDirectoryName(ctx context.Context, snapshot *fs.Snapshot, directory *fs.Attributes) (string, error) {
	if directory.Inode == fs.RootInode {
		return "", nil
	} else if snapshot == nil {
		return c.FileSystem.FindPathBelow(ctx, directory.Parent, directory.Inode)
	}
	siblings, err := snapshot.ListEntries(ctx, directory.Parent)
	for _, sibling := range siblings {
		if sibling.Inode == directory.Inode {
			return sibling.Name, nil
		}
	}
	return "", err
}

// metadataReader is what fs.FileSystem and fs.Snapshot share.
type metadataReader interface {
	GetAttributes(ctx context.Context, inode uint64) (*fs.Attributes, error)
	ListAttributes(ctx context.Context, inodes []uint64) ([]*fs.Attributes, error)
	ReadSymlink(ctx context.Context, inode uint64) (string, error)
	ListXattrs(ctx context.Context, credentials fs.Credentials, inode uint64) ([]string, error)
	GetXattr(ctx context.Context, credentials fs.Credentials, inode uint64, name string) ([]byte, error)
}

// describeEntries omits the entries whose inodes no longer exist.
func describeEntries(ctx context.Context, reader metadataReader, listed []fs.Entry) (map[string]*entry, error) {
	attributes, err := reader.ListAttributes(ctx, fs.ListInodes(listed))
	entries := make(map[string]*entry, len(attributes))
	for index, element := range attributes {
		if name := listed[index].Name; element != nil {
			entries[name] = &entry{name: name, Attributes: element}
		}
	}
	return entries, err
}

// clusterInode implements inode.
type clusterInode struct {
	reader      metadataReader
	credentials fs.Credentials
	number      uint64
	// listed is the origin at the time of the listing, which spares a request.
	listed fs.Origin
}

func (i clusterInode) getOrigin(context.Context) (fs.Origin, error) { return i.listed, nil }

func (i clusterInode) getRootOrigin(ctx context.Context) (fs.Origin, error) {
	root, err := i.reader.GetAttributes(ctx, fs.RootInode)
	if err != nil {
		return fs.Origin{}, err
	}
	return root.GetOrigin(i.listed.IsInSnapshot), nil
}

func (i clusterInode) getAttributes(ctx context.Context) (*fs.Attributes, error) {
	return i.reader.GetAttributes(ctx, i.number)
}

func (i clusterInode) readSymlink(ctx context.Context) (string, error) {
	return i.reader.ReadSymlink(ctx, i.number)
}

func (i clusterInode) listXattrs(ctx context.Context) ([]string, error) {
	return i.reader.ListXattrs(ctx, i.credentials, i.number)
}

func (i clusterInode) getXattr(ctx context.Context, name string) ([]byte, error) {
	return i.reader.GetXattr(ctx, i.credentials, i.number, name)
}

func (clusterInode) close() {}

// liveDirectory implements writableDirectory.
type liveDirectory struct {
	Cluster
	number uint64
}

func (d liveDirectory) listEntries(ctx context.Context) (map[string]*entry, error) {
	listing, err := d.FileSystem.OpenDirectory(ctx, d.Credentials, d.number)
	if err != nil {
		return nil, err
	}
	defer listing.Close()
	for listed := []fs.Entry{}; ; {
		page, err := listing.ReadEntries(ctx, int64(len(listed)))
		if err != nil {
			return nil, err
		}
		if listed = append(listed, page...); len(page) == 0 {
			return d.describeNames(ctx, listed[2:]) // The first two are "." and "..".
		}
	}
}

// describeNames looks up each name again whose inode is gone, because a rename may have replaced it since the listing.
func (d liveDirectory) describeNames(ctx context.Context, listed []fs.Entry) (map[string]*entry, error) {
	entries, err := describeEntries(ctx, d.FileSystem, listed)
	if err != nil {
		return nil, err
	}
	for _, element := range listed {
		if entries[element.Name] != nil {
			continue
		}
		if found, err := d.findEntry(ctx, element.Name); err == nil {
			entries[element.Name] = found
		} else if !errors.Is(err, syscall.ENOENT) {
			return nil, err
		}
	}
	return entries, nil
}

func (d liveDirectory) findEntry(ctx context.Context, name string) (*entry, error) {
	attributes, err := d.FileSystem.Lookup(ctx, d.Credentials, d.number, name)
	if err != nil {
		return nil, err
	}
	return &entry{name: name, Attributes: attributes}, nil
}

func (d liveDirectory) openDirectory(_ context.Context, child *entry) (directory, error) {
	return liveDirectory{d.Cluster, child.Inode}, d.Credentials.CheckAccess(fs.MayExecute, child.Attributes)
}

func (d liveDirectory) openInode(_ context.Context, child *entry) (inode, error) {
	opened := d.newInode(child.Inode)
	opened.listed = child.GetOrigin(false)
	return opened, nil
}

func (d liveDirectory) openFile(ctx context.Context, child *entry) (file, error) {
	opened, _, err := d.FileSystem.OpenFile(ctx, d.Credentials, child.Inode, syscall.O_RDONLY)
	return liveFile{opened}, err
}

func (liveDirectory) close() {}

type liveFile struct{ *fs.File }

func (f liveFile) SeekData(ctx context.Context, offset int64) (int64, error) {
	return f.Seek(ctx, offset, unix.SEEK_DATA)
}

func (f liveFile) SeekHole(ctx context.Context, offset int64) (int64, error) {
	return f.Seek(ctx, offset, unix.SEEK_HOLE)
}
