package runner

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSeedsPassAndReplay(t *testing.T) {
	const seedCount, replayCount = 40, 8
	const firstSlowNodeSeed, slowNodeSeedCount = 1_000_000_000, 10
	const firstSnapshotSeed, snapshotSeedCount = 500_000_000, 10
	const firstMergeSeed, mergeSeedCount = 750_000_000, 5
	binary, err := Build(t.Context(), t.TempDir())
	require.NoError(t, err)
	summaries := map[uint64]string{}
	runSeeds := func(firstSeed, count uint64) Coverage {
		coverage := Coverage{}
		binary.RunSeeds(t.Context(), firstSeed, count, runtime.GOMAXPROCS(0), func(result Result) bool {
			summaries[result.Seed] = result.Summary
			coverage.AddResult(result)
			return assert.Empty(t, result.Failure, "replay it with: make replay SEED=%d\n%s", result.Seed, result.Output)
		})
		return coverage
	}
	coverage := runSeeds(1, seedCount)
	require.Len(t, summaries, seedCount)
	require.NoError(t, coverage.CheckEvents(seedCount))
	runSeeds(firstSlowNodeSeed, slowNodeSeedCount)
	require.Positive(t, runSeeds(firstSnapshotSeed, snapshotSeedCount)["snapshots"])
	require.Positive(t, runSeeds(firstMergeSeed, mergeSeedCount)["merges"])

	// Printing the log changes the timing and the addresses of the process, and must change nothing else.
	for seed := uint64(1); seed <= replayCount; seed++ {
		require.Contains(t, summaries[seed], "digest=")
		require.NotEqual(t, summaries[seed], summaries[seed+1])
		require.Equal(t, summaries[seed], binary.RunSeed(t.Context(), seed, "-log").Summary, "seed %d", seed)
	}
	require.Equal(t, summaries[firstSnapshotSeed], binary.RunSeed(t.Context(), firstSnapshotSeed, "-log").Summary)
}

func TestRunWithoutRevocationsFails(t *testing.T) {
	coverage := Coverage{}
	coverage.AddResult(Result{Summary: "digest=12-34 grants=2 records=9 checkpoints=1 returns=2 revocations=0 coded=1 fallback=1 recoded=1 reconstructions=1 moves=1 logchanges=1 relocated=1"})
	require.NoError(t, coverage.CheckEvents(1))
	require.EqualError(t, coverage.CheckEvents(40), "40 seeds had no revocations")
	coverage.AddResult(Result{Summary: "digest=56-78 revocations=1"})
	require.NoError(t, coverage.CheckEvents(40))
}

func TestRunOfSnapshotSeedsWithoutSnapshotsFails(t *testing.T) {
	coverage := Coverage{}
	for index := range uint64(minClassSeedCount) {
		require.NoError(t, coverage.CheckEvents(int(index)))
		coverage.AddResult(Result{Seed: 500_000_000 + index, Summary: "digest=12-34 snapshots=0"})
	}
	require.EqualError(t, coverage.CheckEvents(minClassSeedCount), "10 seeds had no snapshots during their faults")
	coverage.AddResult(Result{Seed: 1_500_000_000, Summary: "digest=56-78 snapshots=1"})
	require.NoError(t, coverage.CheckEvents(minClassSeedCount+1))
}

func TestEveryPlantedBugAppliesAndCompiles(t *testing.T) {
	directories, err := readDirectories(t.Context())
	require.NoError(t, err)
	paths, err := filepath.Glob("../testdata/bugs/*.patch")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			patch, err := os.ReadFile(path)
			require.NoError(t, err)
			combined, contents := map[string]string{}, map[string]string{}
			require.NoError(t, applyPatch(pageSizePatch, directories, combined))
			require.NoError(t, applyPatch(string(patch), directories, combined))

			// Without the common patches, the dependencies of the changed packages are in the build cache.
			require.NoError(t, applyPatch(string(patch), directories, contents))
			overlayPath, err := writeOverlay(t.TempDir(), contents)
			require.NoError(t, err)
			arguments := []string{"build", "-overlay", overlayPath}
			for changedPath := range contents {
				arguments = append(arguments, filepath.Dir(changedPath))
			}
			output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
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
