package simulation

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The state of a file holds the tag of each unit.

type fileAction string

const (
	actionWrite    fileAction = "write"
	actionAppend   fileAction = "append"
	actionTruncate fileAction = "truncate"
	actionPunch    fileAction = "punch"
	actionRead     fileAction = "read"
	actionStat     fileAction = "stat"
)

// fileStep counts offset and length in units. A truncation takes its size from offset.
type fileStep struct {
	action         fileAction
	offset, length int
	firstTag       uint64
}

// fileOperation applies its steps atomically. Only a transaction has several.
type fileOperation struct {
	inode uint64
	steps []fileStep
}

func (o fileOperation) String() string { return fmt.Sprint(o.steps) }

func (o fileOperation) getInode() uint64 { return o.inode }

func (o fileOperation) isReadOnly() bool {
	return o.steps[0].action == actionRead || o.steps[0].action == actionStat
}

func (o fileOperation) apply(before state) (after state, result string) {
	switch step, size := o.steps[0], len(before); step.action {
	case actionStat:
		return before, strconv.Itoa(size)
	case actionRead:
		return before, formatRead(size, before[min(step.offset, size):min(step.offset+step.length, size)])
	}
	after = slices.Clone(before)
	for _, step := range o.steps {
		switch step.action {
		case actionTruncate:
			after = resizeState(after, step.offset)
		case actionPunch:
			clear(after[min(step.offset, len(after)):min(step.offset+step.length, len(after))])
		case actionAppend:
			step.offset, result = len(after), strconv.Itoa(len(after))
			fallthrough
		default:
			after = resizeState(after, max(len(after), step.offset+step.length))
			for index := range step.length {
				after[step.offset+index] = step.firstTag + uint64(index)
			}
		}
	}
	return after, result
}

func resizeState(units state, size int) state {
	return append(units[:min(size, len(units))], make(state, max(size-len(units), 0))...)
}

func formatRead(size int, tags []uint64) string {
	text := append(strconv.AppendInt([]byte("size "), int64(size), 10), ':')
	for _, tag := range tags {
		text = strconv.AppendUint(append(text, ' '), tag, 10)
	}
	return string(text)
}

// getFirstStep returns the zero value unless recorded is a call on a file.
func getFirstStep(recorded call) fileStep {
	if input, isFileOperation := recorded.operation.(fileOperation); isFileOperation {
		return input.steps[0]
	}
	return fileStep{}
}

// listReadTags parses the result of formatRead. It returns nil for any other call.
func (c call) listReadTags() (tags []uint64) {
	if getFirstStep(c).action != actionRead {
		return nil
	}
	for _, field := range strings.Fields(c.result)[2:] {
		tag, _ := strconv.ParseUint(field, 10, 64) // formatRead writes only numbers.
		tags = append(tags, tag)
	}
	return tags
}

// resolveAppends removes the unknown outcomes from the history of a file that only
// grows, if it ends with a read of everything: that read shows where each append landed.
func resolveAppends(calls []call) []call {
	lastCall := calls[len(calls)-1]
	if getFirstStep(lastCall) != (fileStep{action: actionRead, length: maxReadLength}) || slices.ContainsFunc(calls[:len(calls)-1], func(recorded call) bool {
		return !recorded.isReadOnly() && getFirstStep(recorded).action != actionAppend || !recorded.isUnknown && recorded.endTime > lastCall.startTime
	}) {
		return calls
	}
	finalTags := lastCall.listReadTags()
	var resolved []call
	for _, recorded := range calls {
		if recorded.isUnknown {
			offset := slices.Index(finalTags, getFirstStep(recorded).firstTag)
			if offset < 0 {
				continue
			}
			recorded.isUnknown, recorded.result = false, strconv.Itoa(offset)
		}
		resolved = append(resolved, recorded)
	}
	return resolved
}
