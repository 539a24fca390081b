package knownbug_test

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

var runsScripts = flag.Bool("scripts", false, "run the scripts in testdata, which need root and a quiet machine")

// bugIDs has the scripts that show an open bug on real processes. Each exits with 1 if the
// bug showed, 0 if it did not, and 2 if its set-up failed. With --control it omits the trigger.
var bugIDs = map[string]string{
	"munmap_leaves_remote_mapping_stale": "T57",
	"outage_shortens_mapped_file":        "T82",
	"own_open_breaks_lease":              "T91",
	"k1_append_flags_unreadable":         "K1",
	"stopped_mount_stale_mapping":        "K15",
	"sidecar_vectored_append_torn":       "T5",
	"mmap_hangs_without_fusectl":         "T94",
}

func TestScriptsShowOpenBugs(t *testing.T) {
	if !*runsScripts {
		t.Skip("run 'make known-bugs'")
	}
	binaryPath, err := clusterdriver.BuildBinary(t.TempDir())
	require.NoError(t, err)
	for name, bugID := range bugIDs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			command := exec.Command("timeout", "--kill-after=1m", "10m", "python3", filepath.Join("testdata", name+".py"), binaryPath)
			command.Env = append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")
			output, err := command.CombinedOutput()
			require.Contains(t, []int{0, 1}, command.ProcessState.ExitCode(), "the set-up failed: %s", output)
			knownbug.ExpectIntermittentFailure(t, bugID, func() error {
				if err == nil {
					return nil
				}
				return errors.New(strings.TrimSpace(string(output)))
			})
		})
	}
}
