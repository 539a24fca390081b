package content

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A write is compared with the cluster's space if it has minCheckedLength, or for refusalLifetime after a refusal.
	minCheckedLength = 64 << 20
	refusalLifetime  = time.Minute
	// spaceReportTimeout exceeds the lag of that figure, so that a write uses space that has just been freed.
	spaceReportTimeout = 2 * time.Second
	spacePollInterval  = 100 * time.Millisecond
)

// spaceCheck refuses a write that cannot fit before it stages anything. Such a write would fill every disk, and its bytes are freed
// only seconds after it fails. A program that repeats it would take all space as it returns, and no attempt would ever find enough.
type spaceCheck struct {
	// refusalTime is when a write last failed for lack of space, or nil.
	refusalTime atomic.Pointer[time.Time]
}

func (c *spaceCheck) checkLength(ctx context.Context, client *kvclient.Client, length int64) error {
	refusalTime := c.refusalTime.Load()
	if length <= PieceSize || length < minCheckedLength && (refusalTime == nil || time.Since(*refusalTime) > refusalLifetime) {
		return nil
	}
	err := waitForSpace(ctx, client, length)
	if err != nil {
		client.ReportRefusal(ctx)
	}
	return err
}

// waitForSpace returns kvclient.ErrNoSpace if length exceeds the cluster's space throughout spaceReportTimeout.
func waitForSpace(ctx context.Context, client *kvclient.Client, length int64) error {
	ctx, cancel := context.WithTimeout(ctx, spaceReportTimeout)
	defer cancel()
	// Without a figure, the nodes decide.
	var refusal error
	for {
		space, err := client.GetSpace(ctx)
		if err != nil {
			return refusal
		}
		maxLength := computeMaxLength(space)
		if float64(length) <= maxLength {
			return nil
		}
		refusal = fmt.Errorf("%w: %d bytes exceed the %.0f that all disks can take", kvclient.ErrNoSpace, length, maxLength)
		if !clock.Sleep(ctx, spacePollInterval) {
			return refusal
		}
	}
}

// computeMaxLength counts every disk. Files.AvailableBytes is 0 once any is full, although a write may avoid that one.
func computeMaxLength(space *wire.SpaceResponse) float64 {
	if space.CapacityBytes == 0 {
		return MaxFileSize
	}
	fileShare := float64(space.GetFiles().GetCapacityBytes()) / float64(space.CapacityBytes)
	return max(float64(space.GetFiles().GetAvailableBytes()), fileShare*float64(space.AvailableBytes))
}
