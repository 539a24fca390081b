package content_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const scanRecordLength = 4 * kibibyte

// scanner reads adjacent records on a client of its own.
type scanner struct {
	f      *fixture
	store  *content.Store
	client *testcluster.Client
	reader *content.Reader
	offset int
}

func (f *fixture) startScanner() *scanner {
	// The cache has no room for the whole readahead, whose repeated plans must not cost round trips.
	client := f.cluster.StartClient()
	store := content.New(content.Config{KV: client.KV, CacheBytes: 3 * mebibyte})
	f.t.Cleanup(store.Close)
	return &scanner{f: f, store: store, client: client, reader: store.NewReader(f.inode)}
}

func (s *scanner) readRecord() ([]byte, error) {
	view, err := s.reader.OpenBytesView(s.f.ctx, int64(s.offset), scanRecordLength)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	data := make([]byte, scanRecordLength)
	length, err := view.ReadDeferred(s.f.ctx, data, int64(s.offset), nil)
	s.offset += scanRecordLength
	return data[:length], err
}

func (s *scanner) requireRecords(expected []byte, recordCount int) {
	for range recordCount {
		expectedRecord := expected[min(s.offset, len(expected)):min(s.offset+scanRecordLength, len(expected))]
		actual, err := s.readRecord()
		require.NoError(s.f.t, err)
		requireSameBytes(s.f.t, expectedRecord, actual)
	}
}

// startLeasedScanner returns a scanner that has a span lease up to the end of the file, and the bytes of that file.
func (f *fixture) startLeasedScanner() (*scanner, []byte) {
	expected, s := f.writeRandom(0, 40*scanRecordLength+5), f.startScanner()
	f.cluster.Network.SetAddedLatency(s.client.Name, time.Millisecond)
	s.requireRecords(expected, 2)
	copy(expected, f.writeRandom(0, 1))
	s.requireRecords(expected, 10)
	startTime := time.Now()
	s.requireRecords(expected, 2)
	require.Zero(f.t, time.Since(startTime), "a read under the lease needs no request")
	return s, expected
}

func TestSpanLeaseHidesNoChange(t *testing.T) {
	commit := func(f *fixture, operations []*wire.Operation) {
		_, err := f.kv.Commit(f.ctx, &wire.Transaction{AnchorGroup: f.inode, Operations: operations})
		require.NoError(f.t, err)
	}
	overwrite := func(f *fixture, s *scanner, expected []byte) []byte {
		copy(expected[s.offset+1:], f.writeRandom(s.offset+1, 100))
		return expected
	}
	for name, changeFile := range map[string]func(f *fixture, s *scanner, expected []byte) []byte{
		"overwrite": overwrite,
		"own overwrite": func(f *fixture, s *scanner, expected []byte) []byte {
			f.store = s.store
			return overwrite(f, s, expected)
		},
		"staged overwrite": func(f *fixture, _ *scanner, expected []byte) []byte { return f.writeRandom(0, len(expected)) },
		"append": func(f *fixture, _ *scanner, expected []byte) []byte {
			request := makeRequest([]byte("appended"), 0)
			request.IsAppend = true
			_, err := f.store.NewWriter(f.inode).Write(f.ctx, request)
			require.NoError(f.t, err)
			return append(expected, "appended"...)
		},
		"truncation": func(f *fixture, s *scanner, expected []byte) []byte {
			commit(f, content.BuildTruncate(f.inode, int64(s.offset+1)))
			return expected[:s.offset+1]
		},
		"hole": func(f *fixture, s *scanner, expected []byte) []byte {
			commit(f, content.BuildPunch(f.inode, 0, int64(s.offset+100)))
			clear(expected[:s.offset+100])
			return expected
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
				s, expected := f.startLeasedScanner()
				s.requireRecords(changeFile(f, s, expected), 30)
			})
		})
	}
}

func TestOnlyAnOverlappingWriteOutwaitsTheSpanLeaseOfAnIsolatedClient(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		s, _ := f.startLeasedScanner()
		f.cluster.Network.Isolate(s.client.Name)
		f.writeRandom(0, 1)
		_, err := s.readRecord()
		require.NoError(t, err)
		f.writeRandom(s.offset, 1)
		_, err = s.readRecord()
		require.Error(t, err)
	})
}

// The clock is simulated, so a duration counts round trips.
func TestScanBesideARandomWriterNeedsFewRoundTrips(t *testing.T) {
	const recordCount, fileSize, roundTripTime = 2048, 16 * mebibyte, 10 * time.Millisecond
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		expected, s := f.writeRandom(0, fileSize), f.startScanner()
		writerStore, writerClient := f.startClient()
		for _, name := range []string{s.client.Name, writerClient.Name} {
			f.cluster.Network.SetAddedLatency(name, roundTripTime/2)
		}
		s.requireRecords(expected, 1)
		writing, stopWrites := context.WithCancel(f.ctx)
		var writer sync.WaitGroup
		defer writer.Wait()
		defer stopWrites()
		writer.Go(func() {
			for random := rand.New(rand.NewPCG(1, 1)); writing.Err() == nil; {
				offset := random.IntN(fileSize - scanRecordLength)
				_, err := writerStore.NewWriter(f.inode).Write(f.ctx, makeRequest(expected[offset:][:scanRecordLength], offset))
				assert.NoError(t, err)
			}
		})
		time.Sleep(20 * roundTripTime)
		startTime := time.Now()
		s.requireRecords(expected, recordCount)
		roundTripCount := int(time.Since(startTime) / roundTripTime)
		t.Log(roundTripCount)
		assert.Less(t, roundTripCount, recordCount/10)
	})
}
