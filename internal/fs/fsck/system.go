package fsck

import (
	"context"
	"fmt"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

// systemDependencies holds what inodes expect of the system ranges. A recovery of either side can break that.
type systemDependencies struct {
	// aclInode is an inode with an ACL, or 0.
	aclInode        uint64
	lacksACLSetting bool
	// abandonedLocks is a subset of locks.
	locks, abandonedLocks []sessionLock
}

type sessionLock struct{ sessionID, inode uint64 }

func (c *checker) recordSystemDependencies(group groupSummary, record inodeRecord) {
	hasACL := record.fileType != syscall.S_IFLNK && len(group.access.GetData()) > 0
	if !hasACL && len(group.lockSessionIDs) == 0 {
		return
	}
	c.inodeMutex.Lock()
	defer c.inodeMutex.Unlock()
	if hasACL {
		c.system.aclInode = group.inode
	}
	for _, sessionID := range group.lockSessionIDs {
		c.system.locks = append(c.system.locks, sessionLock{sessionID, group.inode})
	}
}

// checkSystemDependencies reads the latest state, in which a setting or a session from before the snapshot is certain to show.
func (c *checker) checkSystemDependencies(ctx context.Context) error {
	if c.system.aclInode != 0 {
		results, err := c.config.KV.Read(ctx, kvclient.ReadKey(schema.CounterGroup, schema.ACLSettingKey()))
		if err != nil {
			return err
		}
		if c.system.lacksACLSetting = results[0].Value == nil; c.system.lacksACLSetting {
			c.reportProblem(KindLostSetting, c.system.aclInode, "it has an ACL, but 'nereid acl enable' has been lost")
		}
	}
	sessions := fs.NewSessionTable(c.config.KV)
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxParallelChecks)
	for _, lock := range c.system.locks {
		checks.Go(func() error {
			isAbandoned, err := sessions.HasAbandonedLock(ctx, lock.sessionID, lock.inode)
			if isAbandoned {
				c.reportProblem(KindAbandonedLock, lock.inode, "it has a lock of session %016x, which has ended", lock.sessionID)
				c.inodeMutex.Lock()
				defer c.inodeMutex.Unlock()
				c.system.abandonedLocks = append(c.system.abandonedLocks, lock)
			}
			return err
		})
	}
	return checks.Wait()
}

func (r *repairer) repairSystemDependencies(ctx context.Context) error {
	if r.system.lacksACLSetting {
		if err := r.commitRepair(ctx, "enabled ACLs again: remount the workers that were mounted since the recovery", fs.BuildACLEnabling()); err != nil {
			return err
		}
	}
	sessions := fs.NewSessionTable(r.config.KV)
	for _, lock := range r.system.abandonedLocks {
		description := fmt.Sprintf("released the locks of session %016x on inode %#x", lock.sessionID, lock.inode)
		if err := r.recordRepair(description, sessions.ReleasePin(ctx, lock.sessionID, lock.inode)); err != nil {
			return err
		}
	}
	return nil
}
