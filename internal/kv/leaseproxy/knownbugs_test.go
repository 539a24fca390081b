package leaseproxy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

func TestFailedLeaderOfMappedFileCausesNoLongStall(t *testing.T) {
	runFixture(t, 3, 1, func(t *testing.T, f fixture) {
		writer := f.openFile(f.openFileSystem(f.StartClient()), "file")
		caches := make([]*sizeCache, 12)
		for index := range caches {
			caches[index] = f.addCache(f.openFileSystem(f.StartClient()), "file")
			caches[index].set.RequestExpiryMargin(wire.MaxProxiedExpiryMargin)
		}
		// The election timeout and each client's proxy are random.
		knownbug.ExpectFailureInAnyAttempt(t, "U41", func() error {
			time.Sleep(3 * time.Second)
			f.TransferLeadership(writer.GetInode(), 0)
			time.Sleep(3 * time.Second)
			f.IsolateNode(0)
			defer f.Heal()
			if stall := f.appendByte(writer, caches...); stall >= maxStall {
				return fmt.Errorf("the append took %v, expected less than %v", stall, maxStall)
			}
			return nil
		})
	})
}
