package soak

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

const (
	fileName            = "file"
	fileClientCount     = 5
	fileCallsPerClient  = 24
	ioctlBegin          = 0x4E80
	ioctlCommit         = 0x4E81
	ioctlAbort          = 0x4E82
	maxTransactionEdits = 3
)

// fileWorkload races reads, writes, truncations and stats on one file.
type fileWorkload struct {
	maxBlockLength int
	maxPause       time.Duration
	// isUnlinked removes the name of the file once every client has opened it.
	isUnlinked bool
	// hasOneWriter makes the other clients only read. They then keep read leases, which a contended file does not grant.
	hasOneWriter bool
}

type fileRound struct {
	*round
	fileWorkload
	recorder[history.FileOperation]
	// offsets holds the start of each block, and the end of the last. The blocks are
	// unaligned and of very different lengths, so that small and large writes overlap.
	offsets []int
}

func (w fileWorkload) execute(r *round) outcome {
	f := &fileRound{round: r, fileWorkload: w, offsets: []int{0}}
	clients := r.newClients(fileClientCount)
	for index := range history.BlockCount {
		f.offsets = append(f.offsets, f.offsets[index]+drawLogUniform(clients[0].random, w.maxBlockLength/64, w.maxBlockLength))
	}
	descriptors := make([]int, len(clients))
	for index, c := range clients {
		descriptor, isOpen := c.open(fileName, unix.O_RDWR|unix.O_CREAT)
		if !isOpen {
			return outcome{}
		}
		defer c.close(descriptor)
		descriptors[index] = descriptor
	}
	if w.isUnlinked && !clients[0].try("unlink", func() error { return unix.Unlink(clients[0].getPath(fileName)) }) {
		return outcome{}
	}
	runConcurrently(len(clients), func(index int) { f.runClient(clients[index], descriptors[index], w.hasOneWriter && index > 0) })
	if w.isUnlinked {
		return outcome{verify: func(*client) bool {
			r.addViolation(history.CheckFile(f.operations))
			return true
		}}
	}
	return outcome{verify: f.verify, sizeBytes: f.offsets[history.BlockCount]}
}

func (f *fileRound) verify(c *client) bool {
	descriptor, isOpen := c.open(fileName, unix.O_RDONLY)
	if !isOpen {
		return false
	}
	defer c.close(descriptor)
	operation := f.readBlocks(c, descriptor, 0, history.BlockCount)
	if !c.expectSuccess(operation.Name, operation.Call) || operation.IsPrefix {
		return false
	}
	f.add(operation)
	f.addViolation(history.CheckFile(f.operations))
	return true
}

func (f *fileRound) runClient(c *client, descriptor int, isReadOnly bool) {
	for range fileCallsPerClient {
		c.pause(f.maxPause)
		operation := f.runOperation(c, descriptor, isReadOnly)
		f.add(operation)
		if f.isUnlinked && errors.Is(operation.Err, syscall.ESTALE) && f.run.timeline.isCutOff(c.extendToCreation(operation.Call)) {
			return // the mount may have lost its session
		}
		if !c.expectSuccess(operation.Name, operation.Call) && !errors.Is(operation.Err, syscall.EIO) {
			return
		}
	}
}

func (f *fileRound) runOperation(c *client, descriptor int, isReadOnly bool) history.FileOperation {
	first, end := drawBlocks(c)
	clusterPath := "/" + f.directory + "/" + fileName
	usesCommands := !f.isUnlinked && f.run.cluster.BinaryPath != ""
	const firstReadChoice, choiceCount = 165, 400
	choice := c.random.IntN(choiceCount)
	if isReadOnly {
		choice = firstReadChoice + c.random.IntN(choiceCount-firstReadChoice)
	}
	switch {
	case choice == 0 && usesCommands:
		edit := f.drawEdit(c, history.Write)
		_, call := c.runCommand(f.generateBlocks(edit), "write", clusterPath, "--offset", strconv.Itoa(f.offsets[edit.First]))
		return history.FileOperation{Call: call, Name: "nereid write", Edits: []history.Edit{edit}}
	case choice == 1 && usesCommands:
		data, call := c.runCommand(nil, "cp", "nereid:"+clusterPath, "/dev/stdout")
		return f.decodeRead(history.FileOperation{Call: call, Name: "nereid cp", EndBlock: history.BlockCount}, data)
	case choice < 110:
		return f.change(c, descriptor, history.Write)
	case choice < 135:
		return f.change(c, descriptor, history.Truncate)
	case choice < 145:
		return f.change(c, descriptor, history.Punch)
	case choice < firstReadChoice:
		return f.runTransaction(c, descriptor)
	case choice < 240:
		return f.getSize(c, descriptor)
	case choice < 300:
		return f.readBlocks(c, descriptor, 0, history.BlockCount)
	default:
		return f.readBlocks(c, descriptor, first, end)
	}
}

func drawBlocks(c *client) (first, end int) {
	first = drawSkewed(c.random, history.BlockCount)
	return first, first + 1 + drawSkewed(c.random, history.BlockCount-first)
}

