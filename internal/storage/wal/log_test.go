package wal

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	testSegmentBytes = 64 << 10
	testSpareCount   = 2
)

type testRecord struct {
	position Position
	content  []byte
}

func recoverLog(fileSystem vfs.FS, start Position) (log *Log, records []testRecord, err error) {
	log, err = Open(Config{FS: fileSystem, Directory: "/", SegmentBytes: testSegmentBytes, MaxSpareCount: testSpareCount, Logger: slog.New(slog.DiscardHandler), OnSegmentFull: func() {}, OnSpareExpiry: func() {}})
	if err == nil {
		err = log.Recover(start, func(position Position, content []byte) error {
			records = append(records, testRecord{position, bytes.Clone(content)})
			return nil
		})
	}
	return log, records, err
}

func appendRecord(tb testing.TB, log *Log, random *rand.Rand, length int) testRecord {
	content := make([]byte, length)
	for index := range content {
		content[index] = byte(random.Uint32())
	}
	position, err := log.Append(content[:length/2], content[length/2:])
	assert.NoError(tb, err)
	return testRecord{position, content}
}

// The power fails at the start of a random sync, which leaves random blocks of its frame.
func TestPowerLossKeepsPrefixOfRecords(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			disk := vfs.NewCrashableMem()
			var expected []testRecord
			var start Position
			var syncedCount int
			for range 8 {
				var crashed atomic.Pointer[vfs.MemFS]
				var remainingCount atomic.Int64
				remainingCount.Store(int64(1 + random.IntN(60)))
				crashConfig := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: rand.New(rand.NewPCG(seed, 1))}
				log, records, err := recoverLog(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if (operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync) && remainingCount.Add(-1) == 0 {
						crashed.Store(disk.CrashClone(crashConfig))
					}
					return nil
				})), start)
				require.NoError(t, err, "seed %d", seed)
				require.GreaterOrEqual(t, len(records), syncedCount, "seed %d", seed)
				require.True(t, slices.EqualFunc(expected[:len(records)], records, func(a, b testRecord) bool {
					return a.position == b.position && bytes.Equal(a.content, b.content)
				}), "seed %d", seed)
				for expected = records; crashed.Load() == nil; synctest.Wait() {
					expected = append(expected, appendRecord(t, log, random, random.IntN(1<<random.IntN(18))))
					if random.IntN(3) > 0 {
						continue
					}
					require.NoError(t, log.SyncTo(log.GetEnd()))
					if synctest.Wait(); crashed.Load() != nil {
						break
					}
					if syncedCount = len(expected); random.IntN(5) == 0 {
						start, expected, syncedCount = log.GetEnd(), nil, 0
						require.NoError(t, log.Release(start))
					}
				}
				require.NoError(t, log.Close())
				disk = crashed.Load()
			}
		})
	}
}

// writeTestLog returns a closed log of three segments, with one record in each frame.
func writeTestLog(tb testing.TB) (disk vfs.FS, records []testRecord, getPath func(Position) string) {
	disk, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 0))
	log, _, err := recoverLog(disk, 0)
	require.NoError(tb, err)
	for range 20 {
		records = append(records, appendRecord(tb, log, random, 5000))
		require.NoError(tb, log.SyncTo(log.GetEnd()))
	}
	require.NoError(tb, log.Close())
	require.EqualValues(tb, 3, log.GetEnd().GetSegmentNumber())
	return disk, records, func(position Position) string {
		return log.segments.getPath(log.segments.live[position.GetSegmentNumber()-1])
	}
}

func xorFile(tb testing.TB, disk vfs.FS, path string, offset int64, mask []byte) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(tb, err)
	content, err := io.ReadAll(file)
	require.NoError(tb, err)
	for index := range min(len(mask), len(content)-int(offset)) {
		content[int(offset)+index] ^= mask[index]
	}
	_, err = file.WriteAt(content, 0)
	require.NoError(tb, err)
	require.NoError(tb, file.Close())
}

func TestDamageBeforeTheLastFrameIsCorruption(t *testing.T) {
	for index := range 20 {
		disk, records, getPath := writeTestLog(t)
		position := records[index].position
		xorFile(t, disk, getPath(position), position.getOffset()-int64(index), bytes.Repeat([]byte{1}, 512))
		log, recovered, err := recoverLog(disk, 0)
		if index < len(records)-1 {
			require.ErrorIs(t, err, ErrCorrupt, "record %d", index)
		} else {
			require.NoError(t, err)
			require.Equal(t, records[:index], recovered)
		}
		require.NoError(t, log.Close())
	}
}

