package content_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestSequentialWritesFormOneExtent(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		const writeLength = 3*mebibyte + 17
		expected := f.generateBytes(6 * writeLength)
		writer := f.store.NewWriter(f.inode)
		for offset := 0; offset < len(expected); offset += writeLength {
			request := makeRequest(expected[offset:offset+writeLength], offset)
			request.IsAppend = offset >= len(expected)/2
			result, err := writer.Write(f.ctx, request)
			require.NoError(t, err)
			require.EqualValues(t, offset+writeLength, result.Header.GetField(wire.ExtentFieldLength))
			require.Equal(t, result.Header.Timestamp, result.Header.GetField(schema.StatFieldModifyTime))
		}
		_, extents := f.readExtentMap()
		require.Len(t, extents, 1)
		f.requireContent(expected)
	})
}

func TestSmallFileStaysInline(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		expected := f.writeRandom(0, content.MaxInlineLength)
		transaction := f.store.Begin(f.inode)
		require.NoError(t, transaction.WriteAt(f.ctx, expected[:100], int64(len(expected))))
		_, err := transaction.Commit(f.ctx)
		require.NoError(t, err)
		require.Empty(t, f.listIntents())
		require.Empty(t, f.listMarks())
		f.requireContent(slices.Concat(expected, expected[:100]))
	})
}

func TestConcurrentAppendsAreWholeAndDistinct(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.startMaintenance(f.scanMarks)
		var (
			appenders       sync.WaitGroup
			mutex           sync.Mutex
			recordsByOffset = map[int][]byte{}
		)
		for appenderIndex := range 24 {
			appenders.Go(func() {
				writer := f.store.NewWriter(f.inode)
				for sequence := range 60 {
					repeatCount := 25
					if appenderIndex < 2 && sequence%10 == 0 {
						repeatCount = 50_000
					}
					record := bytes.Repeat(binary.BigEndian.AppendUint32(nil, uint32(appenderIndex<<16|sequence)), repeatCount)
					request := makeRequest(record, 0)
					request.IsAppend, request.MayShareCommit = true, appenderIndex%4 != 0
					result, err := writer.Write(f.ctx, request)
					if !assert.NoError(t, err) {
						return
					}
					mutex.Lock()
					recordsByOffset[int(result.Header.GetField(wire.ExtentFieldLength))-len(record)] = record
					mutex.Unlock()
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		appenders.Wait()
		var expected []byte
		for range 24 * 60 {
			require.Contains(t, recordsByOffset, len(expected))
			expected = append(expected, recordsByOffset[len(expected)]...)
		}
		f.waitUntilIdle()
		f.requireContent(expected)
		f.requireCompleteReclamation()
	})
}

func TestFailedWriteHasNoEffect(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.startMaintenance(f.scanMarks)
		expected := f.writeRandom(0, 2*mebibyte)
		writer := f.store.NewWriter(f.inode)
		for _, length := range []int{100, 5 * mebibyte} {
			data := f.generateBytes(length)

			request := makeRequest(data, 0)
			request.Data = hookedReader{data, func(position int64) error {
				if position+mebibyte >= int64(length) {
					return syscall.EFAULT
				}
				return nil
			}}
			_, err := writer.Write(f.ctx, request)
			require.ErrorIs(t, err, syscall.EFAULT)

			request.Data = bytes.NewReader(data[:length-1])
			_, err = writer.Write(f.ctx, request)
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)

			request = makeRequest(data, 0)
			request.Operations = []*wire.Operation{
				kvclient.Put(f.inode, schema.XattrKey("name"), &wire.Value{}),
				kvclient.Check(f.inode, schema.PinKey(1), kvclient.IsAbsent(), kvclient.Exists()),
			}
			_, err = writer.Write(f.ctx, request)
			require.Equal(t, &kvclient.ConditionError{OperationIndex: 1, ConditionIndex: 1}, err)
		}
		f.waitUntilIdle()
		f.requireContent(expected)
		require.Equal(t, len(expected), f.countStoredBytes())
	})
}

