package soak

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

const (
	// windowLength exceeds the 2,048 names that a mount lists with one request.
	windowLength       = 2500
	windowCreatorCount = 8
	windowLifetime     = 2 * time.Minute
	renamePause        = 20 * time.Millisecond
	listingPause       = 600 * time.Millisecond
)

// listingRound lists a large directory while one client renames its files in order; see history.CheckWindow.
type listingRound struct {
	*round
	startedCount, acknowledgedCount atomic.Int64
}

// getWindowName scatters consecutive numbers over the order of the names.
func getWindowName(number int) string {
	digits := strconv.Itoa(number)
	return fmt.Sprintf("%08x%s", crc32.ChecksumIEEE([]byte(digits)), digits)
}

func executeListing(r *round) outcome {
	l := &listingRound{round: r}
	runConcurrently(windowCreatorCount, func(index int) {
		for number := index; number < windowLength; number += windowCreatorCount {
			l.createEmptyFile(getWindowName(number))
		}
	})
	end := time.Now().Add(windowLifetime)
	clients := r.newClients(3)
	runConcurrently(len(clients), func(index int) {
		for time.Now().Before(end) && r.run.load.Err() == nil {
			if index == 0 {
				clients[index].pause(r.run.scaleInterval(renamePause))
				l.renameNext()
			} else {
				clients[index].pause(r.run.scaleInterval(listingPause))
				r.retry(l.verify)
			}
		}
	})
	return outcome{verify: l.verify, sizeBytes: 1}
}

func (l *listingRound) renameNext() {
	number := int(l.startedCount.Add(1)) - 1
	l.changeOnce("rename", unix.ENOENT, func(c *client) error {
		return unix.Rename(c.getPath(getWindowName(number)), c.getPath(getWindowName(number+windowLength)))
	})
	l.acknowledgedCount.Add(1)
}

func (l *listingRound) verify(c *client) bool {
	descriptor, isOpen := c.open(".", unix.O_RDONLY|unix.O_DIRECTORY)
	if !isOpen {
		return false
	}
	defer c.close(descriptor)
	acknowledgedCount := int(l.acknowledgedCount.Load())
	types, isListed := c.list(descriptor)
	if !isListed {
		return false
	}
	var numbers []int
	for name := range types {
		var checksum, number int
		if _, err := fmt.Sscanf(name, "%8x%d", &checksum, &number); err != nil || name != getWindowName(number) {
			l.addViolation(fmt.Errorf("unknown name %q is listed", name))
		}
		numbers = append(numbers, number)
	}
	l.addViolation(history.CheckWindow(numbers, windowLength, acknowledgedCount, int(l.startedCount.Load())))
	l.run.report.addCount("large listings", 1)
	return true
}
