package simulation

import (
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// interference is a call of c that ends the delegation of a stream: by a return if c is its writer, and otherwise by a revocation.
type interference func(w *streamWorkload, c *client, target *stream)

var interferences = []interference{
	(*streamWorkload).readStream, (*streamWorkload).readStream,
	func(w *streamWorkload, c *client, target *stream) { w.changeStream(c, target, w.drawWrite(target)) },
	func(w *streamWorkload, c *client, target *stream) {
		w.changeStream(c, target, w.drawStep(drawElement(actionWrite, actionTruncate, actionPunch)))
	},
	(*streamWorkload).setSetuidBit, (*streamWorkload).renameStream, (*streamWorkload).unlinkStream,
}

// drawSideCalls may start calls that run beside the next writes of target.
func (w *streamWorkload) drawSideCalls(target *stream) {
	if drawBool(target.observationProbability) {
		w.startSideCall(target, (*streamWorkload).observeStream)
	}
	if drawBool(target.interferenceProbability) {
		w.startSideCall(target, drawElement(w.interferences...))
	}
}

func (w *streamWorkload) startSideCall(target *stream, execute interference) {
	c := drawElement(w.clients...)
	if c.fileSystem == nil || target.isUnlinked {
		return
	}
	target.sideCallCount++
	w.startWorker(c, func() {
		time.Sleep(drawDuration(w.getCommitLatency()))
		execute(w, c, target)
		target.sideCallCount--
	})
}

// observeStream ends no delegation. The writer must see what c has seen, even if that record is still in flight.
func (w *streamWorkload) observeStream(c *client, target *stream) {
	if w.runStreamStep(c, target, fileStep{action: actionStat}) != nil || target.file == nil {
		return
	}
	if drawBool(0.5) {
		w.readStream(target.writer, target)
	} else {
		_ = w.runStreamStep(target.writer, target, fileStep{action: actionStat}) // The history has the error.
	}
}

func (w *streamWorkload) setSetuidBit(c *client, target *stream) {
	if target.isSetuidRequested {
		return
	}
	target.isSetuidRequested = true
	_, err := c.fileSystem.SetAttributes(c.ctx, superuser, target.inode, fs.AttributeChanges{Mode: new(uint32(streamMode | syscall.S_ISUID))})
	target.isSetuidSet = err == nil
	w.recordEvent("%s set the setuid bit of %s: %v", c.Name, target.name, err)
	w.checkError(c, "chmod", err)
}

func (w *streamWorkload) renameStream(c *client, target *stream) {
	_, err := c.fileSystem.Rename(c.ctx, superuser, w.directory, target.name, drawElement(w.directory, fs.RootInode), target.name+".done", 0)
	w.checkRemoval(c, "rename "+target.name, err)
}

// unlinkStream leaves the file to its writer, because another client could no longer open it.
func (w *streamWorkload) unlinkStream(c *client, target *stream) {
	if target.sideCallCount == 1 {
		target.isUnlinked = true
		w.checkRemoval(c, "unlink "+target.name, c.fileSystem.Unlink(c.ctx, superuser, w.directory, target.name))
	}
}

// checkRemoval accepts that an earlier rename has removed the name.
func (w *streamWorkload) checkRemoval(c *client, description string, err error) {
	if w.recordEvent("%s: %s: %v", c.Name, description, err); fs.GetErrno(err) != syscall.ENOENT {
		w.checkError(c, description, err)
	}
}
