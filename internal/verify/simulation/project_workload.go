package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/fs/quota"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// Of the seeds that merge ranges, one in projectSeedPeriod runs the projectWorkload.
	projectSeedPeriod = 5
	projectTreeCount  = 3
	// projectOwnerCount gives a range more accounts than its state holds.
	projectOwnerCount = 6
)

// projectErrnos are the results of calls that race for a few names, or that the projects refuse.
var projectErrnos = []syscall.Errno{syscall.ENOENT, syscall.EEXIST, syscall.ESTALE, syscall.EINVAL, syscall.ENODATA, syscall.EXDEV, syscall.EDQUOT}

// projectWorkload changes the bytes, owners and names of files in a few trees, while those become projects
// and cease to be. checkUsage and fsck then verify the counters and the project of every inode.
type projectWorkload struct {
	*simulation
	// directories begins with the tops of the trees, which stay. Each of the others has its index in its name.
	directories []uint64
}

func newProjectWorkload(s *simulation, creator *client) workload {
	w := &projectWorkload{simulation: s}
	for index := range 2 * projectTreeCount {
		w.directories = append(w.directories, s.createInode(creator, formatTreeName(index), superuser, true))
	}
	return w
}

func formatTreeName(index int) string { return fmt.Sprint("tree", index) }

func (w *projectWorkload) runStep(c *client) {
	w.checkError(c, "a call in a project", w.runCall(c, drawElement(w.writeFile, w.writeFile, w.changeFile, w.changeFile, w.changeFile, w.moveDirectory, w.changeQuota)))
}

func (w *projectWorkload) probe(c *client) error { return w.runCall(c, w.writeFile) }

func (w *projectWorkload) runCall(c *client, call func(c *client, directory uint64, name string) error) error {
	directory, name := drawElement(w.directories...), drawElement("a", "b")
	err := call(c, directory, name)
	w.recordEvent("%s used entry %s of directory %#x: %v", c.Name, name, directory, err)
	if slices.Contains(projectErrnos, fs.GetErrno(err)) {
		return nil
	}
	return err
}

func (w *projectWorkload) writeFile(c *client, directory uint64, name string) error {
	owner := fs.Credentials{UserID: rand.Uint32N(projectOwnerCount)}
	file, _, err := c.fileSystem.Create(c.ctx, owner, directory, name, syscall.O_RDWR, 0o666)
	if err != nil {
		return err
	}
	defer file.Close(c.ctx)
	w.inodes = append(w.inodes, file.GetInode())
	data := make([]byte, 1+rand.IntN(100))
	return file.Write(c.ctx, owner, bytes.NewReader(data), rand.Int64N(200), int64(len(data)))
}

func (w *projectWorkload) changeFile(c *client, directory uint64, name string) error {
	attributes, err := c.fileSystem.Lookup(c.ctx, superuser, directory, name)
	if err != nil {
		return err
	}
	switch newDirectory, newName := drawElement(w.directories...), drawElement("a", "b"); rand.IntN(5) {
	case 0:
		_, err = c.fileSystem.SetAttributes(c.ctx, superuser, attributes.Inode, fs.AttributeChanges{UserID: new(rand.Uint32N(projectOwnerCount)), Size: new(rand.Int64N(300))})
	case 1:
		_, err = c.fileSystem.Link(c.ctx, superuser, attributes.Inode, newDirectory, newName)
	case 2:
		if err = c.fileSystem.Unlink(c.ctx, superuser, directory, name); errors.Is(err, syscall.EDQUOT) {
			w.reportViolation("quotas", "%s could not delete a file: %v", c.Name, err)
		}
	default:
		_, err = c.fileSystem.Rename(c.ctx, superuser, directory, name, newDirectory, newName, drawElement(0, 0, fs.RenameExchange))
	}
	return err
}

func (w *projectWorkload) moveDirectory(c *client, destination uint64, _ string) error {
	index := projectTreeCount + rand.IntN(projectTreeCount)
	attributes, err := c.fileSystem.GetAttributes(c.ctx, w.directories[index])
	if err == nil {
		_, err = c.fileSystem.Rename(c.ctx, superuser, attributes.Parent, formatTreeName(index), destination, formatTreeName(index), 0)
	}
	return err
}

func (w *projectWorkload) changeQuota(c *client, directory uint64, _ string) error {
	if drawBool(0.5) {
		return fs.NewProjectTable(c.KV).DeleteQuota(c.ctx, directory)
	}
	return fs.NewProjectTable(c.KV).SetQuota(c.ctx, directory, func(quota *wire.Quota) {
		quota.MaxByteCount, quota.MaxInodeCount = drawElement[int64](0, 0, 100), drawElement[int64](0, 0, 3)
	})
}

// checkUsage requires that every conversion ends, and that the counters have the inodes that fsck finds.
// checkFilesystem follows, in which fsck compares the bytes and the inodes of each account.
func (s *simulation) checkUsage() {
	ctx, store := context.Background(), s.cluster.NewClient()
	s.retryUntilSuccess("usage", repairTimeout, func() error {
		if err := store.VisitPrefix(ctx, schema.ConversionGroup, schema.ConversionPrefix(), func(rows []*wire.Row) error {
			if len(rows) > 0 {
				return fmt.Errorf("%d directories await their conversion", len(rows))
			}
			return nil
		}); err != nil {
			return err
		}
		report, err := fsck.Check(ctx, fsck.Config{KV: store, SkipsData: true})
		if err != nil {
			return err
		}
		accounts, err := quota.ReadUsage(ctx, store)
		if _, total := accounts.SumProjects(); err == nil && total.InodeCount != report.InodeCount {
			return fmt.Errorf("the counters have %d inodes, and fsck has found %d", total.InodeCount, report.InodeCount)
		}
		return err
	})
}