func TestShortBurstIsCorrected(t *testing.T) {
	for offset := int64(0); offset < 8192; offset += 1 + offset/16 {
		disk, records, getPath := writeTestLog(t)
		for _, index := range []int{0, 3, 9} {
			position := records[index].position - frameHeaderBytes - recordHeaderBytes
			xorFile(t, disk, getPath(position), position.getOffset()+offset, bytes.Repeat([]byte{0x81}, 1+7*index))
		}
		last := records[len(records)-1]
		xorFile(t, disk, getPath(last.position), last.position.getOffset()+offset/2, []byte{1})
		log, recovered, err := recoverLog(disk, 0)
		require.NoError(t, err, "offset %d", offset)
		require.Equal(t, records, recovered, "offset %d", offset)
		content := make([]byte, len(last.content))
		require.NoError(t, log.ReadAt(content, last.position))
		require.Equal(t, last.content, content)
		require.NoError(t, log.Close())
	}
}

// The records include the last of each segment and of the log, whose frames have two blocks and no successor in their file.
func TestFlippedBitInFrameLengthIsCorrected(t *testing.T) {
	for bitIndex := range 32 {
		disk, records, getPath := writeTestLog(t)
		for _, record := range records {
			frameOffset := record.position.getOffset() - frameHeaderBytes - recordHeaderBytes
			xorFile(t, disk, getPath(record.position), frameOffset+lengthOffset+int64(bitIndex/8), []byte{1 << (bitIndex % 8)})
		}
		log, recovered, err := recoverLog(disk, 0)
		require.NoError(t, err, "bit %d", bitIndex)
		require.Equal(t, len(records), len(recovered), "bit %d", bitIndex)
		require.Equal(t, records, recovered, "bit %d", bitIndex)
		require.NoError(t, log.Close())
	}
}

func TestDamageBeforeTheStartIsIgnored(t *testing.T) {
	disk, records, getPath := writeTestLog(t)
	xorFile(t, disk, getPath(records[2].position), records[2].position.getOffset(), bytes.Repeat([]byte{1}, 512))
	log, recovered, err := recoverLog(disk, records[2].position+5000)
	require.NoError(t, err)
	require.Equal(t, records[3:], recovered)
	require.NoError(t, log.Close())
}

func TestMissingSegmentIsCorruption(t *testing.T) {
	for _, test := range []struct{ missingIndex, startIndex int }{{0, 0}, {10, 0}, {10, 10}, {19, 19}} {
		disk, records, getPath := writeTestLog(t)
		require.NoError(t, disk.Remove(getPath(records[test.missingIndex].position)))
		_, _, err := recoverLog(disk, records[test.startIndex].position+5000)
		require.ErrorIs(t, err, ErrCorrupt, "%+v", test)
	}
}

func TestConcurrentWritersReuseSegments(t *testing.T) {
	const writerCount, recordCount = 8, 200
	disk := vfs.NewMem()
	var zeroFillCount atomic.Int64
	log, _, err := recoverLog(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && operation.Offset == 0 {
			zeroFillCount.Add(1)
		} else if operation.Kind == errorfs.OpFileSync {
			zeroFillCount.Add(-1) // Each segment has one directory sync, and one frame at offset 0.
		}
		return nil
	})), 0)
	require.NoError(t, err)
	for round := range recordCount {
		var writers sync.WaitGroup
		for index := range writerCount {
			writers.Go(func() {
				record := appendRecord(t, log, rand.New(rand.NewPCG(uint64(round), uint64(index))), 1000)
				content := make([]byte, len(record.content))
				assert.NoError(t, log.ReadAt(content, record.position))
				assert.Equal(t, record.content, content)
			})
		}
		writers.Wait()
		require.NoError(t, log.Release(log.GetEnd()))
	}
	require.NoError(t, log.Close())
	require.Greater(t, log.GetEnd().GetSegmentNumber(), uint64(20))
	require.LessOrEqual(t, zeroFillCount.Load(), int64(3+testSpareCount))
	names, err := disk.List("/")
	require.NoError(t, err)
	require.LessOrEqual(t, len(names), 2+testSpareCount)
}

