package client

import (
	"context"
	"errors"
	iofs "io/fs"
	"strings"
)

// FS is a directory tree as package io/fs sees it.
type FS struct {
	ctx    context.Context
	reader pathReader
	root   string
}

// pathReader is a Client or a Snapshot.
type pathReader interface {
	openPath(ctx context.Context, path string) (iofs.File, error)
	ReadDir(ctx context.Context, path string) ([]iofs.DirEntry, error)
	ReadFile(ctx context.Context, path string) ([]byte, error)
	ReadLink(ctx context.Context, path string) (string, error)
	Lstat(ctx context.Context, path string) (iofs.FileInfo, error)
	Stat(ctx context.Context, path string) (iofs.FileInfo, error)
}

var _ interface {
	iofs.ReadDirFS
	iofs.ReadFileFS
	iofs.ReadLinkFS
	iofs.StatFS
} = FS{}

// FS returns the tree below the directory root. As with os.DirFS, a symbolic link can lead out of it.
func (c *Client) FS(ctx context.Context, root string) FS {
	return newFS(ctx, c, root)
}

func newFS(ctx context.Context, reader pathReader, root string) FS {
	return FS{ctx: ctx, reader: reader, root: strings.TrimRight(root, "/")}
}

func (c *Client) openPath(ctx context.Context, path string) (iofs.File, error) {
	return convertFile(c.Open(ctx, path))
}

func (s *Snapshot) openPath(ctx context.Context, path string) (iofs.File, error) {
	return convertFile(s.Open(ctx, path))
}

// convertFile returns a nil interface with an error.
func convertFile(file iofs.File, err error) (iofs.File, error) {
	if err != nil {
		return nil, err
	}
	return file, nil
}

// callWithName calls method with the path of name, and makes its error refer to name.
func callWithName[T any](f FS, operation, name string, method func(context.Context, string) (T, error)) (result T, err error) {
	if !iofs.ValidPath(name) {
		return result, &iofs.PathError{Op: operation, Path: name, Err: iofs.ErrInvalid}
	}
	if err := f.ctx.Err(); err != nil {
		return result, newPathError(operation, name, err)
	}
	result, err = method(f.ctx, f.root+"/"+name)
	if pathError, isPathError := errors.AsType[*iofs.PathError](err); isPathError {
		pathError.Path = name
	}
	return result, err
}

// Open implements [io/fs.FS]. The result is a [*File] or a [*SnapshotFile].
func (f FS) Open(name string) (iofs.File, error) {
	return callWithName(f, "open", name, f.reader.openPath)
}

// ReadDir implements [io/fs.ReadDirFS].
func (f FS) ReadDir(name string) ([]iofs.DirEntry, error) {
	return callWithName(f, "readdir", name, f.reader.ReadDir)
}

// ReadFile implements [io/fs.ReadFileFS].
func (f FS) ReadFile(name string) ([]byte, error) {
	return callWithName(f, "read", name, f.reader.ReadFile)
}

// ReadLink implements [io/fs.ReadLinkFS].
func (f FS) ReadLink(name string) (string, error) {
	return callWithName(f, "readlink", name, f.reader.ReadLink)
}

// Lstat implements [io/fs.ReadLinkFS].
func (f FS) Lstat(name string) (iofs.FileInfo, error) {
	return callWithName(f, "lstat", name, f.reader.Lstat)
}

// Stat implements [io/fs.StatFS].
func (f FS) Stat(name string) (iofs.FileInfo, error) {
	return callWithName(f, "stat", name, f.reader.Stat)
}
