package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/client"
)

const maximumClientCount = 4096

// accessor is a mount or a Go client. Its paths start at the root of the mount.
type accessor interface {
	Mkdir(ctx context.Context, path string, permissions fs.FileMode) error
	Stat(ctx context.Context, path string) (fs.FileInfo, error)
	ReadDir(ctx context.Context, path string) ([]fs.DirEntry, error)
	Rename(ctx context.Context, oldPath, newPath string) error
	Remove(ctx context.Context, path string) error
	// writeFile opens path with flags, and writes data unless data is empty.
	writeFile(ctx context.Context, path string, flags int, data []byte, offset int64) error
}

// mountAccessor is the path of a mount.
type mountAccessor string

func (m mountAccessor) getPath(path string) string { return filepath.Join(string(m), path) }

func (m mountAccessor) Mkdir(_ context.Context, path string, permissions fs.FileMode) error {
	return os.Mkdir(m.getPath(path), permissions)
}

func (m mountAccessor) Stat(_ context.Context, path string) (fs.FileInfo, error) {
	return os.Stat(m.getPath(path))
}

func (m mountAccessor) ReadDir(_ context.Context, path string) ([]fs.DirEntry, error) {
	return os.ReadDir(m.getPath(path))
}

func (m mountAccessor) Rename(_ context.Context, oldPath, newPath string) error {
	return renameFile(m.getPath(oldPath), m.getPath(newPath))
}

func (m mountAccessor) Remove(_ context.Context, path string) error {
	return os.Remove(m.getPath(path))
}

func (m mountAccessor) writeFile(_ context.Context, path string, flags int, data []byte, offset int64) error {
	return useFile(m.getPath(path), flags, func(file descriptor) error {
		if len(data) == 0 {
			return nil
		}
		_, err := unix.Seek(file.number, offset, io.SeekStart)
		return errors.Join(err, file.writeBytes(data))
	})
}

type clientAccessor struct {
	*client.Client
}

func (c clientAccessor) writeFile(ctx context.Context, path string, flags int, data []byte, offset int64) error {
	file, err := c.OpenFile(ctx, path, flags, 0o666)
	if err != nil {
		return err
	}
	if len(data) > 0 {
		_, err = file.WriteAt(data, offset)
	}
	return errors.Join(err, file.Close())
}

// Clients selects the interface through which a case makes its measured calls.
type Clients struct {
	// ClientCount is the number of Go clients of each participant. With 0, the case uses its mounts.
	ClientCount int
	// Connect starts one session with the cluster whose root the mounts show.
	Connect func(context.Context) (*client.Client, error) `json:"-"`
}

func (c Clients) validate() error {
	if c.ClientCount < 0 || c.ClientCount > maximumClientCount {
		return fmt.Errorf("client count must be between 0 and %d, got %d", maximumClientCount, c.ClientCount)
	}
	return nil
}

// useAccessors connects the clients, calls use and closes them.
func (c Clients) useAccessors(ctx context.Context, run *caseRun, use func([]accessor) error) error {
	var accessors []accessor
	if c.ClientCount == 0 {
		for _, mount := range run.mounts {
			accessors = append(accessors, mountAccessor(mount))
		}
	}
	for range c.ClientCount {
		connected, err := c.connectClient(ctx, run)
		if err != nil {
			return err
		}
		defer connected.Close()
		accessors = append(accessors, clientAccessor{connected})
	}
	return use(accessors)
}

func (c Clients) connectClient(ctx context.Context, run *caseRun) (*client.Client, error) {
	connected, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := connected.Stat(ctx, run.getRelativePath("")); err != nil {
		return nil, errors.Join(run.newRootError(err), connected.Close())
	}
	return connected, nil
}

// newRootError explains why a client has not found the run directory.
func (r *caseRun) newRootError(err error) error {
	return fmt.Errorf("%s must be the root of the cluster that the clients use: %w", r.mounts[0], err)
}

// getRelativePath is getPath for an accessor.
func (r *caseRun) getRelativePath(name string) string {
	return filepath.Join("/", filepath.Base(r.shared.directories[0]), filepath.Base(r.directories[0]), name)
}

// verifySize expects a regular file of expectedSize at path.
func verifySize(ctx context.Context, source accessor, path string, expectedSize int64) error {
	info, err := source.Stat(ctx, path)
	if err == nil && (!info.Mode().IsRegular() || info.Size() != expectedSize) {
		return fmt.Errorf("%w: %s has mode %v and size %d, expected a regular file of size %d", errMismatch, path, info.Mode(), info.Size(), expectedSize)
	}
	return classifyAbsence(err)
}