func (f *fileRound) drawEdit(c *client, kind history.EditKind) history.Edit {
	if kind == history.Truncate {
		return history.Edit{Kind: kind, End: c.random.IntN(history.BlockCount + 1)}
	}
	first, end := drawBlocks(c)
	return history.Edit{Kind: kind, First: first, End: end, WriteID: f.lastWriteID.Add(1)}
}

func (f *fileRound) generateBlocks(edit history.Edit) []byte {
	start := f.offsets[edit.First]
	data := make([]byte, f.offsets[edit.End]-start)
	for index := edit.First; index < edit.End; index++ {
		f.content.FillBlock(data[f.offsets[index]-start:f.offsets[index+1]-start], edit.WriteID, index)
	}
	return data
}

// recordEdit makes the system call for edit.
func (f *fileRound) recordEdit(c *client, descriptor int, edit history.Edit) history.Call {
	start, end := f.offsets[edit.First], f.offsets[edit.End]
	switch edit.Kind {
	case history.Truncate:
		return c.record("ftruncate", func() error { return unix.Ftruncate(descriptor, int64(end)) })
	case history.Punch:
		return c.record("fallocate", func() error {
			return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(start), int64(end-start))
		})
	default:
		data := f.generateBlocks(edit)
		return c.record("pwrite", func() error { return c.write(descriptor, data, start) })
	}
}

func (f *fileRound) change(c *client, descriptor int, kind history.EditKind) history.FileOperation {
	edit := f.drawEdit(c, kind)
	return history.FileOperation{Call: f.recordEdit(c, descriptor, edit), Name: "change", Edits: []history.Edit{edit}}
}

// runTransaction returns the commit as the only operation, because no earlier
// call may have a visible effect. Without a commit, the operation has no edits.
func (f *fileRound) runTransaction(c *client, descriptor int) history.FileOperation {
	control := func(request uint) history.Call {
		return c.record("ioctl", func() error { return unix.IoctlSetInt(descriptor, request, 0) })
	}
	if call := control(ioctlBegin); call.Err != nil {
		return history.FileOperation{Call: call, Name: "begin"}
	}
	var edits []history.Edit
	for range 1 + c.random.IntN(maxTransactionEdits) {
		edit := f.drawEdit(c, []history.EditKind{history.Write, history.Write, history.Truncate}[c.random.IntN(3)])
		if call := f.recordEdit(c, descriptor, edit); call.Err != nil {
			control(ioctlAbort)
			return history.FileOperation{Call: call, Name: "transactional " + string(edit.Kind)}
		}
		edits = append(edits, edit)
	}
	if c.random.IntN(4) == 0 {
		return history.FileOperation{Call: control(ioctlAbort), Name: "abort"}
	}
	return history.FileOperation{Call: control(ioctlCommit), Name: "commit", Edits: edits}
}

func (f *fileRound) getSize(c *client, descriptor int) history.FileOperation {
	var stat unix.Stat_t
	operation := history.FileOperation{Name: "fstat", IsStat: true}
	invoke := func() error { return unix.Fstat(descriptor, &stat) }
	if choice := c.random.IntN(3); choice == 0 {
		operation.Name, invoke = "lseek", func() (err error) {
			stat.Size, err = unix.Seek(descriptor, 0, unix.SEEK_END)
			return err
		}
	} else if choice == 1 && !f.isUnlinked {
		operation.Name, invoke = "stat", func() error { return unix.Stat(c.getPath(fileName), &stat) }
	}
	operation.Call = c.record(operation.Name, invoke)
	if operation.Size = slices.Index(f.offsets, int(stat.Size)); operation.Err == nil && operation.Size < 0 {
		f.addViolation(fmt.Errorf("%s %v returned size %d, which no call has set", operation.Name, operation.Call, stat.Size))
	}
	return operation
}

func (f *fileRound) readBlocks(c *client, descriptor, first, end int) history.FileOperation {
	data, isPrefix, call := c.read(descriptor, f.offsets[first], f.offsets[end]-f.offsets[first])
	return f.decodeRead(history.FileOperation{Call: call, Name: "pread", FirstBlock: first, EndBlock: end, IsPrefix: isPrefix}, data)
}

// decodeRead fills in the result of operation from the bytes that it returned.
func (f *fileRound) decodeRead(operation history.FileOperation, data []byte) history.FileOperation {
	for index := operation.FirstBlock; operation.Err == nil && len(data) > 0; index++ {
		if index == history.BlockCount || len(data) < f.offsets[index+1]-f.offsets[index] {
			if !operation.IsPrefix {
				f.addViolation(fmt.Errorf("%v ends %d bytes into block %d; the offsets are %v", operation, len(data), index, f.offsets))
			}
			break
		}
		length := f.offsets[index+1] - f.offsets[index]
		writeID, err := f.content.DecodeBlock(data[:length], index)
		if err != nil {
			f.addViolation(fmt.Errorf("%v: %w; the offsets are %v", operation, err, f.offsets))
		}
		operation.WriteIDs, data = append(operation.WriteIDs, writeID), data[length:]
	}
	return operation
}
