package simulation

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

// unlinkedFileWorkload publishes a file, opens it, has any client unlink it, and reads it much later.
type unlinkedFileWorkload struct {
	*simulation
	directory uint64
	lastTag   uint64
}

func newUnlinkedFileWorkload(s *simulation, creator *client) workload {
	return &unlinkedFileWorkload{simulation: s, directory: s.createInode(creator, "unlinked", superuser, true)}
}

func (w *unlinkedFileWorkload) runStep(c *client) {
	err := w.readAfterUnlink(c, drawDuration(16*time.Second))
	w.recordEvent("%s read an unlinked file: %v", c.Name, err)
	w.checkError(c, "read an unlinked file", err)
}

func (w *unlinkedFileWorkload) probe(c *client) error { return w.readAfterUnlink(c, 0) }

func (w *unlinkedFileWorkload) readAfterUnlink(c *client, delay time.Duration) (err error) {
	defer c.explainStaleFile(c.expiryCount, &err)
	w.lastTag++
	name := fmt.Sprint(w.lastTag)
	// The largest size spans two intents.
	expected := encodeUnits(w.lastTag, 1, drawElement(64, 64, 64, 64, 136<<10, 136<<10, 136<<10, 1032<<10))
	if err := c.publishFile("/unlinked/"+name, expected); err != nil {
		return err
	}
	file, attributes, err := c.fileSystem.OpenPath(c.ctx, superuser, "/unlinked/"+name, syscall.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close(c.ctx)
	w.inodes = append(w.inodes, attributes.Inode)
	if remover := w.clients[rand.IntN(len(w.clients))]; remover.fileSystem != nil {
		w.checkError(remover, "unlink", remover.fileSystem.Unlink(remover.ctx, superuser, w.directory, name))
	}
	clock.Sleep(c.ctx, delay)
	data := make([]byte, len(expected)+1)
	byteCount, err := file.ReadAt(c.ctx, data, 0)
	if err == nil && !bytes.Equal(data[:byteCount], expected) {
		w.reportViolation("unlinked open files", "%s read %d bytes of file %s that differ from the %d written", c.Name, byteCount, name, len(expected))
	}
	return err
}

// explainStaleFile replaces an ESTALE in err by the expiry of a session, which the client must then report.
func (c *client) explainStaleFile(expiryCount int, err *error) {
	if fs.GetErrno(*err) == syscall.ESTALE {
		c.expectExpiry(expiryCount, *err)
		*err = fmt.Errorf("%w: %s", fs.ErrSessionExpired, (*err).Error())
	}
}

func (c *client) publishFile(path string, data []byte) error {
	transaction, err := c.fileSystem.BeginWrite(c.ctx, superuser, path, 0o644, true)
	if err != nil {
		return err
	}
	defer transaction.Abort()
	if err := transaction.WriteAt(c.ctx, data, 0); err != nil {
		return err
	}
	return transaction.Commit(c.ctx)
}
