package content_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const recordLength = 100

// appendRecord appends recordLength copies of fill, and returns their end offset.
func (f *fixture) appendRecord(ctx context.Context, fill byte, operations ...*wire.Operation) (int, error) {
	request := makeRequest(bytes.Repeat([]byte{fill}, recordLength), 0)
	request.IsAppend, request.MayShareCommit, request.Operations = true, true, operations
	result, err := f.store.NewWriter(f.inode).Write(ctx, request)
	if err != nil {
		return 0, err
	}
	return int(result.Header.GetField(wire.ExtentFieldLength)), nil
}

// blockCommits isolates every node until Heal, so that later appends queue.
func (f *fixture) blockCommits() {
	_, err := f.appendRecord(f.ctx, 0)
	require.NoError(f.t, err)
	for index := range f.cluster.CountNodes() {
		f.cluster.IsolateNode(index)
	}
}

func TestWaitingAppendsShareOneExtent(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		const appendCount = 50
		f.blockCommits()
		expected := make([]byte, (appendCount+1)*recordLength)
		var appenders sync.WaitGroup
		for fill := byte(1); fill <= appendCount; fill++ {
			appenders.Go(func() {
				if endOffset, err := f.appendRecord(f.ctx, fill); assert.NoError(t, err) {
					copy(expected[endOffset-recordLength:], bytes.Repeat([]byte{fill}, recordLength))
				}
			})
		}
		appenders.Go(func() {
			_, err := f.appendRecord(f.ctx, 0xff, kvclient.Check(f.inode, schema.PinKey(1), kvclient.Exists()))
			assert.ErrorAs(t, err, new(*kvclient.ConditionError), "a failed condition fails only its own append")
		})
		synctest.Wait()
		f.cluster.Heal()
		appenders.Wait()
		f.requireContent(expected)
		_, extents := f.readExtentMap()
		assert.Len(t, extents, 3, "the append of blockCommits, that of the first caller, and one batch")
	})
}

func TestAppendersThatReturnGraduallyStayInOneBatch(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		const appenderCount, roundCount = 8, 20
		f.cluster.Network.SetLatency(time.Millisecond, 0)
		var appenders sync.WaitGroup
		for index := range appenderCount {
			appenders.Go(func() {
				for range roundCount {
					time.Sleep(time.Duration(index) * 300 * time.Microsecond)
					_, err := f.appendRecord(f.ctx, byte(index))
					assert.NoError(t, err)
				}
			})
		}
		appenders.Wait()
		_, extents := f.readExtentMap()
		assert.Less(t, len(extents), roundCount*3/2)
	})
}

func TestCanceledAppendNeverLandsAfterTheNextCall(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.blockCommits()
		// When the first append ends, the third and the survivor form a batch.
		timeouts := []time.Duration{time.Second, time.Second / 2, 2 * time.Second}
		var canceled, survivor sync.WaitGroup
		for index, timeout := range timeouts {
			canceled.Go(func() {
				ctx, cancel := context.WithTimeout(f.ctx, timeout)
				defer cancel()
				startTime := time.Now()
				_, err := f.appendRecord(ctx, byte(index+1))
				assert.ErrorIs(t, err, kvclient.ErrUnavailable)
				assert.Equal(t, timeout, time.Since(startTime))
			})
			synctest.Wait()
		}
		survivor.Go(func() {
			_, err := f.appendRecord(f.ctx, 0xff)
			assert.NoError(t, err)
		})
		canceled.Wait()
		f.cluster.Heal()
		survivor.Wait()
		_, err := f.appendRecord(f.ctx, 0xfe)
		require.NoError(t, err)

		time.Sleep(kvclient.DefaultTimeout)
		header, _ := f.readExtentMap()
		data, err := f.readSpan(f.store.NewReader(f.inode), 0, int(header.GetField(wire.ExtentFieldLength)))
		require.NoError(t, err)
		assert.Equal(t, recordLength, bytes.Count(data, []byte{0xff}))
		assert.NotContains(t, data, byte(2), "the append was withdrawn from the queue")
		assert.NotContains(t, data, byte(3), "settling the append aborted its batch")
		assert.Equal(t, byte(0xfe), data[len(data)-1])
	})
}

func TestAppendsWaitWhileTheirBatchesAdvance(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		const appenderCount, recordLength = 400, 4 << 10
		store, client := f.startClient()
		f.cluster.Network.LimitBandwidth(client.Name, 50_000)
		defer f.cluster.Network.LimitBandwidth(client.Name, 0)
		startTime := time.Now()
		var appenders sync.WaitGroup
		for range appenderCount {
			appenders.Go(func() {
				request := makeRequest(make([]byte, recordLength), 0)
				request.IsAppend, request.MayShareCommit = true, true
				_, err := store.NewWriter(f.inode).Write(f.ctx, request)
				assert.NoError(t, err)
			})
		}
		appenders.Wait()
		require.Greater(t, time.Since(startTime), kvclient.DefaultTimeout)
		f.requireContent(make([]byte, appenderCount*recordLength))
	})
}
