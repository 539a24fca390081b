package fs

// A conversion gives a file's names their project one by one, and some can stay outside. An inode does not know its
// names, so schema.NameCountsKey counts them by project while there are several. The file counts for one of those
// projects, and outside of all only once no name is in any. Without that key, all names have the project of the file.

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// fileNames describes the names of an inode that is no directory.
type fileNames struct {
	access    accessRecord
	linkCount int64
	// baseProject is the project of each entry that names none of groups. Those are counted
	// only in linkCount, so that an unlink outside of all projects need not know of them.
	baseProject uint64
	groups      []nameGroup
	// isStored reports that schema.NameCountsKey exists.
	isStored bool
	// isUncounted reports that an earlier release has left the names in unknown projects. Such a file follows
	// the name that moves, except out of all projects while mayHaveNameInProject is set.
	isUncounted, mayHaveNameInProject bool
}

// nameGroup is the entries of one project that have id as their schema.EntryFieldNameGroupID.
type nameGroup struct {
	// id is random, so an entry can keep that of a group that has ended.
	id      int64
	project uint64
	count   int64
}

const nameGroupFieldCount = 3

func makeNameCountsKey(inode uint64) storeKey { return makeStoreKey(inode, schema.NameCountsKey()) }

// decodeFileNames takes the value of schema.NameCountsKey, and sets no field that depends on the stat key.
func decodeFileNames(access accessRecord, value *wire.Value) *fileNames {
	names := &fileNames{access: access, baseProject: access.project, isStored: value != nil}
	if names.isStored {
		names.baseProject = uint64(value.GetField(0))
	}
	for index := uint32(1); value.GetField(index) != 0; index += nameGroupFieldCount {
		names.groups = append(names.groups, nameGroup{value.GetField(index), uint64(value.GetField(index + 1)), value.GetField(index + 2)})
	}
	return names
}

func (n *fileNames) encode() *wire.Value {
	fields := []int64{int64(n.baseProject)}
	for _, group := range n.groups {
		fields = append(fields, group.id, int64(group.project), group.count)
	}
	return &wire.Value{Fields: fields}
}

// getProject returns the project in which the entry with groupID is counted.
func (n *fileNames) getProject(groupID int64) uint64 {
	if index := n.findGroup(groupID); index >= 0 {
		return n.groups[index].project
	}
	return n.baseProject
}

func (n *fileNames) findGroup(groupID int64) int {
	return slices.IndexFunc(n.groups, func(group nameGroup) bool { return group.id == groupID })
}

// listProjects returns the projects that have a name, with 0 for the rest of the filesystem.
func (n *fileNames) listProjects() (projects []uint64) {
	baseCount := n.linkCount
	for _, group := range n.groups {
		projects, baseCount = append(projects, group.project), baseCount-group.count
	}
	if baseCount > 0 {
		projects = append(projects, n.baseProject)
	}
	return projects
}

func (n *fileNames) mayHaveNameIn(project uint64) bool {
	return n.isUncounted && n.linkCount > 1 || slices.Contains(n.listProjects(), project)
}

func (n *fileNames) leaveGroup(groupID int64) {
	if index := n.findGroup(groupID); index >= 0 {
		if n.groups[index].count--; n.groups[index].count <= 0 {
			n.groups = slices.Delete(n.groups, index, index+1)
		}
	}
}

// joinGroup counts an entry that is in no group for project, and returns its group ID.
func (n *fileNames) joinGroup(project uint64) int64 {
	if project == n.baseProject {
		return 0
	}
	index := slices.IndexFunc(n.groups, func(group nameGroup) bool { return group.project == project })
	if index < 0 {
		index, n.groups = len(n.groups), append(n.groups, nameGroup{id: 1 + rand.Int64N(math.MaxInt64), project: project})
	}
	n.groups[index].count++
	return n.groups[index].id
}

func listFileNameKeys(inode uint64) []storeKey {
	return []storeKey{makeAccessKey(inode), makeNameCountsKey(inode), makeStoreKey(inode, schema.StatKey())}
}

// getFileNames makes the commit conditional on its result.
func (a *attempt) getFileNames(inode uint64) (*fileNames, error) {
	if names := a.fileNames[inode]; names != nil {
		return names, nil
	}
	if err := a.loadValues(listFileNameKeys(inode)...); err != nil {
		return nil, err
	}
	access, err := a.getAccess(inode)
	if err != nil {
		return nil, err
	}
	value, err := a.getValue(makeNameCountsKey(inode))
	if err != nil {
		return nil, err
	}
	names, stat := decodeFileNames(access, value), a.values[makeStoreKey(inode, schema.StatKey())]
	flag := stat.value.GetField(schema.StatFieldMaySpanProjects)
	names.linkCount, names.isUncounted = stat.value.GetField(schema.StatFieldLinkCount), flag != 0 && value == nil
	// The stat key changes with every write.
	a.addCheck(stat.snapshot, kvclient.Check(inode, schema.StatKey(),
		kvclient.FieldEquals(schema.StatFieldLinkCount, names.linkCount), kvclient.FieldEquals(schema.StatFieldMaySpanProjects, flag)))
	if names.isUncounted && names.linkCount > 1 && access.project != 0 {
		quota, err := a.readQuota(a.ctx, access.project)
		if err != nil {
			return nil, err
		}
		names.mayHaveNameInProject = quota.Quota != nil
	}
	if a.fileNames == nil {
		a.fileNames = map[uint64]*fileNames{}
	}
	a.fileNames[inode] = names
	return names, nil
}

// moveName counts the entry with groupID for project, and returns its new group ID.
func (a *attempt) moveName(names *fileNames, groupID int64, project uint64) int64 {
	if project == 0 && names.mayHaveNameInProject {
		return 0
	} else if names.isUncounted {
		names.baseProject = project
	}
	names.leaveGroup(groupID)
	groupID = names.joinGroup(project)
	if a.storeFileNames(names, project); !names.isStored {
		return 0
	}
	return groupID
}

// storeFileNames follows a change of names. The file gets preferredProject if that is not 0 and has a name.
func (a *attempt) storeFileNames(names *fileNames, preferredProject uint64) {
	inode, projects := names.access.inode, names.listProjects()
	for _, project := range slices.Concat([]uint64{preferredProject, names.access.project}, projects) {
		if slices.Contains(projects, project) && (project != 0 || len(projects) == 1) {
			if project != names.access.project {
				a.setProject(names.access, project)
				names.access.project = project
			}
			break
		}
	}
	if len(projects) > 1 {
		a.addMutations(kvclient.Put(inode, schema.NameCountsKey(), names.encode()), buildSpanFlagUpdate(inode, 1))
		names.isStored = true
		return
	}
	if names.isStored {
		a.addMutations(kvclient.Delete(inode, schema.NameCountsKey()), buildSpanFlagUpdate(inode, 0))
	}
	names.baseProject, names.groups, names.isStored = names.access.project, nil, false
}

func buildSpanFlagUpdate(inode uint64, flag int64) *wire.Operation {
	return kvclient.Update(inode, schema.StatKey(), kvclient.SetField(schema.StatFieldMaySpanProjects, flag))
}
