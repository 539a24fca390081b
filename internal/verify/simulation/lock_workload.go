package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

const lockWaitTimeout = 10 * time.Second

// lockWorkload takes an exclusive lock, reads the size of the file, and appends
// that size as one word. Each word equals its own offset unless two holders
// overlapped, or one wrote after it had lost the lock.
type lockWorkload struct {
	*simulation
	inode     uint64
	isFlock   bool
	lastOwner uint64
	// longHoldProbability is the share of the holders that pause for long enough to lose their session.
	longHoldProbability float64
}

func newLockWorkload(s *simulation, creator *client) workload {
	return &lockWorkload{
		simulation: s, inode: s.createInode(creator, "locked", superuser, false),
		isFlock: drawBool(0.5), longHoldProbability: drawElement(0, 0.05, 0.3),
	}
}

func (w *lockWorkload) runStep(c *client) {
	holdDuration := drawDuration(4 * w.getCommitLatency())
	if drawBool(w.longHoldProbability) {
		holdDuration = drawDuration(30 * time.Second)
	}
	err := w.appendUnderLock(c, drawBool(0.5), holdDuration)
	w.recordEvent("%s appended under the lock: %v", c.Name, err)
	if errno := fs.GetErrno(err); errno != syscall.EAGAIN && errno != syscall.EINTR {
		w.checkError(c, "append under a lock", err)
	}
}

func (w *lockWorkload) appendUnderLock(c *client, waits bool, holdDuration time.Duration) (err error) {
	expiryCount := c.expiryCount
	file, _, err := c.fileSystem.OpenFile(c.ctx, superuser, w.inode, syscall.O_RDWR)
	if err != nil {
		return err
	}
	defer func() {
		if errors.Is(err, fs.ErrSessionExpired) {
			c.expectExpiry(expiryCount, err)
		}
		w.checkError(c, "close", file.Close(c.ctx))
	}()
	w.lastOwner++
	lock := fs.Lock{Type: fs.LockWrite, IsFlock: w.isFlock, Owner: w.lastOwner, LastOffset: math.MaxInt64}
	waitContext, cancel := context.WithTimeout(c.ctx, lockWaitTimeout)
	defer cancel()
	if err := file.SetLock(waitContext, lock, waits); err != nil {
		return err
	}
	attributes, err := c.fileSystem.GetAttributes(c.ctx, w.inode)
	if err != nil {
		return err
	}
	w.lockHolder = c
	clock.Sleep(w.faultPhase, holdDuration)
	offset, err := file.Append(c.ctx, superuser, bytes.NewReader(binary.LittleEndian.AppendUint64(nil, uint64(attributes.Size))), wordBytes)
	if err == nil && offset != attributes.Size {
		w.reportViolation("lock exclusion", "%s saw size %d under the lock, and then appended at offset %d", c.Name, attributes.Size, offset)
	}
	return err
}

// probe shows that no dead holder keeps the lock, and checks the appends whose outcome was unknown.
func (w *lockWorkload) probe(c *client) error {
	if err := w.appendUnderLock(c, true, 0); err != nil {
		return fmt.Errorf("append under the lock: %w", err)
	}
	file, err := c.getFile(w.inode)
	if err != nil {
		return err
	}
	data := make([]byte, (w.lastOwner+1)*wordBytes)
	byteCount, err := file.ReadAt(c.ctx, data, 0)
	for offset := 0; err == nil && offset < byteCount; offset += wordBytes {
		if size := binary.LittleEndian.Uint64(data[offset:]); size != uint64(offset) {
			w.reportViolation("lock exclusion", "a holder saw size %d, and its append is at offset %d", size, offset)
		}
	}
	return err
}
