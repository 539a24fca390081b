package bench

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newTimedWorker returns worker 0 of one of two participants.
func newTimedWorker(directory string, participantIndex int, warmUp, duration time.Duration) *timedWorker {
	config := newTestConfig(directory)
	config.WarmUp, config.Duration = warmUp, duration
	config.Participant = Participant{Index: participantIndex, Count: 2, Timeout: time.Minute}
	shared := &sharedRun{participant: config.Participant, directories: []string{directory}, seeds: []string{"first", "second"}}
	return &timedWorker{worker: newWorker(&handoffRun{config, shared}, 0)}
}

func TestTimedHandoffVerifiesAndRemovesEveryFile(t *testing.T) {
	directory := t.TempDir()
	config := newTestConfig(directory, directory)
	config.Duration, config.Participant.KeepsFiles = 20*time.Millisecond, true
	result, err := RunHandoff(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, result.CheckSuccess())
	assert.GreaterOrEqual(t, result.VerifiedFileCount, config.WorkerCount)
	paths, err := filepath.Glob(filepath.Join(directory, "*", "file-*"))
	require.NoError(t, err)
	assert.Len(t, paths, config.WorkerCount, "only the end markers remain")
}

func TestTimedParticipantsReportOneCombinedResult(t *testing.T) {
	directory := t.TempDir()
	results, errs := runParticipants(t, directory, func(config *HandoffConfig) {
		config.Duration, config.SeparatesDirectories = 50*time.Millisecond, true
	})
	for index, result := range results {
		require.NoError(t, errs[index])
		assert.Equal(t, results[0], result)
	}
	require.NoError(t, results[0].CheckSuccess())
	assert.GreaterOrEqual(t, results[0].VerifiedFileCount, 9)
	assert.InDelta(t, float64(results[0].MeasuredBytes)/1e9/0.05, results[0].VerifiedGBPerSecond, 1e-9)
	assertDirectoryEmpty(t, directory)
}

// The test acts as the other participant. Virtual time advances only while the worker polls.
func TestTimedWorkerBoundsItsFilesAndMeasuresOnlyItsInterval(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		worker, peer := newTimedWorker(directory, 0, time.Second, time.Second), newTimedWorker(directory, 1, 0, 0)
		startTime, results := time.Now(), make(chan Result)
		go func() { results <- worker.handOffFiles(t.Context(), startTime) }()
		for index, phase := range []string{"warm-up", "measured interval", "after the end"} {
			time.Sleep(time.Second / 2)
			assert.Equal(t, maximumUnverifiedFileCount+index, peer.receivedFileCount+countFiles(t, directory, "file-0-0-?"), phase)
			peer.receiveNextFile(t.Context(), startTime)
			peer.writeNextFile(t.Context(), startTime)
			time.Sleep(time.Second / 2)
		}
		assert.NoError(t, peer.receiveRemainingFiles(t.Context(), startTime))
		result := <-results
		assert.NoError(t, result.CheckSuccess())
		assert.EqualValues(t, 3*300_000, result.VerifiedBytes)
		assert.EqualValues(t, 300_000, result.MeasuredBytes)
		assert.Equal(t, maximumUnverifiedFileCount+2, peer.result.VerifiedFileCount)
	})
}

func TestTimedWorkerCountsAFailedWriteAndContinues(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file-0-0-1"+partialSuffix), nil, 0o666))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file-1-0-0"+endSuffix), nil, 0o666))
	synctest.Test(t, func(t *testing.T) {
		result := newTimedWorker(directory, 0, 0, time.Second).handOffFiles(t.Context(), time.Now())
		assert.Equal(t, 1, result.ErrorCount)
		assert.Equal(t, maximumUnverifiedFileCount, countFiles(t, directory, "file-0-0-?"))
	})
}

func countFiles(t *testing.T, directory, pattern string) int {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	assert.NoError(t, err)
	return len(paths)
}
