package payload

import (
	"maps"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// arrivalTimeout is how long a copy is expected after an announcement, or
	// after the start of Acquire.
	arrivalTimeout = 200 * time.Millisecond
	// maxAnnouncementCount bounds the table. Further announcements are dropped.
	maxAnnouncementCount = 1 << 16
)

// announcementTable records which copies writers are still sending.
type announcementTable struct {
	mutex         sync.Mutex
	deadlines     map[wire.PayloadID]time.Time
	nextPurgeTime time.Time
}

func (t *announcementTable) recordAnnouncement(reference *wire.PayloadReference) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.After(t.nextPurgeTime) {
		maps.DeleteFunc(t.deadlines, func(_ wire.PayloadID, deadline time.Time) bool { return deadline.Before(now) })
		t.nextPurgeTime = now.Add(arrivalTimeout)
	}
	if len(t.deadlines) < maxAnnouncementCount {
		t.deadlines[reference.GetID()] = now.Add(arrivalTimeout)
	}
}

// getDeadline returns the time until which a copy is expected, or the zero time.
func (t *announcementTable) getDeadline(id wire.PayloadID) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.deadlines[id]
}
