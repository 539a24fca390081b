package treecopy

// With Options.KeepsNewer, the names that a source file already has in the destination decide what its other names
// are linked to. The copy visits names in no order, so it first lists both trees, once a name needs that.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// linkSurvey holds the destination files that have a name of a source file with several names. Its candidates do not change once it is complete.
type linkSurvey struct {
	once      sync.Once
	err       error
	isStarted atomic.Bool
	// createdFiles maps a sourceID to the fileID of its new copy. appearedCopies maps a path to the linkPair of a copy that the survey has not seen.
	createdFiles, appearedCopies sync.Map

	mutex              sync.Mutex
	candidatesBySource map[sourceID][]*linkCandidate
	sourceCountsByFile map[fileID]int
	candidatesByPair   map[linkPair]*linkCandidate
	// firstMissingPaths holds the smallest path of each source file that the destination lacks.
	firstMissingPaths map[sourceID]string
}

type linkPair struct {
	source      sourceID
	destination fileID
}

// linkCandidate is a destination file that has nameCount names of one source file, among them path.
type linkCandidate struct {
	entry     *entry
	path      string
	nameCount uint32
	// isRestore is the field of the same name in the task of any of those names.
	isRestore bool
}

func (s *linkSurvey) addName(t task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.existing == nil {
		if firstPath, exists := s.firstMissingPaths[t.source.getSourceID()]; !exists || t.path < firstPath {
			s.firstMissingPaths[t.source.getSourceID()] = t.path
		}
		return
	}
	pair := linkPair{t.source.getSourceID(), t.existing.getFileID()}
	candidate := s.candidatesByPair[pair]
	if candidate == nil {
		candidate = &linkCandidate{entry: t.existing, path: t.path}
		s.candidatesByPair[pair] = candidate
		s.candidatesBySource[pair.source] = append(s.candidatesBySource[pair.source], candidate)
		s.sourceCountsByFile[pair.destination]++
	}
	candidate.nameCount++
	candidate.isRestore = candidate.isRestore || t.isRestore
}

// countNames returns how many names of t.existing are names of t.source.
func (s *linkSurvey) countNames(t task) uint32 {
	if t.source.LinkCount > 1 { // Only then has the survey run.
		if candidate := s.candidatesByPair[linkPair{t.source.getSourceID(), t.existing.getFileID()}]; candidate != nil {
			return candidate.nameCount
		}
	}
	return 1
}

func (c *copier) surveyLinks(ctx context.Context) error {
	s := &c.survey
	s.once.Do(func() {
		s.isStarted.Store(true)
		if c.destinationRoot == nil {
			return
		}
		s.candidatesBySource, s.sourceCountsByFile, s.candidatesByPair = map[sourceID][]*linkCandidate{}, map[fileID]int{}, map[linkPair]*linkCandidate{}
		s.firstMissingPaths = map[sourceID]string{}
		root := c.root
		root.existing = c.destinationRoot
		if err := c.surveyDirectory(ctx, root, make(chan struct{}, c.JobCount)); err != nil {
			s.err = fmt.Errorf("find the other names: %w", err)
		}
	})
	return s.err
}

// surveyDirectory omits a directory that is gone or unreadable, which the copy reports itself.
func (c *copier) surveyDirectory(ctx context.Context, t task, slots chan struct{}) error {
	var listed listing
	err := c.detectRestore(ctx, &t)
	if err == nil {
		listed, err = listDirectories(ctx, t)
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.ENOENT) || errors.Is(err, errSourceChanged) || errors.Is(err, errDestinationChanged) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%q: %w", t.path, err)
	}
	defer listed.close()
	var children errgroup.Group
	for name, source := range listed.sourceEntries {
		child := listed.newTask(t, name)
		switch {
		case child.existing != nil && child.existing.getType() != source.getType():
		case !source.IsDirectory():
			if source.LinkCount > 1 {
				c.survey.addName(child)
			}
		case err == nil && !c.isDestinationRoot(child):
			select {
			case slots <- struct{}{}:
				children.Go(func() error {
					defer func() { <-slots }()
					return c.surveyDirectory(ctx, child, slots)
				})
			default:
				err = c.surveyDirectory(ctx, child, slots)
			}
		}
	}
	return errors.Join(err, children.Wait(), ctx.Err())
}

