package fsck

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// checkExtents compares the header with the extents, and queues their bytes on intervals.
func (c *checker) checkExtents(ctx context.Context, group groupSummary, intervals *errgroup.Group) error {
	var extentCount, coveredBytes, inlineBytes, inlineCount, endOffset int64
	var sources sourceSet
	// A named snapshot retains no chunks of a file without a name.
	hasChunks := c.snapshot != nil || group.stat.GetField(schema.StatFieldLinkCount) > 0
	if group.extentCount > 0 {
		scan := &wire.ExtentScan{EndOffset: content.MaxFileSize, ExtentLimit: scanPageSize, OmitsData: true}
		for page, err := range content.ScanExtents(ctx, c.read, group.inode, scan) {
			if err != nil {
				return err
			}
			for _, extent := range page.Extents {
				if extent.Offset < endOffset {
					c.reportProblem(KindWrongHeader, group.inode, "the extent at offset %d overlaps one that ends at %d", extent.Offset, endOffset)
				}
				extentCount, coveredBytes, endOffset = extentCount+1, coveredBytes+extent.Length, extent.GetEndOffset()
				if extent.SourceId == 0 {
					inlineBytes, inlineCount = inlineBytes+extent.Length, inlineCount+1
					continue
				}
				if !hasChunks {
					continue
				}
				if extent.IsLost() {
					c.reportUnreadableFile(group.inode, fmt.Errorf("a recovery has lost the extents of %d bytes at offset %d", extent.Length, extent.Offset))
					continue
				}
				if c.config.recordsSources {
					sources.addExtent(extent)
				}
				for offset := extent.Offset; offset < endOffset && !c.config.SkipsData && ctx.Err() == nil; offset += schema.ChunkSize {
					if part := extent.Slice(offset, offset+min(schema.ChunkSize, endOffset-offset)); !c.verifiedSources[group.inode].containsExtent(part) {
						intervals.Go(func() error { return c.checkBytes(ctx, group.inode, part) })
					}
				}
			}
		}
	}
	// The store omits the extents that are malformed or beyond the size.
	if extentCount != group.extentCount {
		c.reportProblem(KindWrongHeader, group.inode, "has %d extents, but only %d are valid and within the size %d",
			group.extentCount, extentCount, group.stat.GetField(wire.ExtentFieldLength))
		sources.isIncomplete = true
	}
	c.addSources(group.inode, sources)
	for _, field := range []struct {
		name     string
		index    uint32
		expected int64
	}{
		{"covered bytes", wire.ExtentFieldCoveredBytes, coveredBytes},
		{"inline bytes", wire.ExtentFieldInlineBytes, inlineBytes},
		{"inline extents", wire.ExtentFieldInlineCount, inlineCount},
	} {
		if stored := group.stat.GetField(field.index); stored != field.expected {
			c.reportProblem(KindWrongHeader, group.inode, "the header has %d %s, but the extents have %d", stored, field.name, field.expected)
		}
	}
	return ctx.Err()
}

// checkBytes reads the bytes of extent, which verifies their checksums.
func (c *checker) checkBytes(ctx context.Context, inode uint64, extent *wire.Extent) error {
	if _, isReported := c.unreadableInodes.Load(inode); isReported {
		return nil
	}
	count, err := c.readBytes(chunkclient.WithoutDamageRetries(ctx), inode, extent)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if errors.Is(err, kvclient.ErrUnavailable) && !errors.Is(err, chunkclient.ErrBytesDamaged) {
		// Operators delete the files of the report, so an outage must not add one.
		return fmt.Errorf("read %d bytes at offset %d of inode %#x: %w", extent.Length, extent.Offset, inode, err)
	}
	if err != nil && !errors.Is(err, content.ErrInodeGone) {
		c.reportUnreadableFile(inode, err)
	}
	c.reportMutex.Lock()
	defer c.reportMutex.Unlock()
	c.report.VerifiedBytes += int64(count)
	return nil
}

// reportUnreadableFile reports each inode once. Only KindUnreadableBytes tells the operator that no node can restore the bytes.
func (c *checker) reportUnreadableFile(inode uint64, cause error) {
	if _, isReported := c.unreadableInodes.LoadOrStore(inode, true); !isReported {
		kind := KindUnreadableBytes
		if errors.Is(cause, chunkclient.ErrSourcesUnreachable) {
			kind = KindUnavailableBytes
		}
		c.reportProblem(kind, inode, "%v", cause)
	}
}

// readBytes reads the bytes of extent for a named snapshot, and otherwise the current bytes of its interval.
func (c *checker) readBytes(ctx context.Context, inode uint64, extent *wire.Extent) (int, error) {
	destination := buffer.Allocate(int(extent.Length))
	defer destination.Release()
	if c.snapshot == nil {
		if err := c.content.ReadExtents(ctx, inode, []*wire.Extent{extent}, destination.Bytes(), extent.Offset); err != nil {
			return 0, err
		}
		return int(extent.Length), nil
	}
	view, err := c.content.NewReader(inode).OpenView(ctx, extent.Offset, extent.Length)
	if err != nil {
		return 0, err
	}
	defer view.Close()
	return view.ReadAt(ctx, destination.Bytes(), extent.Offset)
}