func TestWriteLimits(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		writer := f.store.NewWriter(f.inode)
		_, err := writer.Write(f.ctx, makeRequest([]byte("x"), -1))
		require.ErrorIs(t, err, syscall.EINVAL)
		_, err = writer.Write(f.ctx, makeRequest([]byte("xy"), content.MaxFileSize-1))
		require.ErrorIs(t, err, syscall.EFBIG)

		expected := f.writeRandom(content.MaxFileSize-mebibyte, mebibyte)
		actual, err := f.readSpan(f.store.NewReader(f.inode), content.MaxFileSize-mebibyte, 2*mebibyte)
		require.NoError(t, err)
		requireSameBytes(t, expected, actual)
		for _, length := range []int{1, mebibyte} {
			request := makeRequest(make([]byte, length), 0)
			request.IsAppend = true
			_, err = writer.Write(f.ctx, request)
			require.ErrorIs(t, err, syscall.EFBIG)
		}

		for _, death := range []*wire.Operation{
			kvclient.Update(f.inode, schema.StatKey(), kvclient.SetField(schema.StatFieldLinkCount, -1)),
			kvclient.Delete(f.inode, schema.StatKey()),
		} {
			f.commit(death)
			_, err = writer.Write(f.ctx, makeRequest([]byte("x"), 0))
			require.ErrorIs(t, err, content.ErrInodeGone)
			_, err = f.readSpan(f.store.NewReader(f.inode), 0, 1)
			require.ErrorIs(t, err, content.ErrInodeGone)
		}
	})
}

func TestWriteIsStagedAgainAfterItsRequestIsAborted(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.startMaintenance(f.scanMarks)
		store, client := f.startClient()
		expected := f.generateBytes(3 * mebibyte)
		attemptCount := 0
		request := makeRequest(expected, 0)
		request.Data = hookedReader{expected, func(position int64) error {
			if position != 2*mebibyte {
				return nil
			}
			if attemptCount++; attemptCount == 1 {
				f.cluster.WaitUntil("two pieces are staged", func() bool { return len(f.listIntents()) == 2 })
				time.Sleep(time.Second)
				f.cluster.Network.Isolate(client.Name)
				f.waitUntilIdle()
				f.cluster.Heal()
			}
			return nil
		}}
		_, err := store.NewWriter(f.inode).Write(f.ctx, request)
		require.NoError(t, err)
		require.Equal(t, 2, attemptCount)
		f.waitUntilIdle()
		f.requireContent(expected)
		require.Equal(t, len(expected), f.countStoredBytes())
	})
}

func TestLongTransactionIsInvisibleAndSurvivesMaintenance(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.startMaintenance(f.scanMarks)
		expected := f.generateBytes(3 * mebibyte)
		transaction := f.store.Begin(f.inode)
		for offset := 0; offset < len(expected); offset += 4 * kibibyte {
			require.NoError(t, transaction.WriteAt(f.ctx, expected[offset:offset+4*kibibyte], int64(offset)))
		}
		time.Sleep(3 * wire.OutcomeRetention)
		f.requireContent(nil)
		_, err := transaction.Commit(f.ctx)
		require.NoError(t, err)
		require.ErrorIs(t, transaction.WriteAt(f.ctx, expected, 0), content.ErrTransactionEnded)
		transaction.Abort()
		f.waitUntilIdle()
		f.requireContent(expected)
		require.Len(t, f.listIntents(), 3)
	})
}

func TestTransactionLimitsItsIntervals(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		expected := f.writeRandom(0, 10)
		transaction := f.store.Begin(f.inode)
		for range content.MaxTransactionIntervalCount {
			require.NoError(t, transaction.Truncate(f.ctx, 1))
		}
		require.ErrorIs(t, transaction.Truncate(f.ctx, 1), content.ErrTooLarge)
		_, err := transaction.Commit(f.ctx)
		require.ErrorIs(t, err, content.ErrTooLarge)
		f.requireContent(expected)
	})
}
