package fs

import (
	"context"
	"time"
)

// quotaReadTimeout keeps df from waiting for the end of an outage.
const quotaReadTimeout = 3 * time.Second

// bytesPerInode converts the available space of the cluster to a number of inodes. The rows of an empty file need less.
const bytesPerInode = 1 << 10

// Capacity is what statfs(2) reports.
type Capacity struct {
	CapacityBytes, UsedBytes, AvailableBytes uint64
	MaxInodeCount, AvailableInodeCount       uint64
}

// GetCapacity returns the limits of the project of inode, and for each limit that it lacks, the numbers of the cluster.
// The latter need no majority, and replace a quota that is unavailable.
func (f *FileSystem) GetCapacity(ctx context.Context, inode uint64) (Capacity, error) {
	space, err := f.GetSpace(ctx)
	if err != nil {
		return Capacity{}, err
	}
	capacity := Capacity{
		CapacityBytes: space.CapacityBytes, UsedBytes: space.UsedBytes, AvailableBytes: space.AvailableBytes,
		MaxInodeCount: space.InodeCount + space.AvailableBytes/bytesPerInode, AvailableInodeCount: space.AvailableBytes / bytesPerInode,
	}
	ctx, cancel := context.WithTimeout(ctx, quotaReadTimeout)
	defer cancel()
	quota, _ := f.findQuota(ctx, inode)
	if quota.GetMaxByteCount() > 0 {
		capacity.CapacityBytes, capacity.UsedBytes = uint64(quota.MaxByteCount), uint64(quota.ByteCount)
		capacity.AvailableBytes = min(capacity.AvailableBytes, uint64(max(quota.MaxByteCount-quota.ByteCount, 0)))
	}
	if quota.GetMaxInodeCount() > 0 {
		capacity.MaxInodeCount, capacity.AvailableInodeCount = uint64(quota.MaxInodeCount), uint64(max(quota.MaxInodeCount-quota.InodeCount, 0))
	}
	return capacity, nil
}