func TestFailedSyncIsNotRetried(t *testing.T) {
	var isFailing atomic.Bool
	log, _, err := recoverLog(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && isFailing.Load() {
			return errorfs.ErrInjected
		}
		return nil
	})), 0)
	require.NoError(t, err)
	for index, expected := range []error{nil, errorfs.ErrInjected, errorfs.ErrInjected} {
		isFailing.Store(index == 1)
		_, err := log.Append(fmt.Append(nil, index))
		require.NoError(t, err)
		require.ErrorIs(t, log.SyncTo(log.GetEnd()), expected)
	}
	require.ErrorIs(t, log.Close(), errorfs.ErrInjected)
}

// Whatever the damage, recovery fails or returns a prefix of the records.
func FuzzRecover(f *testing.F) {
	f.Add(uint8(0), uint16(lengthOffset), []byte{0xff, 0xff, 0xff, 0xff})
	f.Add(uint8(2), uint16(3*8192), []byte{1})
	f.Fuzz(func(t *testing.T, segmentIndex uint8, offset uint16, mask []byte) {
		disk, records, getPath := writeTestLog(t)
		xorFile(t, disk, getPath(GetSegmentStart(1+uint64(segmentIndex%3))), int64(offset), mask)
		log, recovered, err := recoverLog(disk, 0)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
		for index, record := range recovered {
			require.Equal(t, records[index], record)
		}
		require.NoError(t, log.Close())
	})
}

func FuzzVisitRecords(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 7, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, body []byte) {
		var byteCount int
		err := (&frame{content: append(make([]byte, frameHeaderBytes), body...)}).visitRecords(func(_ Position, record []byte) error {
			byteCount += recordHeaderBytes + len(record)
			return nil
		})
		require.Equal(t, err == nil, byteCount == len(body))
	})
}

// A killed process leaves its last frame in the page cache, and the next one builds on that frame.
func TestRecoveredRecordSurvivesALaterPowerLoss(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	var isKilled atomic.Bool
	killed, _, err := recoverLog(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isKilled.Load() && operation.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})), 0)
	require.NoError(t, err)
	expected := []testRecord{appendRecord(t, killed, random, 100)}
	require.NoError(t, killed.SyncTo(killed.GetEnd()))
	isKilled.Store(true)
	expected = append(expected, appendRecord(t, killed, random, 100))
	require.ErrorIs(t, killed.Close(), errorfs.ErrInjected)

	requireRecords := func(fileSystem vfs.FS) {
		log, records, err := recoverLog(fileSystem, 0)
		require.NoError(t, err)
		require.Equal(t, expected, records)
		require.NoError(t, log.Close())
	}
	requireRecords(disk)
	requireRecords(disk.CrashClone(vfs.CrashCloneCfg{}))
}

func TestSurplusSparesAreReusedUntilTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _, err := recoverLog(vfs.NewMem(), 0)
		require.NoError(t, err)
		random := rand.New(rand.NewPCG(1, 0))
		const burstSegmentCount = 20
		for burstIndex := range uint64(3) {
			for log.GetEnd().GetSegmentNumber() <= (burstIndex+1)*burstSegmentCount {
				appendRecord(t, log, random, 5000)
				require.NoError(t, log.SyncTo(log.GetEnd()))
			}
			synctest.Wait()
			require.NoError(t, log.Release(log.GetEnd()))
			require.Equal(t, burstSegmentCount+2, log.segments.countFiles())
		}
		time.Sleep(SpareLifetime)
		require.NoError(t, log.Release(log.GetEnd()))
		require.Equal(t, testSpareCount+2, log.segments.countFiles())
		require.NoError(t, log.Close())
	})
}

// The log keeps a spare at all times, and must not always keep the same file.
func TestEverySpareIsReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		log, _, err := recoverLog(disk, 0)
		require.NoError(t, err)
		random := rand.New(rand.NewPCG(1, 0))
		for number := uint64(3); number < 10; number++ {
			for log.GetEnd().GetSegmentNumber() < number {
				appendRecord(t, log, random, 5000)
				require.NoError(t, log.SyncTo(log.GetEnd()))
			}
			synctest.Wait()
			require.NoError(t, log.Release(log.GetEnd()))
		}
		names, err := disk.List("/")
		require.NoError(t, err)
		require.Greater(t, slices.Min(names), "00000007")
		require.NoError(t, log.Close())
	})
}
