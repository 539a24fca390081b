package simulation

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

// maxReadLength exceeds the units of every file.
const maxReadLength = 1 << 16

// fileWorkload changes and reads a few shared files.
type fileWorkload struct {
	*simulation
	files   []sharedFile
	actions []fileAction
	// Overwrites stay within spanLength units, and reads cover at most readLength.
	spanLength, readLength int
	// transactionProbability applies to writes and truncations, and pauseProbability to reads and transactions.
	transactionProbability, pauseProbability float64
	lastTag                                  uint64
}

type sharedFile struct {
	name      string
	inode     uint64
	unitBytes int
	// credentials are the credentials of the writes and appends.
	credentials fs.Credentials
	// checkAttributes, if set, receives the result of each stat.
	checkAttributes func(*fs.Attributes)
}

func newFileWorkload(s *simulation, creator *client) workload {
	w := &fileWorkload{
		simulation: s, spanLength: 5, readLength: 8,
		actions: append(drawSubset(0.6, actionWrite, actionAppend, actionTruncate, actionPunch, actionStat, actionRead),
			actionWrite, actionRead, actionRead),
		transactionProbability: drawElement(0, 0.3), pauseProbability: drawElement(0, 0.1),
	}
	// A file that is rarely written is read under leases.
	if drawBool(0.3) {
		w.actions = append(w.actions, slices.Repeat([]fileAction{actionRead, actionStat}, 12)...)
	}
	for index := range 1 + rand.IntN(3) {
		// Three units of 44 KiB exceed the limit of an inline write, and six that of a file's inline bytes.
		w.addFile(creator, fmt.Sprintf("file%d", index), drawElement(16, 16, 4<<10, 44<<10, 44<<10, 66<<10))
	}
	return w
}

func newAppendWorkload(s *simulation, creator *client) workload {
	w := &fileWorkload{
		simulation: s, spanLength: 1, readLength: maxReadLength,
		actions: []fileAction{actionAppend, actionAppend, actionAppend, actionAppend, actionStat, actionRead},
	}
	w.addFile(creator, "log", drawElement(16, 16, 2<<10))
	return w
}

// newChunkWorkload stages most of its writes, and has enough files that many are resolved before their overwrite.
func newChunkWorkload(s *simulation, creator *client) workload {
	w := &fileWorkload{simulation: s, spanLength: 12, readLength: 14, actions: []fileAction{actionWrite, actionWrite, actionStat, actionRead}}
	for index := range 5 {
		w.addFile(creator, fmt.Sprintf("chunks%d", index), 66<<10)
	}
	return w
}

func (w *fileWorkload) addFile(creator *client, name string, unitBytes int) {
	w.files = append(w.files, sharedFile{name: name, inode: w.createInode(creator, name, superuser, false), unitBytes: unitBytes})
}

func (w *fileWorkload) drawStep(action fileAction) fileStep {
	step := fileStep{action: action, offset: rand.IntN(w.spanLength), length: 1 + rand.IntN(3)}
	switch {
	case action == actionWrite || action == actionAppend:
		step.firstTag = w.lastTag + 1
		w.lastTag += uint64(step.length)
	case action == actionRead && drawBool(0.7):
		step.offset, step.length = 0, w.readLength
	}
	return step
}

func (w *fileWorkload) runStep(c *client) {
	shared, action := drawElement(w.files...), drawElement(w.actions...)
	if w.findCallToSettle(c, shared.name) != nil {
		action = actionRead
	}
	steps := []fileStep{w.drawStep(action)}
	if (action == actionWrite || action == actionTruncate) && drawBool(w.transactionProbability) {
		for range 1 + rand.IntN(2) {
			steps = append(steps, w.drawStep(drawElement(actionWrite, actionWrite, actionTruncate)))
		}
	}
	// The history has the errors.
	execute := func() { _ = w.runOperation(c, shared, steps...) }
	if (fileOperation{steps: steps}).isReadOnly() {
		execute()
		return
	}
	read := w.drawStep(drawElement(actionRead, actionRead, actionStat))
	w.runObserved(w.scenario.ObserverProbability, func(observer *client) { _ = w.runOperation(observer, shared, read) }, execute)
}

