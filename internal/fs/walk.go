package fs

import (
	"context"
	"fmt"
	"strings"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/wire"
)

// maxRestartCount bounds how often a call begins again because an inode was
// reclaimed or replaced between two of its steps.
const maxRestartCount = 8

// pathWalk resolves names one after another. As on Linux, each step is
// linearizable and the whole walk is not atomic.
type pathWalk struct {
	transactor     *transactor
	credentials    Credentials
	followsSymlink bool
	stopsAtParent  bool
	// A walk that ends at inodeWithoutStat does not read its stat key.
	inodeWithoutStat uint64

	// inode is the position of the walk, and names are the components that remain.
	inode uint64
	names []string
	// parent and name are the last entry that the walk looked up.
	parent       uint64
	name         string
	symlinkCount int
	entries      []entryVersion

	// isLastNameMissing reports that the walk failed only because parent has no entry name.
	isLastNameMissing bool
	// access and attributes describe the inode at which a successful walk ended.
	access     accessRecord
	attributes *Attributes
}

type entryVersion struct {
	key       storeKey
	timestamp int64
}

// pathStep is one snapshot of an inode on the path.
type pathStep struct {
	access *wire.Value
	// next is the entry of the next name, or the stat key if no name remains.
	next *wire.Value
}

func (w *pathWalk) run(ctx context.Context) error {
	start := *w
	for restartCount := 0; ; {
		steps, err := w.readSteps(ctx)
		if err != nil {
			return err
		}
		for _, step := range steps {
			// The walk stalled after it read an entry, whose inode is now reclaimed.
			if step.access == nil && len(w.entries) > 0 {
				if restartCount++; restartCount > maxRestartCount {
					return newStaleError(w.inode)
				}
				*w = start
				break
			}
			if isFinished, err := w.takeStep(step); isFinished || err != nil {
				return err
			}
		}
	}
}

// readSteps returns the next steps from one round trip. It reads as far along
// the path as the guesses lead, and keeps the steps up to the first wrong guess.
//
// The guesses that proved right were unchanged from before the call, so the
// result is that of a walk that made these reads one after another.
func (w *pathWalk) readSteps(ctx context.Context) ([]pathStep, error) {
	guesses := w.transactor.guesses
	var keys []storeKey
	var guessedSteps []pathStep
	for inode, names := w.inode, w.names; ; names = names[1:] {
		if len(names) == 0 || validateName(names[0]) != nil {
			if keys = append(keys, makeAccessKey(inode)); inode != w.inodeWithoutStat {
				keys = append(keys, makeStoreKey(inode, schema.StatKey()))
			}
			break
		}
		accessKey, entryKey := makeAccessKey(inode), makeEntryKey(inode, names[0])
		keys = append(keys, accessKey, entryKey)
		access, _ := guesses.findValue(accessKey)
		entry, _ := guesses.findValue(entryKey)
		if access == nil || entry == nil || w.stopsAtParent && len(names) == 1 {
			break
		}
		guessedSteps = append(guessedSteps, pathStep{access, entry})
		inode = decodeEntry(names[0], entry).Inode
	}
	reads := make([]*wire.Read, len(keys))
	for index, key := range keys {
		reads[index] = key.buildRead()
	}
	results, err := w.transactor.kv.ReadCached(ctx, reads...)
	if err != nil {
		return nil, err
	}
	var steps []pathStep
	for index := 0; ; index++ {
		step := pathStep{access: results[2*index].Value}
		guesses.recordValue(keys[2*index], step.access)
		if nextIndex := 2*index + 1; nextIndex < len(keys) {
			if step.next = results[nextIndex].Value; keys[nextIndex].key != string(schema.StatKey()) {
				guesses.recordValue(keys[nextIndex], step.next)
			}
		}
		steps = append(steps, step)
		if index == len(guessedSteps) ||
			step.access.GetTimestamp() != guessedSteps[index].access.Timestamp ||
			step.next.GetTimestamp() != guessedSteps[index].next.Timestamp {
			return steps, nil
		}
	}
}

// takeStep advances the walk. Only a step through an existing entry can be
// followed by another step of the same read.
func (w *pathWalk) takeStep(step pathStep) (isFinished bool, err error) {
	access := decodeAccess(w.inode, step.access)
	if access.getType() == syscall.S_IFLNK && w.parent != 0 && (len(w.names) > 0 || w.followsSymlink) {
		return false, w.followSymlink(access.target)
	}
	if len(w.names) == 0 && step.access != nil {
		w.access, w.attributes = access, makeAttributes(access, step.next)
		return true, nil
	}
	if _, err := decodeSearchableDirectory(w.credentials, w.inode, step.access); err != nil {
		return true, err
	}
	w.parent, w.name, w.names = w.inode, w.names[0], w.names[1:]
	switch {
	case w.stopsAtParent && len(w.names) == 0:
		return true, nil
	case w.name == ".":
		return false, nil
	case w.name == "..":
		w.inode = access.parent
		return false, nil
	}
	if err := validateName(w.name); err != nil {
		return true, err
	}
	w.entries = append(w.entries, entryVersion{makeEntryKey(w.parent, w.name), step.next.GetTimestamp()})
	if step.next == nil {
		w.isLastNameMissing = len(w.names) == 0
		return true, newEntryError(w.parent, w.name, syscall.ENOENT)
	}
	w.inode = decodeEntry(w.name, step.next).Inode
	return false, nil
}

func (w *pathWalk) followSymlink(target string) error {
	if w.symlinkCount++; w.symlinkCount > MaxSymlinkCount {
		return fmt.Errorf("path has more than %d symbolic links: %w", MaxSymlinkCount, syscall.ELOOP)
	}
	w.inode, w.names = w.parent, append(splitPath(target), w.names...)
	if strings.HasPrefix(target, "/") {
		w.inode = RootInode
	}
	return nil
}
