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

func newTestConfig(mounts ...string) HandoffConfig {
	return HandoffConfig{
		Workload:    Workload{WorkerCount: 3, FileCount: 2, FileSize: 320_000},
		Mounts:      mounts,
		WriteSize:   10_007,
		ReadSize:    70_001,
		Participant: Participant{Count: 1, Timeout: time.Minute},
	}
}

func assertDirectoryEmpty(t *testing.T, directory string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, entries)
}

func TestHandoffVerifiesAndRemovesEveryFile(t *testing.T) {
	directory := t.TempDir()
	result, err := RunHandoff(t.Context(), newTestConfig(directory, directory))
	require.NoError(t, err)
	require.NoError(t, result.CheckSuccess())
	assert.Equal(t, 6, result.VerifiedFileCount)
	assert.EqualValues(t, 6*300_000, result.VerifiedBytes)
	assertDirectoryEmpty(t, directory)
}

func TestHandoffRejectsUnrelatedMounts(t *testing.T) {
	directory := t.TempDir()
	_, err := RunHandoff(t.Context(), newTestConfig(directory, t.TempDir()))
	require.ErrorContains(t, err, "must be mounts of the same directory")
	assertDirectoryEmpty(t, directory)
}

// runParticipants runs three participants in directory, after adjust has changed their configurations.
func runParticipants(t *testing.T, directory string, adjust func(*HandoffConfig)) (results [3]Result, errs [3]error) {
	var group sync.WaitGroup
	for index := range results {
		config := newTestConfig(directory)
		config.Participant = Participant{RunName: "test", Index: index, Count: len(results), Timeout: time.Minute}
		adjust(&config)
		group.Go(func() { results[index], errs[index] = RunHandoff(t.Context(), config) })
	}
	group.Wait()
	return results, errs
}

func TestParticipantsReportOneCombinedResult(t *testing.T) {
	directory := t.TempDir()
	results, errs := runParticipants(t, directory, func(*HandoffConfig) {})
	for index, result := range results {
		require.NoError(t, errs[index])
		assert.Equal(t, results[0], result)
	}
	assert.Equal(t, 18, results[0].VerifiedFileCount)
	assertDirectoryEmpty(t, directory)
}

func TestParticipantsFindFilesInSeparateDirectories(t *testing.T) {
	directory := t.TempDir()
	results, errs := runParticipants(t, directory, func(config *HandoffConfig) { config.SeparatesDirectories = true })
	require.NoError(t, errs[0])
	assert.Equal(t, 18, results[0].VerifiedFileCount)
	assertDirectoryEmpty(t, directory)
}

func TestParticipantsRejectDifferentWorkloads(t *testing.T) {
	_, errs := runParticipants(t, t.TempDir(), func(config *HandoffConfig) { config.WorkerCount += config.Participant.Index })
	for _, err := range errs {
		assert.ErrorContains(t, err, "has workload")
	}
}

func TestFailedWriteIsCountedOnceAndBlocksNoReader(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "handoff-test", "file-1-0-0"+partialSuffix), 0o777))
	results, errs := runParticipants(t, directory, func(*HandoffConfig) {})
	require.NoError(t, errs[0])
	assert.Equal(t, 1, results[0].ErrorCount)
	assert.Equal(t, 17, results[0].VerifiedFileCount)
	assert.ErrorContains(t, results[0].CheckSuccess(), "file exists")
}

func TestVerificationDetectsDamage(t *testing.T) {
	config := newTestConfig()
	plan := newFilePlan("seed", "file", config.FileSize)
	for name, damage := range map[string]func(content []byte) []byte{
		"flipped last bit": func(content []byte) []byte { content[len(content)-1] ^= 1; return content },
		"short file":       func(content []byte) []byte { return content[:len(content)-1] },
		"long file":        func(content []byte) []byte { return append(content, 0) },
		"misplaced block":  func(content []byte) []byte { copy(content[4096:8192], content); return content },
		"lost rewrite":     func(content []byte) []byte { plan.Initial.Content.Fill(content, 0); return content },
		"block of another file": func(content []byte) []byte {
			newFilePlan("seed", "other", config.FileSize).Initial.Content.Fill(content[:4096], 0)
			return content
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "file")
			worker := newWorker(&handoffRun{HandoffConfig: config}, 0)
			require.NoError(t, worker.writeFile(t.Context(), path, plan))
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, damage(content), 0o666))
			assert.ErrorIs(t, worker.receiveFile(t.Context(), path, plan), errMismatch)
			assert.Zero(t, worker.result.VerifiedBytes)
		})
	}
}
