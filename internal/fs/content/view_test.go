package content_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
)

func TestLongViewSurvivesOverwrite(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.startMaintenance(f.scanMarks)
		expected := f.writeRandom(0, 2*mebibyte)
		view, err := f.store.NewReader(f.inode).OpenView(f.ctx, 0, 2*mebibyte)
		require.NoError(t, err)
		view.GetHeader()
		replacement := f.writeRandom(0, 2*mebibyte)
		time.Sleep(2 * time.Minute)

		actual := make([]byte, len(expected))
		_, err = view.ReadAt(f.ctx, actual, 0)
		require.NoError(t, err)
		requireSameBytes(t, expected, actual)
		view.Close()
		f.waitUntilIdle()
		require.Equal(t, len(replacement), f.countStoredBytes())
	})
}

func TestViewWithoutLeaseRestartsOnlyIfNothingWasDelivered(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.startMaintenance(f.scanMarks)
		f.writeRandom(0, 2*mebibyte)
		store, client := f.startClient()
		unreadView, err := store.NewReader(f.inode).OpenView(f.ctx, 0, 2*mebibyte)
		require.NoError(t, err)
		defer unreadView.Close()
		startedView, err := store.NewReader(f.inode).OpenView(f.ctx, 0, 2*mebibyte)
		require.NoError(t, err)
		defer startedView.Close()
		actual := make([]byte, 2*mebibyte)
		_, err = startedView.ReadAt(f.ctx, actual[:mebibyte], mebibyte)
		require.NoError(t, err)

		// The leases are written, and then expire.
		time.Sleep(content.RetentionTime)
		f.cluster.Network.Isolate(client.Name)
		expected := f.writeRandom(0, 2*mebibyte)
		f.waitUntilIdle()
		f.cluster.Heal()

		_, err = startedView.ReadAt(f.ctx, actual[:mebibyte], 0)
		require.ErrorIs(t, err, kvclient.ErrBytesMissing)
		_, err = unreadView.ReadAt(f.ctx, actual, 0)
		require.NoError(t, err)
		requireSameBytes(t, expected, actual)
	})
}

func TestMissingBytesAreNoHole(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.writeRandom(0, 3*mebibyte)
		lost := f.listIntents()[1]
		f.commit(kvclient.Delete(lost.Group, lost.Key))
		time.Sleep(time.Second) // Followers apply the deletion.
		_, err := f.readSpan(f.store.NewReader(f.inode), 0, 3*mebibyte)
		require.ErrorIs(t, err, kvclient.ErrBytesMissing)
	})
}

func TestViewOfSeveralPages(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		var expected []byte
		for len(expected) < 20*mebibyte {
			expected = append(expected, f.writeRandom(len(expected), content.MaxInlineLength)...)
		}
		f.requireContent(expected)
	})
}

func TestSequentialReadsPrefetchAndStillSeeLaterWrites(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		const readLength = 32 * kibibyte
		expected := f.writeRandom(0, 4*mebibyte)
		reader := f.store.NewReader(f.inode)
		for offset := 0; offset < len(expected); offset += readLength {
			if offset == 2*mebibyte {
				// The rest can now come only from the cache.
				time.Sleep(time.Second)
				for _, intent := range f.listIntents() {
					f.commit(kvclient.Delete(intent.Group, intent.Key))
				}
				time.Sleep(time.Second)
				copy(expected[offset+5:], f.writeRandom(offset+5, 300*kibibyte))
				copy(expected[3*mebibyte:], f.writeRandom(3*mebibyte, 10))
			}
			actual, err := f.readSpan(reader, offset, readLength)
			require.NoError(t, err)
			requireSameBytes(t, expected[offset:offset+readLength], actual)
		}
	})
}

func TestSeek(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.writeRandom(0, mebibyte)
		offset, err := f.store.SeekHole(f.ctx, f.inode, 5)
		require.NoError(t, err)
		require.EqualValues(t, mebibyte, offset)

		// The run of data from offset 200 is longer than one page.
		for index := range 300 {
			f.writeRandom(1000+2*index, 1)
		}
		f.commit(content.BuildPunch(f.inode, 100, 200)...)
		f.commit(content.BuildTruncate(f.inode, 2*mebibyte)...)
		const pastEnd = -1
		for _, testCase := range []struct{ offset, expectedData, expectedHole int64 }{
			{-1, pastEnd, pastEnd},
			{0, 0, 100},
			{100, 200, 100},
			{199, 200, 199},
			{200, 200, mebibyte},
			{mebibyte, pastEnd, mebibyte},
			{2 * mebibyte, pastEnd, pastEnd},
		} {
			getOffset := func(offset int64, err error) int64 {
				if err != nil {
					require.ErrorIs(t, err, syscall.ENXIO)
					return pastEnd
				}
				return offset
			}
			require.Equal(t, testCase.expectedData, getOffset(f.store.SeekData(f.ctx, f.inode, testCase.offset)), "data from %d", testCase.offset)
			require.Equal(t, testCase.expectedHole, getOffset(f.store.SeekHole(f.ctx, f.inode, testCase.offset)), "hole from %d", testCase.offset)
		}
	})
}
