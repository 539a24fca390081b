package fsck

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/quota"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// accounting is the state of the checks of usage and projects, which only the live filesystem gets.
type accounting struct {
	// isComplete is false while the inodes from before an upgrade are being counted.
	isComplete bool
	// hasQuota and awaitsConversion hold the directories with a schema.QuotaKey and a schema.ConversionKey.
	hasQuota, awaitsConversion map[uint64]bool

	// checker.inodeMutex guards the next fields, which hold the damage.
	miscountedInodes       []uint64
	uncountedFiles         []uint64
	projectsWithoutQuota   []uint64
	quotasWithoutProject   []uint64
	unconvertedDirectories map[uint64]bool
	hasWrongCounters       bool
}

func readAccounting(ctx context.Context, read kvclient.ReadFunc) (_ *accounting, err error) {
	a := &accounting{unconvertedDirectories: map[uint64]bool{}}
	if a.isComplete, err = quota.IsUsageComplete(ctx, read); err != nil {
		return nil, err
	}
	if a.hasQuota, err = readTrailingIDs(ctx, read, wire.QuotaGroup); err != nil {
		return nil, err
	}
	a.awaitsConversion, err = readTrailingIDs(ctx, read, schema.ConversionGroup)
	return a, err
}

func readTrailingIDs(ctx context.Context, read kvclient.ReadFunc, group uint64) (map[uint64]bool, error) {
	ids := map[uint64]bool{}
	return ids, kvclient.VisitGroups(ctx, read, group, group, scanPageSize, func(row *wire.Row) error {
		ids[schema.ParseTrailingID(row.Key)] = true
		return nil
	})
}

// checkAccount takes a complete inode, and sets the fields of record that describe its project.
func (c *checker) checkAccount(group groupSummary, record *inodeRecord) {
	a := c.accounting
	if a == nil {
		return
	}
	record.project = uint64(group.access.GetField(schema.AccessFieldProject))
	record.isConverting = group.access.GetField(schema.AccessFieldConversionID) != 0
	record.maySpanProjects = group.stat.GetField(schema.StatFieldMaySpanProjects) != 0
	expected := wire.Account{Project: record.project, UserID: uint32(group.access.GetField(schema.AccessFieldUserID))}
	account, usage := group.stat.GetCharge()

	c.inodeMutex.Lock()
	defer c.inodeMutex.Unlock()
	if isCounted := usage.InodeCount > 0; isCounted && account != expected || !isCounted && a.isComplete {
		c.reportProblem(KindWrongUsage, group.inode, "it is not counted for its owner %d in its project %#x", expected.UserID, expected.Project)
		a.miscountedInodes = append(a.miscountedInodes, group.inode)
	}
	// That is no problem in a file of an earlier release, but its project would not follow the removal of a name.
	if record.maySpanProjects && !group.hasNameCounts {
		a.uncountedFiles = append(a.uncountedFiles, group.inode)
	}
	if record.isConverting && !a.awaitsConversion[group.inode] {
		c.reportProblem(KindWrongProject, group.inode, "the conversion of its entries to project %#x has been lost", record.project)
		a.unconvertedDirectories[group.inode] = true
	}
	if record.project == group.inode && record.parent != 0 && !a.hasQuota[group.inode] {
		c.reportProblem(KindWrongProject, group.inode, "it is the root of a project, but its quota has been lost")
		a.projectsWithoutQuota = append(a.projectsWithoutQuota, group.inode)
	}
	if record.project != group.inode && record.parent != 0 && a.hasQuota[group.inode] {
		c.reportProblem(KindWrongProject, group.inode, "it has a quota, but is not the root of a project, so that quota limits nothing")
		a.quotasWithoutProject = append(a.quotasWithoutProject, group.inode)
	}
}

// checkEntryProject requires c.inodeMutex.
func (c *checker) checkEntryProject(directory, target *inodeRecord) {
	target.hasNameInProject = target.hasNameInProject || directory.isConverting || target.project == directory.project
	// A directory that has the project of its own entry has been moved out of it, and awaits the conversion of an ancestor.
	mayDiffer := directory.isConverting || target.spansProjects() || target.project == target.number || directory.project == target.number
	if target.project != directory.project && !mayDiffer {
		c.reportProblem(KindWrongProject, target.number, "it has project %#x, but its directory has project %#x", target.project, directory.project)
		c.accounting.unconvertedDirectories[directory.number] = true
	}
}

// spansProjects reports whether the file may have names outside its project. A file with a name in any project must count for one.
func (r *inodeRecord) spansProjects() bool { return r.maySpanProjects && r.project != 0 }

// checkFileProject follows checkEntryProject of all entries.
func (c *checker) checkFileProject(record *inodeRecord) {
	if record.spansProjects() && record.nameCount > 0 && !record.hasNameInProject {
		c.reportProblem(KindWrongProject, record.number, "it has project %#x, which has none of its %d names", record.project, record.nameCount)
		c.accounting.uncountedFiles = append(c.accounting.uncountedFiles, record.number)
	}
}

// checkCounters uses the latest state of each range, because counters have no versions.
func (c *checker) checkCounters(ctx context.Context) error {
	excess, err := quota.AuditUsage(ctx, c.config.KV, c.rangeConcurrency)
	for _, counter := range excess.ListCounters() {
		c.reportProblem(KindWrongUsage, 0, "the counters of user %d in project %#x differ from the inodes by %+d bytes and %+d inodes",
			counter.UserId, counter.Project, counter.ByteCount, counter.InodeCount)
		c.accounting.hasWrongCounters = true
	}
	return err
}

// repairAccounting takes a consistent tree.
func (r *repairer) repairAccounting(ctx context.Context) error {
	a, projects := r.accounting, fs.NewProjectTable(r.config.KV)
	if count := len(a.miscountedInodes); count > 0 {
		slices.Sort(a.miscountedInodes)
		if err := r.recordRepair(fmt.Sprintf("corrected the accounts of %d inodes", count), projects.CountInodes(ctx, a.miscountedInodes)); err != nil {
			return err
		}
	}
	// The next pass finds the directories of these files unconverted.
	if inodes := slices.Compact(slices.Sorted(slices.Values(a.uncountedFiles))); len(inodes) > 0 {
		if err := r.recordRepair(fmt.Sprintf("started to count the names of %d linked files by project", len(inodes)), projects.ResetNameCounts(ctx, inodes)); err != nil {
			return err
		}
	}
	for _, project := range a.projectsWithoutQuota {
		if err := r.commitRepair(ctx, fmt.Sprintf("restored the quota of directory %#x without limits", project),
			kvclient.Put(wire.QuotaGroup, schema.QuotaKey(project), &wire.Value{}).WithConditions(kvclient.IsAbsent()),
			kvclient.Check(project, schema.AccessKey(), kvclient.FieldEquals(schema.AccessFieldProject, int64(project))),
		); err != nil {
			return err
		}
	}
	for _, directory := range a.quotasWithoutProject {
		if err := r.recordRepair(fmt.Sprintf("made directory %#x the root of the project of its quota", directory), projects.SetQuota(ctx, directory, func(*wire.Quota) {})); err != nil {
			return err
		}
	}
	for _, directory := range slices.Sorted(maps.Keys(a.unconvertedDirectories)) {
		if err := r.recordRepair(fmt.Sprintf("started to give the entries of directory %#x its project", directory), projects.RestartConversion(ctx, directory)); err != nil {
			return err
		}
	}
	if !a.hasWrongCounters {
		return nil
	}
	return r.recordRepair("recounted the usage", quota.CorrectUsage(ctx, r.config.KV, r.rangeConcurrency))
}
