package simulation

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

const streamMode = 0o777

// streamUser makes most writes of streams. Unlike the writes of the superuser, they clear the setuid bit.
var streamUser = fs.Credentials{UserID: 1000, GroupID: 1000}

// attributeHistory holds what the calls on one stream imply for its later attributes.
type attributeHistory struct {
	// sizesByModifyTime holds every pair that a stat has returned. Its keys are in nanoseconds.
	sizesByModifyTime map[int64]int64
	latestModifyTime  time.Time
	// mayRepeatSize is true once a change other than an append has begun.
	mayRepeatSize bool
	// The setuid bit is set at most once. isSetuidCleared means that a write of streamUser began after that, and has returned.
	isSetuidRequested, isSetuidSet, isSetuidCleared bool
}

// runStreamStep makes one recorded call. The writer uses its own handle, so that its lock fences the call.
func (w *streamWorkload) runStreamStep(c *client, target *stream, step fileStep) (err error) {
	file := target.file
	if (c != target.writer || file == nil) && step.action != actionStat {
		if file, err = c.getFile(target.inode); err != nil {
			w.checkError(c, "open", err)
			return err
		}
	}
	input := fileOperation{target.inode, []fileStep{step}}
	target.mayRepeatSize = target.mayRepeatSize || !input.isReadOnly() && step.action != actionAppend
	return w.recordCall(c, target.name, input, func() (string, error) {
		before, isFenced := target.attributeHistory, target.isLockLost && file == target.file
		shared := target.sharedFile
		clearsSetuid := false
		if !drawBool(target.superuserProbability) {
			shared.credentials, clearsSetuid = streamUser, target.isSetuidSet
		}
		shared.checkAttributes = func(attributes *fs.Attributes) {
			if err := target.observeAttributes(before, attributes); err != nil {
				w.reportViolation("attributes", "%s: stat of %s: %v", c.Name, target.name, err)
			}
		}
		result, err := w.executeStep(c, file, shared, step)
		if err == nil && (step.action == actionWrite || step.action == actionAppend) {
			if target.isSetuidCleared = target.isSetuidCleared || clearsSetuid; isFenced {
				w.reportViolation("lock exclusion", "%s wrote to %s after another client had taken its lock", c.Name, target.name)
			}
		}
		if errors.Is(err, fs.ErrSessionExpired) {
			target.remainingWriteCount = 0
		}
		if target.isUnlinked && fs.GetErrno(err) == syscall.ESTALE {
			c.expectExpiry(target.expiryCount, err)
			err = fmt.Errorf("%w: %s", fs.ErrSessionExpired, err.Error())
		}
		return result, err
	})
}

// observeAttributes checks the result of a stat. before is h at the start of that call.
func (h *attributeHistory) observeAttributes(before attributeHistory, attributes *fs.Attributes) error {
	modifyTime := attributes.ModifyTime.UnixNano()
	if attributes.ModifyTime.Before(before.latestModifyTime) {
		return fmt.Errorf("mtime %d follows mtime %d", modifyTime, before.latestModifyTime.UnixNano())
	}
	if before.isSetuidCleared && attributes.Mode&syscall.S_ISUID != 0 {
		return fmt.Errorf("mode %#o has the setuid bit after a write", attributes.Mode)
	}
	for otherTime, otherSize := range h.sizesByModifyTime {
		repeatsOnlyTime := otherTime == modifyTime && otherSize != attributes.Size
		repeatsOnlySize := otherTime != modifyTime && otherSize == attributes.Size
		if repeatsOnlyTime || repeatsOnlySize && !h.mayRepeatSize {
			return fmt.Errorf("size %d has mtime %d, but size %d had mtime %d", attributes.Size, modifyTime, otherSize, otherTime)
		}
	}
	if h.sizesByModifyTime == nil {
		h.sizesByModifyTime = map[int64]int64{}
	}
	if h.sizesByModifyTime[modifyTime] = attributes.Size; attributes.ModifyTime.After(h.latestModifyTime) {
		h.latestModifyTime = attributes.ModifyTime
	}
	return nil
}
