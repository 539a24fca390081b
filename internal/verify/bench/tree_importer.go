package bench

import (
	"context"
	"errors"
	"path"
	"sync"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/connection"
	"github.com/nereidfs/nereid/internal/fs"
)

// SessionOpener starts one session with the cluster whose root the mounts show.
type SessionOpener func(context.Context) (*connection.Connection, fs.Credentials, error)

// treeImporter is a treeWriter that creates all files of a directory in one transaction.
type treeImporter struct {
	session     *connection.Connection
	credentials fs.Credentials
	// parentInodes maps paths to inode numbers. It spares the leader of the root a read for each directory.
	parentInodes sync.Map
}

func openTreeImporter(ctx context.Context, openSession SessionOpener, run *caseRun) (*treeImporter, error) {
	session, credentials, err := openSession(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := session.FileSystem.ResolvePath(ctx, credentials, run.getRelativePath(""), true); err != nil {
		session.Close()
		return nil, run.newRootError(err)
	}
	return &treeImporter{session: session, credentials: credentials}, nil
}

func (i *treeImporter) findParent(ctx context.Context, childPath string) (uint64, error) {
	parentPath := path.Dir(childPath)
	if parentPath == "/" {
		return fs.RootInode, nil
	}
	if inode, isKnown := i.parentInodes.Load(parentPath); isKnown {
		return inode.(uint64), nil
	}
	grandparent, err := i.findParent(ctx, parentPath)
	if err != nil {
		return 0, err
	}
	parent, err := i.session.FileSystem.Lookup(ctx, i.credentials, grandparent, path.Base(parentPath))
	if err != nil {
		return 0, err
	}
	i.parentInodes.Store(parentPath, parent.Inode)
	return parent.Inode, nil
}

func (i *treeImporter) fillDirectory(ctx context.Context, tree Tree, directoryIndex int) (bool, error) {
	fileSystem, directoryPath := i.session.FileSystem, tree.getDirectoryPath(directoryIndex)
	parent, err := i.findParent(ctx, directoryPath)
	if err != nil {
		return false, err
	}
	directory, err := fileSystem.MakeDirectory(ctx, i.credentials, parent, path.Base(directoryPath), 0o777)
	if errors.Is(err, syscall.EEXIST) {
		if directory, err = fileSystem.Lookup(ctx, i.credentials, parent, path.Base(directoryPath)); err != nil {
			return false, err
		}
		if _, err := fileSystem.Lookup(ctx, i.credentials, directory.Inode, treeFileNames[filesPerDirectory-1]); !errors.Is(err, syscall.ENOENT) {
			return false, err
		}
	} else if err != nil {
		return false, err
	}
	_, err = fileSystem.ImportEntries(ctx, i.credentials, directory.Inode, i.buildImports(tree, directoryIndex))
	return true, err
}

func (i *treeImporter) buildImports(tree Tree, directoryIndex int) []fs.NamedImport {
	imports, now := make([]fs.NamedImport, filesPerDirectory), time.Now()
	for fileIndex, name := range treeFileNames {
		imports[fileIndex].Name = name
		imports[fileIndex].Attributes = &fs.Attributes{
			Mode: syscall.S_IFREG | 0o666, UserID: i.credentials.UserID, GroupID: i.credentials.GroupID,
			Size: getTreeFileSize(fileIndex), AccessTime: now, ModifyTime: now,
		}
		if data, offset := tree.getFileData(directoryIndex, fileIndex); data != nil {
			imports[fileIndex].DataByOffset = map[int64][]byte{offset: data}
		}
	}
	return imports
}
