package runner

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSeedsPassAndReplay(t *testing.T) {
	const seedCount, replayCount = 40, 8
	binary, err := Build(t.Context(), t.TempDir())
	require.NoError(t, err)
	summaries, coverage := map[uint64]string{}, Coverage{}
	var undecidedSeeds []uint64
	binary.RunSeeds(t.Context(), 1, seedCount, runtime.GOMAXPROCS(0), func(result Result) bool {
		summaries[result.Seed] = result.Summary
		coverage.AddResult(result)
		if result.IsUndecided {
			undecidedSeeds = append(undecidedSeeds, result.Seed)
		}
		return assert.Empty(t, result.Failure, "replay it with: make replay SEED=%d\n%s", result.Seed, result.Output)
	})
	require.Len(t, summaries, seedCount)
	require.NoError(t, CheckUndecidedSeeds(undecidedSeeds, seedCount))
	require.NoError(t, coverage.CheckEvents(seedCount))

	// Printing the log changes the timing and the addresses of the process, and must change nothing else.
	for seed := uint64(1); seed <= replayCount; seed++ {
		require.Contains(t, summaries[seed], "digest=")
		require.NotEqual(t, summaries[seed], summaries[seed+1])
		require.Equal(t, summaries[seed], binary.RunSeed(t.Context(), seed, "-log").Summary, "seed %d", seed)
	}
}

func TestUndecidedSeedsFailARunPastTheLimit(t *testing.T) {
	require.NoError(t, CheckUndecidedSeeds([]uint64{7}, 40))
	require.ErrorContains(t, CheckUndecidedSeeds([]uint64{7, 9}, 40), "2 of 40 seeds had an undecided history, and the limit is 1: [7 9]")
	require.NoError(t, CheckUndecidedSeeds(make([]uint64, 11), 5000))
	require.Error(t, CheckUndecidedSeeds(make([]uint64, 12), 5000))
}

func TestRunWithoutRevocationsFails(t *testing.T) {
	coverage := Coverage{}
	coverage.AddResult(Result{Summary: "digest=12-34 grants=2 records=9 checkpoints=1 returns=2 revocations=0 coded=1 fallback=1 recoded=1 reconstructions=1 moves=1 undecided=0"})
	require.NoError(t, coverage.CheckEvents(1))
	require.EqualError(t, coverage.CheckEvents(40), "40 seeds had no revocations")
	coverage.AddResult(Result{Summary: "digest=56-78 revocations=1 undecided=0"})
	require.NoError(t, coverage.CheckEvents(40))
}

func TestEveryPlantedBugApplies(t *testing.T) {
	directories, err := readDirectories(t.Context())
	require.NoError(t, err)
	paths, err := filepath.Glob("../testdata/bugs/*.patch")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	// Every build with a planted bug has these patches too.
	commonPaths, err := filepath.Glob("patches/*.patch")
	require.NoError(t, err)
	for _, path := range append(paths, commonPaths...) {
		patch, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.NoError(t, applyPatch(string(patch), directories, map[string]string{}), path)
	}
}

func TestPatchAppliesOnlyToTheExpectedText(t *testing.T) {
	directory := t.TempDir()
	directories, path := map[string]string{"MODULE": directory}, filepath.Join(directory, "file")
	require.NoError(t, os.WriteFile(path, []byte("one\ntwo three\n"), 0o644))

	contents := map[string]string{}
	require.NoError(t, applyPatch("Comment.\n@@ $MODULE/file\n one\n-two\n+2\n@@ $MODULE/file\n+four\n@@ $MODULE/new\n+five\n", directories, contents))
	require.Equal(t, map[string]string{path: "one\n2 three\nfour\n", filepath.Join(directory, "new"): "five\n"}, contents)

	require.ErrorContains(t, applyPatch("@@ $MODULE/file\n-six\n", directories, contents), `does not contain "six"`)
	require.ErrorContains(t, applyPatch("@@ $MODULE/file\none\n", directories, contents), `line "one"`)
	require.ErrorIs(t, applyPatch("@@ $MODULE/absent\n-one\n", directories, contents), os.ErrNotExist)
}
