package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strconv"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

const namespaceObject = "namespace"

// recentTagCount is the number of newest files, and of newest directories, that calls choose from.
const recentTagCount = 3

// namespaceWorkload creates, moves and removes entries in a small tree, so that most calls conflict.
type namespaceWorkload struct {
	*simulation
	actions   []namespaceAction
	nameCount int
	// subdirectoryProbability is the share of the locations outside the top directories.
	subdirectoryProbability float64

	lastTag                          inodeTag
	topTags, directoryTags, fileTags []inodeTag
	inodesByTag                      map[inodeTag]uint64
	tagsByInode                      map[uint64]inodeTag
}

func newNamespaceWorkload(s *simulation, creator *client) workload {
	w := &namespaceWorkload{
		simulation: s, nameCount: 2 + rand.IntN(5), subdirectoryProbability: drawElement(0, 0.3, 0.6),
		actions: append(drawSubset(0.7, actionCreate, actionMakeDirectory, actionLink, actionUnlink, actionRemoveDirectory,
			actionRename, actionLookup, actionList, actionCountLinks), drawElement(actionCreate, actionMakeDirectory), actionRename, actionLookup),
		lastTag: lastTopTag, inodesByTag: map[inodeTag]uint64{}, tagsByInode: map[uint64]inodeTag{},
	}
	w.topTags = []inodeTag{1, 3, lastTopTag}[rand.IntN(2):]
	for _, tag := range w.topTags {
		w.inodesByTag[tag] = s.createInode(creator, fmt.Sprintf("top%d", tag), fs.Credentials{GroupID: uint32(tag)}, true)
	}
	return w
}

// observeInode makes an inode that a call has returned available to later calls.
func (w *namespaceWorkload) observeInode(attributes *fs.Attributes) inodeTag {
	tag := inodeTag(attributes.GroupID)
	if _, isKnown := w.tagsByInode[attributes.Inode]; isKnown {
		return tag
	}
	w.inodesByTag[tag], w.tagsByInode[attributes.Inode] = attributes.Inode, tag
	w.inodes = append(w.inodes, attributes.Inode)
	if tag.isDirectory() {
		w.directoryTags = append(w.directoryTags, tag)
	} else {
		w.fileTags = append(w.fileTags, tag)
	}
	return tag
}

func drawRecentTag(tags []inodeTag) inodeTag {
	return drawElement(tags[max(len(tags)-recentTagCount, 0):]...)
}

func (w *namespaceWorkload) drawLocation() location {
	drawn := location{drawElement(w.topTags...), 'a' + byte(rand.IntN(w.nameCount))}
	if len(w.directoryTags) > 0 && drawBool(w.subdirectoryProbability) {
		drawn.directory = drawRecentTag(w.directoryTags)
	}
	return drawn
}

func (w *namespaceWorkload) allocateTag(isDirectory bool) inodeTag {
	if w.lastTag++; w.lastTag.isDirectory() != isDirectory {
		w.lastTag++
	}
	return w.lastTag
}

func (w *namespaceWorkload) runStep(c *client) {
	input := namespaceOperation{action: drawElement(w.actions...), target: w.drawLocation()}
	if unsettled := w.findCallToSettle(c, namespaceObject); unsettled != nil {
		input.action, input.target = drawElement(actionLookup, actionList), unsettled.(namespaceOperation).target
	}
	switch input.action {
	case actionCreate, actionMakeDirectory:
		input.tag = w.allocateTag(input.action == actionMakeDirectory)
	case actionRename:
		input.source, input.flags = w.drawLocation(), drawElement(0, 0, fs.RenameNoReplace, fs.RenameExchange)
	case actionLink, actionCountLinks:
		if len(w.fileTags) > 0 && (input.action == actionLink || drawBool(0.5)) {
			input.tag = drawRecentTag(w.fileTags)
		} else {
			input.action, input.tag = actionCountLinks, input.target.directory
		}
	}
	// The history has the errors.
	execute := func() { _ = w.runOperation(c, input) }
	if input.isReadOnly() {
		execute()
		return
	}
	read := namespaceOperation{action: actionLookup, target: drawElement(input.target, cmp.Or(input.source, input.target))}
	w.runObserved(w.scenario.ObserverProbability, func(observer *client) { _ = w.runOperation(observer, read) }, execute)
}

