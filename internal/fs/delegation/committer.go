package delegation

import (
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// committer commits the records of one delegation, in order. Holders and revokers both use it.
type committer struct {
	store      *content.Store
	delegation *wire.Delegation
	sources    content.SourceAllocator
	// successor, if not nil, is the delegation that the commit which ends this one asks for.
	successor *wire.Delegation
	// sequence is the last committed record, and result that of the last commit.
	sequence uint64
	result   *content.Result
	// lacksSpace reports that staging has found a disk full. All later bytes are inline.
	lacksSpace bool
}

// commitRecords commits records, which follow c.sequence, in as few checkpoints as possible. It returns
// a *kvclient.ConditionError if the delegation has ended, or if another committer has advanced it.
func (c *committer) commitRecords(ctx context.Context, records []*wire.LogRecord, endsDelegation bool) error {
	err := c.commitCheckpoint(ctx, records, endsDelegation)
	switch {
	case errors.Is(err, kvclient.ErrNoSpace) && !c.lacksSpace:
		c.lacksSpace = true
		return c.commitRecords(ctx, records, endsDelegation)
	case errors.Is(err, content.ErrCommitTooLarge) && len(records) > 1:
		if err := c.commitRecords(ctx, records[:len(records)/2], false); err != nil {
			return err
		}
		return c.commitRecords(ctx, records[len(records)/2:], endsDelegation)
	}
	return err
}

func (c *committer) commitCheckpoint(ctx context.Context, records []*wire.LogRecord, endsDelegation bool) error {
	checkpoint := &wire.Checkpoint{DelegationId: c.delegation.GetID(), BaseSequence: c.sequence, Sequence: c.sequence, EndsDelegation: endsDelegation}
	if len(records) > 0 {
		last := records[len(records)-1]
		checkpoint.Sequence, checkpoint.VersionTimestamp = last.Sequence, last.Timestamp
	}
	inode := c.delegation.GetGroup()
	commit := content.ExtentCommit{
		Inode: inode, Extents: wire.OverlayExtents(nil, records, 0, content.MaxFileSize), Timestamp: checkpoint.VersionTimestamp,
		FirstOperation: &wire.Operation{Group: inode, Key: c.delegation.HeaderKey, Mutation: &wire.Operation_Checkpoint{Checkpoint: checkpoint}},
	}
	if !c.lacksSpace {
		commit.Sources = &c.sources
		if endsDelegation && c.successor != nil {
			commit.Grant = buildGrantOperation(c.successor)
		}
	}
	result, err := c.store.CommitExtents(ctx, commit)
	if err == nil {
		c.sequence, c.result = checkpoint.Sequence, result
	}
	return err
}
