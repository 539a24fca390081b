package mount

import (
	"errors"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

func TestReadsStayBoundedInAnOutage(t *testing.T) {
	var result error
	synctest.Test(t, func(*testing.T) {
		gate := readGate{budget: semaphore.NewWeighted(maxReplyBytes)}
		gate.acquireBytes(maxReplyBytes)
		if gate.acquireBytes(maxRequestLength) == 0 {
			result = errors.New("the gate admits reads beyond its budget while none ends")
		}
	})
	knownbug.ExpectFailure(t, "K30", func() error { return result })
}
