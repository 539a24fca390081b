package kvclient

import (
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// busyReportLifetime exceeds a read lease, within which a client may create a file without asking its directory's leader first.
const busyReportLifetime = 5 * time.Second

// busyLocalities remembers wire.RangeResponse.IsLocalityBusy. The zero value is empty.
type busyLocalities struct {
	// localities is keyed by a group without its wire.LocalityBits.
	localities sync.Map
}

func (b *busyLocalities) observeResponse(group uint64, response *wire.RangeResponse) {
	if !response.IsLocalityBusy {
		return
	}
	locality := group >> wire.LocalityBits
	if _, isKnown := b.localities.LoadOrStore(locality, nil); !isKnown {
		time.AfterFunc(busyReportLifetime, func() { b.localities.Delete(locality) })
	}
}

// IsLocalityBusy reports whether a node has recently had many streams of writes in the groups that always share a range with group.
func (r Router) IsLocalityBusy(group uint64) bool {
	_, isBusy := r.client.busyLocalities.localities.Load(group >> wire.LocalityBits)
	return isBusy
}