// recordKeptCopy takes a name whose existing file passes for a copy. A survey that starts later sees that file itself.
func (c *copier) recordKeptCopy(ctx context.Context, t task) error {
	if t.source.LinkCount <= 1 || !c.survey.isStarted.Load() {
		return nil
	}
	err := c.surveyLinks(ctx)
	if pair := (linkPair{t.source.getSourceID(), t.existing.getFileID()}); err == nil && c.survey.candidatesByPair[pair] == nil {
		c.survey.appearedCopies.Store(t.path, pair)
	}
	return err
}

// reportSplitLinks fails each name that a concurrent copy has created, and that is no link to the file of this copy.
func (c *copier) reportSplitLinks(ctx context.Context) {
	for relativePath, stored := range c.survey.appearedCopies.Range {
		pair := stored.(linkPair)
		if created, exists := c.survey.createdFiles.Load(pair.source); exists && created != pair.destination {
			c.progress.SkippedCount.Add(-1)
			c.recordResult(ctx, task{path: relativePath.(string)}, errors.New("another copy has created this name as a separate file, instead of a hard link: remove it, and repeat one copy"))
		}
	}
}

// findOriginal returns the existing file to which the names of t.source are linked, or nil.
//
// That is the inode of the snapshot itself, whatever it holds by now, or else an earlier copy, or else an older file once it is overwritten.
func (c *copier) findOriginal(ctx context.Context, t task) (found *entry, relativePath string, _ error) {
	if err := c.surveyLinks(ctx); err != nil {
		return nil, "", err
	}
	for _, selectFile := range []func(context.Context, task) (*entry, error){c.selectSurvivor, c.selectEarlierCopy, c.selectOlderFile} {
		for _, candidate := range c.survey.candidatesBySource[t.source.getSourceID()] {
			err := c.visitDestination(ctx, t, candidate.path, func(moved task) (err error) {
				if moved.isRestore = candidate.isRestore; moved.existing.isSameInode(candidate.entry) {
					found, err = selectFile(ctx, moved)
				}
				return err
			})
			if found != nil || err != nil && !errors.Is(err, errDestinationChanged) {
				return found, candidate.path, err
			}
		}
	}
	return nil, "", nil
}

func (c *copier) selectSurvivor(ctx context.Context, t task) (*entry, error) {
	if !c.sourceOrigin.IsInSnapshot {
		return nil, nil
	}
	if isSurvivor, err := isSnapshotOfExisting(ctx, t); err != nil || !isSurvivor {
		return nil, err
	}
	return t.existing, nil
}

// selectEarlierCopy refuses a file that also has a name of another source file. Equal times do not suffice for a link, so it compares the bytes.
func (c *copier) selectEarlierCopy(ctx context.Context, t task) (*entry, error) {
	if c.survey.sourceCountsByFile[t.existing.getFileID()] > 1 {
		return nil, nil
	}
	expected, err := c.readExpectedMetadata(ctx, t)
	if err != nil {
		return nil, err
	}
	if isCopy, err := c.isEarlierCopy(ctx, t, expected); err != nil || !isCopy || t.isRestore && t.existing.Mode&^expected.Mode != 0 {
		return nil, err
	}
	if !c.Verifies { // Otherwise isEarlierCopy has compared them.
		if err := compareWithSource(ctx, t, t.existing); errors.Is(err, errContentDiffers) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	return t.existing, nil
}

// selectOlderFile overwrites a file that cannot become a link. If that is impossible, its own name reports the cause.
func (c *copier) selectOlderFile(ctx context.Context, t task) (*entry, error) {
	if c.keepsExisting(t) {
		return nil, nil
	}
	if keepsInode, err := c.keepsInode(ctx, t); err != nil || !keepsInode {
		return nil, err
	}
	overwritten, err := c.copyInode(ctx, t)
	if errors.Is(err, errNotOverwritable) {
		return nil, nil
	} else if err == nil {
		c.progress.SkippedCount.Add(-1) // The visit of t.path will count it as skipped.
	}
	return overwritten, err
}
