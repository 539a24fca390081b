package fs

// A project is a tree whose usage is counted apart. Its ID is the inode of its root directory.
//
// Invariant: the inode of an entry has the project of its directory, unless mayInheritFrom is false, it has
// names in several (project_names.go), or the directory is being converted. A directory that is being converted has a
// conversion ID and a schema.ConversionKey, and gets both in the transaction that changes its project.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (r accessRecord) isProjectRoot() bool { return r.project == r.inode }

// setProject moves the inode of access, and its usage, to project. The conversion of a directory's entries follows in the background.
func (a *attempt) setProject(access accessRecord, project uint64) {
	inode := access.inode
	changes := []*wire.FieldChange{kvclient.SetField(schema.AccessFieldProject, int64(project))}
	if access.isDirectory() {
		changes = append(changes, kvclient.SetField(schema.AccessFieldConversionID, 1+rand.Int64N(math.MaxInt64)))
		a.addMutations(kvclient.Put(schema.ConversionGroup, schema.ConversionKey(cmp.Or(project, access.project), inode), &wire.Value{}))
		// A command waits for the keys of its own project, also for those that leave it for another.
		if project != 0 && access.project != 0 && project != access.project {
			a.addMutations(kvclient.Put(schema.ConversionGroup, schema.ConversionKey(access.project, inode), &wire.Value{}))
		}
	}
	a.addMutations(kvclient.Update(inode, schema.AccessKey(), changes...), kvclient.Update(inode, schema.StatKey(), kvclient.SetField(schema.StatFieldProject, int64(project))))
}

// inheritProject gives the inode of access the project of directory, unless mayInheritFrom is false.
func (a *attempt) inheritProject(access, directory accessRecord) {
	if access.needsProjectOf(directory) {
		a.setProject(access, directory.project)
	}
}

func (r accessRecord) needsProjectOf(directory accessRecord) bool {
	return r.project != directory.project && r.mayInheritFrom(directory)
}

// mayInheritFrom is false for the root of a project, and if the project of directory would make r one. directory
// has then been moved out of r's project, and the conversion that has yet to reach it will continue with r.
func (r accessRecord) mayInheritFrom(directory accessRecord) bool {
	return !r.isProjectRoot() && directory.project != r.inode
}

// isConverting reports whether a directory is entering or leaving one of projects.
func (t *transactor) isConverting(ctx context.Context, projects ...uint64) (bool, error) {
	var scans []*wire.Read
	for _, project := range projects {
		prefix := schema.ProjectConversionPrefix(project)
		scans = append(scans, kvclient.ScanKeys(schema.ConversionGroup, prefix, wire.GetPrefixEnd(prefix), 1))
	}
	results, err := t.kv.Read(ctx, scans...)
	for _, result := range results {
		if len(result.Rows) > 0 {
			return true, nil
		}
	}
	return false, err
}

// checkProjectChange decides whether inode may get the name of destination, in another project. isTransferable reports that it is no directory and keeps no other name.
// Nothing is refused during a conversion, because two directories of one tree can then have different projects.
func (a *attempt) checkProjectChange(inode, oldProject uint64, destination locatedEntry, isTransferable bool) error {
	newProject := destination.directory.project
	refusal := fmt.Errorf("inode %#x is a directory or has another name, and cannot move from project %#x to project %#x: %w", inode, oldProject, newProject, syscall.EXDEV)
	if isTransferable {
		if refusal = a.admitInode(inode, destination); !errors.Is(refusal, syscall.EDQUOT) {
			return refusal
		}
	}
	if isConverting, err := a.isConverting(a.ctx, oldProject, newProject); err != nil || isConverting {
		return err
	}
	return refusal
}

// moveToProject follows the move of the inode of source to destination, and returns its new entry. A
// conversion could miss an entry that moves, also within its directory, so the move converts it.
func (a *attempt) moveToProject(source, destination locatedEntry) (Entry, error) {
	directory := destination.directory
	moved, changesProject := source.Entry, source.directory.project != directory.project
	if !changesProject && source.directory.conversionID == 0 {
		return moved, nil
	}
	if source.isDirectory() {
		access, err := a.getAccess(source.Inode)
		if err == nil && changesProject {
			err = a.checkProjectChange(source.Inode, source.directory.project, destination, false)
		}
		a.inheritProject(access, directory)
		return moved, err
	}
	names, err := a.getFileNames(source.Inode)
	if err == nil && changesProject {
		err = a.checkProjectChange(source.Inode, source.directory.project, destination, names.linkCount == 1)
	}
	if err == nil {
		moved.nameGroupID = a.moveName(names, source.nameGroupID, directory.project)
	}
	return moved, err
}

// linkToProject follows the addition of a link at destination to the inode of access, and returns its entry.
func (a *attempt) linkToProject(access accessRecord, destination locatedEntry) (Entry, error) {
	directory, link := destination.directory, Entry{Inode: access.inode, Type: access.getType()}
	if access.project == directory.project {
		// A file with names in several projects is never counted outside of all.
		if access.project == 0 {
			return link, nil
		}
		if isInOneProject, err := a.isStatFieldWithin(access.inode, schema.StatFieldMaySpanProjects, 0, 0); err != nil || isInOneProject {
			return link, err
		}
	}
	names, err := a.getFileNames(access.inode)
	if err == nil && !names.mayHaveNameIn(directory.project) {
		err = a.checkProjectChange(access.inode, access.project, destination, names.linkCount == 0)
	}
	if err == nil {
		names.linkCount++
		link.nameGroupID = a.moveName(names, 0, directory.project)
	}
	return link, err
}

// unlinkFromProject follows the removal of entry, which is no directory. It usually needs no read.
func (a *attempt) unlinkFromProject(entry locatedEntry) error {
	if entry.nameGroupID == 0 && a.fileNames[entry.Inode] == nil {
		if entry.directory.project == 0 && entry.directory.conversionID == 0 {
			return nil
		}
		if isInOneProject, err := a.isStatFieldWithin(entry.Inode, schema.StatFieldMaySpanProjects, 0, 0); err != nil || isInOneProject {
			return err
		}
	}
	names, err := a.getFileNames(entry.Inode)
	if err == nil {
		names.linkCount--
		names.leaveGroup(entry.nameGroupID)
		a.storeFileNames(names, names.access.project)
	}
	return err
}
