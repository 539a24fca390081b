package bench

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	testTree = Tree{Name: "tree", FileCount: 2 * filesPerDirectory}
	testPace = Pace{WorkerCount: 3, Duration: 10 * testDuration}
)

// runSharedCase runs three participants in directory.
func runSharedCase(t *testing.T, directory string, newCase func() Case) (results [3]Metrics, errs [3]error) {
	var group sync.WaitGroup
	for index := range results {
		participant := Participant{RunName: "test", Index: index, Count: len(results), Timeout: time.Minute}
		group.Go(func() {
			results[index], errs[index] = RunCase(t.Context(), newCase(), []string{directory}, participant)
		})
	}
	group.Wait()
	return results, errs
}

func populateTestTree(t *testing.T) (directory string) {
	directory = t.TempDir()
	results, errs := runSharedCase(t, directory, func() Case { return &Populate{Tree: testTree, WorkerCount: 2} })
	require.Equal(t, [3]error{}, errs)
	require.EqualValues(t, testTree.FileCount, results[0]["file_count"])
	return directory
}

func TestParticipantsOfACaseReportOneResult(t *testing.T) {
	directory := populateTestTree(t)
	for name, newCase := range map[string]func() Case{
		"append":               func() Case { return &Append{WorkerCount: 2, TailReaderCount: 2, Duration: testDuration} },
		"separate directories": func() Case { return &SmallFiles{WorkerCount: 2, FileSize: 100, Duration: testDuration} },
		"shared directory":     func() Case { return &SmallFiles{WorkerCount: 2, SharesDirectory: true, Duration: testDuration} },
		"metadata":             func() Case { return &MetadataMix{Tree: testTree, Pace: testPace, DirectoryCount: 5} },
		"list and df": func() Case {
			return &ListAndDF{Tree: testTree, Pace: Pace{WorkerCount: 2, Duration: 10 * testDuration, Rate: 5000}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := directory
			if name == "append" {
				directory = createCaseDirectory(t, newCase())
			}
			results, errs := runSharedCase(t, directory, newCase)
			require.Equal(t, [3]error{}, errs)
			assert.Positive(t, results[0]["p99_milliseconds"])
			assert.Equal(t, [3]Metrics{results[0], results[0], results[0]}, results)
			assert.NoDirExists(t, filepath.Join(directory, "bench-test"))
		})
	}
}

func TestMismatchEndsEveryParticipant(t *testing.T) {
	_, errs := runSharedCase(t, t.TempDir(), func() Case {
		return &ListAndDF{Tree: testTree, Pace: Pace{WorkerCount: 1, Duration: time.Hour}}
	})
	for _, err := range errs {
		assert.ErrorIs(t, err, errMismatch)
	}
}

func TestTreeDetectsIncorrectFiles(t *testing.T) {
	mount := mountAccessor(populateTestTree(t))
	require.NoError(t, os.Truncate(mount.getPath(testTree.getFilePath(0, 1)), 1))
	assert.ErrorIs(t, testTree.verifyAttributes(t.Context(), mount, 0, 1), errMismatch)
	require.NoError(t, mount.Rename(t.Context(), testTree.getFilePath(0, 7), testTree.getFilePath(0, 7)+"x"))
	assert.ErrorIs(t, testTree.verifyListing(t.Context(), mount, 0), errMismatch)
	require.NoError(t, mount.Remove(t.Context(), testTree.getFilePath(1, 99)))
	assert.ErrorIs(t, testTree.verifyListing(t.Context(), mount, 1), errMismatch)
}

func TestMetadataMixDetectsLostAndSurplusFiles(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"lost":    os.Remove,
		"resized": func(path string) error { return os.Truncate(path, 1) },
		"surplus": func(path string) error { return os.Link(path, path+"x") },
	} {
		t.Run(name, func(t *testing.T) {
			mount := populateTestTree(t)
			shared := &sharedRun{participant: singleParticipant, directories: []string{filepath.Join(mount, "run")}, seeds: []string{"seed"}}
			benchmark, run := &MetadataMix{Tree: testTree, Pace: testPace, DirectoryCount: 2}, newCaseRun(shared, []string{mount})
			require.NoError(t, os.MkdirAll(run.directories[0], 0o777))
			require.NoError(t, benchmark.writeFiles(t.Context(), run))
			worker := benchmark.workers[0]
			require.NoError(t, worker.createFile(t.Context()))
			require.NoError(t, damage(mountAccessor(mount).getPath(worker.files[0].path)))
			assert.ErrorIs(t, benchmark.verifyFiles(t.Context(), run), errMismatch)
		})
	}
}

func TestHistogramPercentileIsWithinOneBucket(t *testing.T) {
	var latencies histogram
	for milliseconds := range 200 {
		latencies.addCount(getBucket(time.Duration(milliseconds+1)*time.Millisecond), 1)
	}
	for percent, expected := range map[int]float64{50: 100, 99: 198, 100: 200} {
		assert.InDelta(t, expected*1.011, latencies.getMilliseconds(percent), expected*0.011)
	}
}

func TestPopulateDetectsIncorrectData(t *testing.T) {
	mount, benchmark := mountAccessor(populateTestTree(t)), Populate{Tree: testTree}
	for fileIndex, offset := range map[int]int64{0: sparseFileSize - 8, 1: smallWriteSize, filledFileCount: 0} {
		require.NoError(t, benchmark.verifyData(mount, 1, fileIndex))
		require.NoError(t, mount.writeFile(t.Context(), testTree.getFilePath(1, fileIndex), os.O_WRONLY, make([]byte, 8), offset))
		assert.ErrorIs(t, benchmark.verifyData(mount, 1, fileIndex), errMismatch)
	}
}