func (w *fileWorkload) probe(c *client) error {
	for _, shared := range w.files {
		for _, step := range []fileStep{w.drawStep(actionAppend), {action: actionRead, length: maxReadLength}} {
			if err := w.runOperation(c, shared, step); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *fileWorkload) runOperation(c *client, shared sharedFile, steps ...fileStep) error {
	file, err := c.getFile(shared.inode)
	if err != nil {
		w.checkError(c, "open", err)
		return err
	}
	return w.recordCall(c, shared.name, fileOperation{shared.inode, steps}, func() (string, error) {
		if len(steps) > 1 {
			return "", w.executeTransaction(c, file, shared, steps)
		}
		return w.executeStep(c, file, shared, steps[0])
	})
}

func (w *fileWorkload) executeStep(c *client, file *fs.File, shared sharedFile, step fileStep) (string, error) {
	offset, length := int64(step.offset*shared.unitBytes), int64(step.length*shared.unitBytes)
	formatUnits := func(byteCount int64) string {
		return strconv.FormatFloat(float64(byteCount)/float64(shared.unitBytes), 'f', -1, 64)
	}
	switch step.action {
	case actionWrite:
		return "", file.Write(c.ctx, shared.credentials, bytes.NewReader(encodeUnits(step.firstTag, step.length, shared.unitBytes)), offset, length)
	case actionAppend:
		offset, err := file.Append(c.ctx, shared.credentials, bytes.NewReader(encodeUnits(step.firstTag, step.length, shared.unitBytes)), length)
		return formatUnits(offset), err
	case actionTruncate:
		_, err := c.fileSystem.SetAttributes(c.ctx, superuser, shared.inode, fs.AttributeChanges{Size: &offset})
		return "", err
	case actionPunch:
		return "", file.Allocate(c.ctx, superuser, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	case actionStat:
		attributes, err := c.fileSystem.GetAttributes(c.ctx, shared.inode)
		if err != nil {
			return "", err
		}
		if shared.checkAttributes != nil {
			shared.checkAttributes(attributes)
		}
		return formatUnits(attributes.Size), nil
	default:
		return w.executeRead(c, file, shared, offset, length)
	}
}

// executeRead reads in two parts, as the mount does for a call that the kernel has split.
func (w *fileWorkload) executeRead(c *client, file *fs.File, shared sharedFile, offset, length int64) (string, error) {
	view, err := file.OpenView(c.ctx, offset, length)
	if err != nil {
		return "", err
	}
	defer view.Close()
	data := make([]byte, shared.unitBytes/2)
	firstCount, err := view.ReadAt(c.ctx, data, offset)
	if err != nil {
		return "", err
	}
	w.pauseRandomly(c)
	data = append(data[:firstCount], make([]byte, max(min(length, view.GetSize()-offset)-int64(firstCount), 0))...)
	secondCount, err := view.ReadAt(c.ctx, data[firstCount:], offset+int64(firstCount))
	if err != nil {
		return "", err
	}
	tags, err := decodeUnits(data[:firstCount+secondCount], shared.unitBytes)
	if err != nil {
		w.reportViolation("atomic writes", "%s read %s at offset %d: %v", c.Name, shared.name, offset, err)
	}
	if written := slices.DeleteFunc(slices.Sorted(slices.Values(tags)), func(tag uint64) bool { return tag == 0 }); len(slices.Compact(written)) < len(written) {
		w.reportViolation("exactly-once appends", "%s has a unit twice: %v", shared.name, tags)
	}
	return formatRead(int(view.GetSize())/shared.unitBytes, tags), nil
}

func (w *fileWorkload) executeTransaction(c *client, file *fs.File, shared sharedFile, steps []fileStep) error {
	transaction, err := file.Begin(c.ctx, superuser)
	if err != nil {
		return err
	}
	defer transaction.Abort()
	for _, step := range steps {
		if offset := int64(step.offset * shared.unitBytes); step.action == actionTruncate {
			err = transaction.Truncate(c.ctx, offset)
		} else {
			err = transaction.WriteAt(c.ctx, encodeUnits(step.firstTag, step.length, shared.unitBytes), offset)
		}
		if err != nil {
			return err
		}
	}
	w.pauseRandomly(c)
	return transaction.Commit(c.ctx)
}

// pauseRandomly may outlast the times for which intents and overwritten bytes are kept without a renewal.
func (w *fileWorkload) pauseRandomly(c *client) {
	if drawBool(w.pauseProbability) && w.faultPhase.Err() == nil {
		clock.Sleep(c.ctx, drawDuration(25*time.Second))
	}
}
