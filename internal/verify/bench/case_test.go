package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/workload"
)

const testDuration = 10 * time.Millisecond

var singleParticipant = Participant{Count: 1, Timeout: time.Minute}

// testCases holds a small instance of each case, and the name of one of its files.
var testCases = map[string]struct {
	newCase  func() Case
	fileName string
	hasData  bool
}{
	"write latency":        {func() Case { return &WriteLatency{WriteSize: 5000, Duration: testDuration} }, dataFileName, true},
	"append":               {func() Case { return &Append{WorkerCount: 5, TailReaderCount: 2, Duration: testDuration} }, dataFileName, true},
	"separate directories": {func() Case { return &SmallFiles{WorkerCount: 3, FileSize: 4096, Duration: testDuration} }, "2/0", true},
	"shared directory": {func() Case {
		return &SmallFiles{WorkerCount: 3, FileSize: 4096, Duration: testDuration, SharesDirectory: true}
	}, "2-0", true},
	"first stat":      {func() Case { return &FirstStat{WorkerCount: 3, FileCount: 4} }, "2/3", false},
	"listing":         {func() Case { return &Listing{EntryCount: 29} }, formatEntryName(28), false},
	"sequential read": {func() Case { return &SequentialRead{FileSize: bulkCallSize + 7, ReadSize: 70_001} }, dataFileName, true},
	"skewed read": {func() Case {
		return &SkewedRead{WorkerCount: 3, FileSize: 100_000, ReadSize: 7001, Duration: testDuration}
	}, dataFileName, true},
	"mixed writes": {func() Case {
		return &MixedWrites{WorkerCount: 3, FileSize: 300_000, MinWriteSize: 100, MaxWriteSize: 70_000, IsShuffled: true, IsPresized: true}
	}, dataFileName, true},
	"tail": {func() Case { return &Tail{ReaderCount: 2, WriteSize: 5000, Duration: testDuration} }, dataFileName, true},
}

func TestCasesReportMetricsAndRemoveTheirFiles(t *testing.T) {
	for name, test := range testCases {
		t.Run(name, func(t *testing.T) {
			directory := createCaseDirectory(t, test.newCase())
			metrics, err := RunCase(t.Context(), test.newCase(), []string{directory, directory, directory}, singleParticipant)
			require.NoError(t, err)
			require.NotEmpty(t, metrics)
			for key, value := range metrics {
				assert.Positive(t, value, key)
			}
			assertDirectoryEmpty(t, directory)
		})
	}
}

// newTestRun returns the run of a single participant, whose run directories are mounts.
func newTestRun(mounts []string) *caseRun {
	return newCaseRun(&sharedRun{participant: singleParticipant, directories: mounts, seeds: []string{"seed"}}, mounts)
}

// startCase runs the write phase of benchmark with one directory as both mounts.
func startCase(t *testing.T, benchmark Case) *caseRun {
	mounts := slices.Repeat([]string{createCaseDirectory(t, benchmark)}, 2)
	run := newTestRun(mounts)
	require.NoError(t, createRunDirectory(mounts, run.directories))
	require.NoError(t, benchmark.writeFiles(t.Context(), run))
	return run
}

func modifyFile(t *testing.T, path string, modify func(data []byte) []byte) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, modify(data), 0o666))
}

func TestCasesDetectIncorrectFiles(t *testing.T) {
	for caseName, test := range testCases {
		damages := map[string]func(t *testing.T, path string){
			"missing file": func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
			"long file": func(t *testing.T, path string) {
				modifyFile(t, path, func(data []byte) []byte { return append(data, 0) })
			},
		}
		if test.hasData {
			damages["short file"] = func(t *testing.T, path string) {
				modifyFile(t, path, func(data []byte) []byte { return data[:len(data)-1] })
			}
			damages["flipped bit"] = func(t *testing.T, path string) {
				modifyFile(t, path, func(data []byte) []byte { data[len(data)-1] ^= 1; return data })
			}
		} else {
			damages["incorrect name"] = func(t *testing.T, path string) { require.NoError(t, os.Rename(path, path+"x")) }
		}
		for damageName, damage := range damages {
			t.Run(caseName+"/"+damageName, func(t *testing.T) {
				benchmark := test.newCase()
				run := startCase(t, benchmark)
				require.NoError(t, benchmark.verifyFiles(t.Context(), run))
				damage(t, run.getPath(0, test.fileName))
				assert.ErrorIs(t, benchmark.verifyFiles(t.Context(), run), errMismatch)
			})
		}
	}
}

