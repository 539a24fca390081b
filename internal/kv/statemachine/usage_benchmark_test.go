package statemachine

import (
	"testing"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func BenchmarkObserveUsageOfRecentAccounts(b *testing.B) {
	e := &evaluation{Machine: &Machine{descriptor: &wire.RangeDescriptor{}, state: &wire.RangeState{}}}
	b.ReportAllocs()
	for index := uint32(0); b.Loop(); index++ {
		e.ObserveUsage(wire.Account{UserID: index % maxUsageChangeCount}, wire.Usage{ByteCount: 1})
	}
}
