package kvserver_test

import (
	"bytes"
	"fmt"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const appendGroup = wire.FirstMetadataGroup + 1

var headerKey = []byte("h")

func buildSharedAppend(data []byte, conditions ...*wire.Condition) *wire.Transaction {
	write := &wire.WriteExtent{Mode: wire.WriteExtent_APPEND, Extent: &wire.Extent{Length: int64(len(data)), Data: data}}
	return &wire.Transaction{AnchorGroup: appendGroup, MayShareCommand: true, Operations: []*wire.Operation{
		kvclient.WriteExtent(appendGroup, headerKey, write),
		kvclient.Check(appendGroup, headerKey, conditions...).WithReturnedValue(),
	}}
}

func TestSharedAppendsApplyOnceAtTheirReturnedOffsets(t *testing.T) {
	const clientCount, appendCount = 40, 20
	for _, faultProbability := range []float64{0, 0.05} {
		t.Run(fmt.Sprint(faultProbability), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Config{Seed: 1})
				cluster.Network.SetLatency(time.Millisecond, time.Millisecond)
				cluster.Network.SetMessageFaults(memnet.MessageFaults{
					Matches:                 func(_, _ string, method rpc.Method) bool { return method == kvclient.MethodExecute },
					DropResponseProbability: faultProbability, DuplicateProbability: faultProbability,
				})
				var recordsByEndOffset sync.Map
				var appenders sync.WaitGroup
				for clientIndex := range clientCount {
					client := cluster.NewClient()
					appenders.Go(func() {
						for appendIndex := range appendCount {
							record := fmt.Appendf(nil, "%d-%d\n", clientIndex, appendIndex)
							if outcome, err := client.Commit(t.Context(), buildSharedAppend(record)); assert.NoError(t, err) {
								recordsByEndOffset.Store(outcome.Values[0].GetField(wire.ExtentFieldLength), record)
							}
						}
					})
				}
				appenders.Wait()

				cluster.Network.SetMessageFaults(memnet.MessageFaults{})
				results, err := cluster.NewClient().Read(t.Context(), kvclient.ScanExtents(appendGroup, headerKey, &wire.ExtentScan{EndOffset: math.MaxInt64}))
				require.NoError(t, err)
				var data []byte
				for _, extent := range results[0].Extents {
					data = append(data, extent.Data...)
				}
				require.Equal(t, clientCount*appendCount, bytes.Count(data, []byte("\n")))
				var endOffset int64
				for record := range bytes.Lines(data) {
					endOffset += int64(len(record))
					returned, _ := recordsByEndOffset.Load(endOffset)
					require.Equal(t, record, returned, "end offset %d", endOffset)
				}
				if faultProbability == 0 {
					assert.Less(t, len(results[0].Extents), clientCount*appendCount/2)
				}
			})
		})
	}
}

func TestFalseConditionFailsEachSharedAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		cluster.Network.SetLatency(time.Millisecond, 0)
		client := cluster.NewClient()
		var appenders sync.WaitGroup
		for range 20 {
			appenders.Go(func() {
				_, err := client.Commit(t.Context(), buildSharedAppend([]byte("record"), kvclient.Exists()))
				assert.Equal(t, &kvclient.ConditionError{OperationIndex: 1}, err)
			})
		}
		appenders.Wait()

		withoutHeader := buildSharedAppend([]byte("record"))
		withoutHeader.Operations = withoutHeader.Operations[:1]
		for _, invalid := range []*wire.Transaction{withoutHeader, buildSharedAppend(make([]byte, wire.MaxSharedAppendLength+1))} {
			_, err := client.Commit(t.Context(), invalid)
			assert.ErrorIs(t, err, kvclient.ErrInvalidRequest)
		}
	})
}