func TestCasesVerifyThroughAnotherMount(t *testing.T) {
	for name, test := range testCases {
		t.Run(name, func(t *testing.T) {
			benchmark := test.newCase()
			run := newTestRun([]string{t.TempDir(), t.TempDir()})
			for _, directory := range run.directories {
				require.NoError(t, os.Mkdir(directory, 0o777))
			}
			err := benchmark.writeFiles(t.Context(), run)
			if _, isAppend := benchmark.(*Append); isAppend {
				assert.ErrorIs(t, err, os.ErrNotExist)
				return
			}
			if _, isTail := benchmark.(*Tail); isTail {
				assert.ErrorIs(t, err, errMismatch)
				return
			}
			require.NoError(t, err)
			assert.ErrorIs(t, benchmark.verifyFiles(t.Context(), run), errMismatch)
		})
	}
}

func TestAppendRequiresEachRecordOnceAndInOrder(t *testing.T) {
	records := recordSet{content: workload.NewKeystream("label"), workerCount: 2}
	verifySequence := func(sequence ...[2]int) error {
		data := make([]byte, len(sequence)*recordSize)
		for index, record := range sequence {
			require.NoError(t, records.fillRecord(data[index*recordSize:][:recordSize], record[0], record[1]))
		}
		verifier := records.newVerifier()
		return errors.Join(verifier.verifyRecords(data), verifier.verifyCounts([]int{2, 1}))
	}
	first, second, other := [2]int{0, 0}, [2]int{0, 1}, [2]int{1, 0}
	assert.NoError(t, verifySequence(first, other, second))
	assert.Error(t, verifySequence(first, other), "lost record")
	assert.Error(t, verifySequence(first, other, first), "duplicate instead of a record")
	assert.Error(t, verifySequence(second, other, first), "reordered records")
	assert.Error(t, verifySequence(first, other, [2]int{1, 1}), "unacknowledged record")
	assert.Error(t, verifySequence(first, other, [2]int{1000, 0}), "unknown write ID")
}

func TestRunCaseRejectsInvalidInput(t *testing.T) {
	directory := t.TempDir()
	for _, benchmark := range []Case{&WriteLatency{}, &Append{}, &SmallFiles{}, &FirstStat{}, &Listing{}, &SequentialRead{}} {
		_, err := RunCase(t.Context(), benchmark, []string{directory, directory}, singleParticipant)
		assert.ErrorContains(t, err, "must be between 1 and")
	}
	_, err := RunCase(t.Context(), &Listing{EntryCount: 1}, []string{directory}, singleParticipant)
	assert.ErrorContains(t, err, "mount count must be at least 2")
	_, err = RunCase(t.Context(), &Listing{EntryCount: 1}, []string{directory, t.TempDir()}, singleParticipant)
	assert.ErrorContains(t, err, "must be mounts of the same directory")
	assertDirectoryEmpty(t, directory)
}

func TestCanceledCaseRemovesItsFiles(t *testing.T) {
	directory := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := RunCase(ctx, &SmallFiles{WorkerCount: 2, Duration: time.Hour}, []string{directory, directory}, singleParticipant)
	assert.ErrorIs(t, err, context.Canceled)
	assertDirectoryEmpty(t, directory)
}

func TestRunCaseKeepsFilesOnRequest(t *testing.T) {
	directory := t.TempDir()
	_, err := RunCase(t.Context(), &Listing{EntryCount: 5}, []string{directory, directory}, Participant{Count: 1, Timeout: time.Minute, KeepsFiles: true})
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, "bench-*", "files", "*"))
	require.NoError(t, err)
	assert.Len(t, paths, 5)
}

func TestPercentileUsesNearestRank(t *testing.T) {
	sorted := make([]time.Duration, 200)
	for index := range sorted {
		sorted[index] = time.Duration(index + 1)
	}
	assert.EqualValues(t, 100, getPercentile(sorted, 50))
	assert.EqualValues(t, 198, getPercentile(sorted, 99))
	assert.EqualValues(t, 2, getPercentile(sorted[:3], 50))
	assert.EqualValues(t, 1, getPercentile(sorted[:1], 99))
}