func (w *namespaceWorkload) probe(c *client) error {
	inputs := []namespaceOperation{{action: actionMakeDirectory, target: location{lastTopTag, 'z'}, tag: w.allocateTag(true)}}
	for _, tag := range w.topTags {
		inputs = append(inputs, namespaceOperation{action: actionList, target: location{tag, 'a'}}, namespaceOperation{action: actionCountLinks, tag: tag})
	}
	inputs = append(inputs, namespaceOperation{action: actionRemoveDirectory, target: inputs[0].target})
	for _, input := range inputs {
		if err := w.runOperation(c, input); err != nil {
			return err
		}
	}
	return nil
}

func (w *namespaceWorkload) runOperation(c *client, input namespaceOperation) error {
	if input.inode = w.inodesByTag[input.target.directory]; input.action == actionCountLinks {
		input.inode = w.inodesByTag[input.tag]
	}
	return w.recordCall(c, namespaceObject, input, func() (string, error) {
		result, err := w.executeOperation(c, input)
		switch errno := fs.GetErrno(err); {
		case errno == 0 || errno == syscall.EIO || errno == syscall.ENOSPC:
			return result, err
		// The model does not distinguish a reclaimed inode from one without links.
		case errno == syscall.ESTALE && input.action == actionCountLinks:
			return "0", nil
		case errno == syscall.ESTALE:
			return syscall.ENOENT.Error(), nil
		default:
			return errno.Error(), nil
		}
	})
}

func (w *namespaceWorkload) executeOperation(c *client, input namespaceOperation) (result string, err error) {
	var attributes *fs.Attributes
	switch name := string(input.target.name); input.action {
	case actionCreate, actionMakeDirectory:
		if attributes, err = c.makeInode(fs.Credentials{GroupID: uint32(input.tag)}, input.inode, name, input.tag.isDirectory()); err == nil {
			w.observeInode(attributes)
		}
	case actionLink:
		_, err = c.fileSystem.Link(c.ctx, superuser, w.inodesByTag[input.tag], input.inode, name)
	case actionUnlink:
		err = c.fileSystem.Unlink(c.ctx, superuser, input.inode, name)
	case actionRemoveDirectory:
		err = c.fileSystem.RemoveDirectory(c.ctx, superuser, input.inode, name)
	case actionRename:
		_, err = c.fileSystem.Rename(c.ctx, superuser, w.inodesByTag[input.source.directory], string(input.source.name), input.inode, name, input.flags)
	case actionLookup:
		if attributes, err = c.fileSystem.Lookup(c.ctx, superuser, input.inode, name); err == nil {
			result = strconv.Itoa(int(w.observeInode(attributes)))
		}
	case actionCountLinks:
		if attributes, err = c.fileSystem.GetAttributes(c.ctx, input.inode); err == nil {
			result = strconv.Itoa(int(attributes.LinkCount))
		}
	case actionList:
		return w.executeListing(c, input.inode)
	}
	return result, err
}

func (w *namespaceWorkload) executeListing(c *client, inode uint64) (listing string, err error) {
	entries, err := c.listDirectory(inode, drawElement(0, 0, drawDuration(3*w.scenario.BurstInterval)))
	for _, entry := range entries {
		if _, isKnown := w.tagsByInode[entry.Inode]; !isKnown {
			attributes, err := c.fileSystem.GetAttributes(c.ctx, entry.Inode)
			if err != nil {
				return "", fmt.Errorf("%w: the tag of a listed inode is not available: %s", syscall.EIO, err.Error())
			}
			w.observeInode(attributes)
		}
		listing += formatEntry(entry.Name, w.tagsByInode[entry.Inode])
	}
	return listing, err
}

// listDirectory waits for pageDelay after each page, and omits "." and "..".
func (c *client) listDirectory(inode uint64, pageDelay time.Duration) ([]fs.Entry, error) {
	directory, err := c.fileSystem.OpenDirectory(c.ctx, superuser, inode)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	for entries := []fs.Entry(nil); ; {
		page, err := directory.ReadEntries(c.ctx, int64(len(entries)))
		if err != nil {
			return nil, err
		}
		if len(page) == 0 {
			return entries[2:], nil
		}
		entries = append(entries, page...)
		clock.Sleep(c.ctx, pageDelay)
	}
}
