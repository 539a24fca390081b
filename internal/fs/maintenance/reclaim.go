package maintenance

import (
	"cmp"
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// reclaimDelayEpochs is 1 for safety, and 1 more so that a client can still
	// open an inode that it looked up just before the unlink.
	reclaimDelayEpochs = 2
	// reclaimStepLength bounds the extents that one log entry releases.
	reclaimStepLength = 512
	// deadLinkCount in the stat key refuses every write while the extents are released.
	deadLinkCount = -1
)

// Reclaimer deletes the inodes that have no link and are open nowhere.
type Reclaimer struct {
	kv       *kvclient.Client
	sessions *fs.SessionTable
	// dueEpochs holds, for each orphan record of the last scan, the safe epoch that it waits for.
	dueEpochs map[orphanVersion]int64
}

type orphanVersion struct {
	inode     uint64
	timestamp int64
	// recoveryEpoch restarts the wait, because a recovery can make the epoch jump.
	recoveryEpoch int64
}

// NewReclaimer returns a Reclaimer.
func NewReclaimer(client *kvclient.Client) *Reclaimer {
	return &Reclaimer{kv: client, sessions: fs.NewSessionTable(client)}
}

func (r *Reclaimer) reclaimOrphans(ctx context.Context, rows []*wire.Row) error {
	// The epoch is read after the records, so every later epoch begins after their unlinks.
	results, err := r.kv.Read(ctx, kvclient.ReadKey(schema.EpochGroup, schema.EpochKey()), kvclient.ReadKey(schema.EpochGroup, schema.PartialEpochKey()))
	if err != nil || results[0].Value == nil {
		return cmp.Or(err, fs.ErrNotFormatted)
	}
	epoch := results[0].Value
	return r.reclaimInBatches(ctx, r.selectDueOrphans(rows, epoch.GetField(schema.EpochFieldCurrent), newPassedEpochs(epoch, results[1].Value)))
}

func (r *Reclaimer) selectDueOrphans(rows []*wire.Row, currentEpoch int64, passed passedEpochs) (due []*wire.Row) {
	dueEpochs := make(map[orphanVersion]int64, len(rows))
	for _, row := range rows {
		version := orphanVersion{row.Group, row.Value.GetTimestamp(), passed.recoveryEpoch}
		retentionEpochs := row.Value.GetField(schema.OrphanFieldRetentionSeconds) / int64(epochDuration/time.Second)
		dueEpoch, isKnown := r.dueEpochs[version]
		if !isKnown {
			dueEpoch = currentEpoch + reclaimDelayEpochs + retentionEpochs
		}
		dueEpochs[version] = dueEpoch
		isPassed := row.Value.GetField(schema.OrphanFieldIsPassed) == 1 && retentionEpochs == 0 || passed.hasPassed(dueEpoch, row.Group)
		if isPassed && passed.hasPassed(passed.recoveryEpoch, row.Group) {
			due = append(due, row)
		}
	}
	r.dueEpochs = dueEpochs
	return due
}

// ReclaimOrphan acts on an orphan record that every session has passed. Each
// unlink and each change of a pin gives the record a new version, so a condition
// on that version validates the read of the pins.
func (r *Reclaimer) ReclaimOrphan(ctx context.Context, inode uint64, orphan *wire.Value) error {
	results, err := r.kv.Read(ctx, buildExtentPageRead(inode, reclaimStepLength), buildPinRead(inode))
	if err != nil {
		return err
	}
	stat, isPinned := results[0].Value, len(results[1].Rows) > 0
	linkCount := stat.GetField(schema.StatFieldLinkCount)
	isOrphanUnchanged := kvclient.Check(inode, schema.OrphanKey(), kvclient.IsUnchanged(orphan))
	recordPassed := kvclient.Update(inode, schema.OrphanKey(), kvclient.SetField(schema.OrphanFieldIsPassed, 1))
	switch {
	case linkCount > 0 || stat == nil:
		_, err = r.kv.CommitIdempotent(ctx, isOrphanUnchanged, kvclient.Delete(inode, schema.OrphanKey()))
	case linkCount == deadLinkCount:
		err = r.deleteDeadInode(ctx, inode)
	case isPinned:
		sessionID := schema.ParseTrailingID(results[1].Rows[0].Key)
		if isLive, err := r.sessions.IsSessionLive(ctx, sessionID); err != nil {
			return err
		} else if !isLive {
			return r.sessions.ReleasePin(ctx, sessionID, inode) // The index of the session may lack it; see addPin in package fs.
		}
		// The release of that pin marks the record again.
		_, err = r.kv.CommitIdempotent(ctx, isOrphanUnchanged, recordPassed.WithoutMark())
	case isBare(results[0]):
		_, err = r.kv.CommitIdempotent(ctx, buildBareDeletion(inode, orphan)...)
	default:
		markDead := kvclient.Update(inode, schema.StatKey(), kvclient.SetField(schema.StatFieldLinkCount, deadLinkCount)).
			WithConditions(kvclient.FieldEquals(schema.StatFieldLinkCount, 0))
		if _, err = r.kv.CommitIdempotent(ctx, isOrphanUnchanged, markDead, kvclient.Delete(inode, schema.AccessKey()), recordPassed); err == nil {
			err = r.deleteDeadInode(ctx, inode)
		}
	}
	return err
}

// deleteDeadInode removes the keys of a dead inode in bounded steps. Its orphan
// record goes last, so another node can finish the work.
func (r *Reclaimer) deleteDeadInode(ctx context.Context, inode uint64) error {
	for {
		results, err := r.kv.Read(ctx, buildExtentPageRead(inode, reclaimStepLength))
		if err != nil {
			return err
		}
		if !results[0].IsTruncated {
			break
		}
		endOffset := results[0].Extents[len(results[0].Extents)-1].GetEndOffset()
		if _, err := r.kv.CommitIdempotent(ctx, kvclient.ClipExtents(inode, schema.StatKey(), 0, endOffset).WithGuards(kvclient.Exists())); err != nil {
			return err
		}
	}
	operations := buildInodeDeletion(inode)
	err := r.kv.VisitPrefix(ctx, inode, schema.XattrPrefix(), func(rows []*wire.Row) error {
		for _, row := range rows {
			operations = append(operations, kvclient.Delete(inode, row.Key))
		}
		return nil
	})
	if err == nil {
		_, err = r.kv.CommitIdempotent(ctx, operations...)
	}
	return err
}

func buildPinRead(inode uint64) *wire.Read {
	return kvclient.ScanKeys(inode, schema.PinPrefix(), wire.GetPrefixEnd(schema.PinPrefix()), 1)
}

func buildExtentPageRead(inode uint64, extentLimit uint32) *wire.Read {
	return kvclient.ScanExtents(inode, schema.StatKey(), &wire.ExtentScan{EndOffset: content.MaxFileSize, ExtentLimit: extentLimit, OmitsData: true, AcceptsCheckpoint: true})
}

// buildInodeDeletion leaves the released extents and the other records of package content, which removes them itself.
func buildInodeDeletion(inode uint64) []*wire.Operation {
	return []*wire.Operation{content.BuildReclaim(inode), kvclient.Delete(inode, schema.StatKey()), kvclient.Delete(inode, schema.OrphanKey())}
}
