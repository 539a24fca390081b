package modelcheck

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	switchPattern     = regexp.MustCompile(`WITHOUT_[A-Z_]+`)
	stateCountPattern = regexp.MustCompile(`\d+ states, stored`)
)

// runSpin searches the whole state space of a model, and returns the verifier's report.
func runSpin(t *testing.T, modelPath string, spinFlags ...string) string {
	directory := t.TempDir()
	var output []byte
	for _, arguments := range [][]string{
		slices.Concat([]string{"spin"}, spinFlags, []string{"-a", modelPath}),
		{"gcc", "-O1", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"},
		{"./pan", "-m100000"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		var err error
		output, err = command.CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
	}
	return string(output)
}

func TestModels(t *testing.T) {
	for _, name := range []string{"commit", "chunk", "payload", "delegation", "fence"} {
		modelPath, err := filepath.Abs(filepath.Join("testdata", name+".pml"))
		require.NoError(t, err)
		source, err := os.ReadFile(modelPath)
		require.NoError(t, err)

		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := runSpin(t, modelPath)
			require.Contains(t, report, "errors: 0")
			require.NotContains(t, report, "max search depth too small")
			require.NotContains(t, report, "Search not completed")
			t.Log(stateCountPattern.FindString(report))
		})
		for _, switchName := range slices.Compact(slices.Sorted(slices.Values(switchPattern.FindAllString(string(source), -1)))) {
			t.Run(name+"/"+switchName, func(t *testing.T) {
				t.Parallel()
				require.Contains(t, runSpin(t, modelPath, "-D"+switchName), "assertion violated")
			})
		}
	}
}
