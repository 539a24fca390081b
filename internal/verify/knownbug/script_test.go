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
	"expiry_loses_pinned_read":   "N16",
	"copy_after_outage_fails":    "T223",
	"deadlock_across_two_mounts": "T235",
	"copy_fails_on_own_flush":    "T558",
}

// intermittentBugIDs has the scripts of the same kind whose bug does not show in every run.
var intermittentBugIDs = map[string]string{
	// A call or a signal must fall into an interval that the script does not control.
	"munmap_leaves_remote_mapping_stale":  "T57",
	"closed_gate_kill_gives_eperm":        "T232",
	"paused_majority_extends_timeout":     "T559",
	"remote_truncation_interrupts_splice": "N36",
	// The calls are random, and the bug has shown in one run.
	"conversion_charges_other_project": "U36",
	// The load saturates a process only if the machine is slow or busy enough.
	"open_waits_for_continuous_stores": "T404",
}

// fixedBugIDs has the scripts of the same kind whose bug, or whose part of it, is fixed.
var fixedBugIDs = map[string]string{
	"stopped_mount_stale_mapping DIRTY_PAGE_COUNT=8192": "K15",
	"killed_mount_shortens_committed_write":             "K13",

	"expiry_loses_pinned_read TRIGGER=outage":         "N16",
	"open_files_stall_mount":                          "U6",
	"closed_file_refuses_flock":                       "U50",
	"clone_credential_writes_original":                "T242",
	"exchanges_leave_name_interrupted":                "T524",
	"retire_ca_cuts_off_running_mount":                "U32",
	"deleted_small_files_keep_space":                  "U30",
	"snapshot_retains_earlier_deletions":              "U30",
	"revoked_mount_reads_snapshot":                    "T239",
	"quota_limit_bypassed":                            "U33",
	"quota_limit_bypassed TRIGGER=append":             "U33",
	"quota_limit_bypassed TRIGGER=truncate":           "U33",
	"quota_limit_bypassed TRIGGER=link":               "U34",
	"quota_unenforced_in_partial_outage":              "U35",
	"transactions_exhaust_mount_memory":               "U39",
	"truncation_zeroes_splice":                        "K14",
	"outage_shortens_mapped_file":                     "T82",
	"own_open_breaks_lease":                           "T91",
	"many_dirty_files_stay_stale":                     "T138",
	"large_mappings_stay_stale":                       "T138",
	"large_mappings_stay_stale TRIGGER=processes":     "T138",
	"stopped_mount_stale_mapping":                     "K15",
	"stopped_mount_stale_splice":                      "K15",
	"chmod_and_seek_stall_appends":                    "G10",
	"rewritten_rows_overrun_reserve":                  "K32",
	"rewritten_rows_overrun_reserve TRIGGER=truncate": "K32",
	"slow_reader_fails_appends":                       "T139",
	"starved_readers_delay_expiry":                    "T164",
	"fsck_waits_for_replaced_disk":                    "T216",
	"sidecar_copy_refused":                            "T85",
	"hot_file_reads_fail":                             "T229",
	"slow_node_keeps_leadership":                      "T228",
	"long_delay_hangs_calls":                          "K34",
	"delay_fails_first_write":                         "K34",
	"full_nodes_hand_over_nothing":                    "T64",
	"full_nodes_hand_over_nothing RETURN_COUNT=2":     "T64",
}

func TestScriptsShowOpenBugs(t *testing.T) {
	runScripts(t, bugIDs, func(t *testing.T, bugID string, err error) {
		knownbug.ExpectFailure(t, bugID, func() error { return err })
	})
}

func TestScriptsShowIntermittentBugs(t *testing.T) {
	runScripts(t, intermittentBugIDs, func(t *testing.T, bugID string, err error) {
		knownbug.ExpectIntermittentFailure(t, bugID, func() error { return err })
	})
}

func TestScriptsOfFixedBugsPass(t *testing.T) {
	runScripts(t, fixedBugIDs, func(t *testing.T, bugID string, err error) {
		require.NoError(t, err, "fixed bug %s shows again", bugID)
	})
}

// runScripts calls checkResult for each script, with its output as the error if its bug showed.
// A key of scriptBugIDs is the name of a script, optionally followed by environment variables.
func runScripts(t *testing.T, scriptBugIDs map[string]string, checkResult func(t *testing.T, bugID string, err error)) {
	if !*runsScripts {
		t.Skip("run 'make known-bugs'")
	}
	binaryPath, err := clusterdriver.BuildBinary(t.TempDir())
	require.NoError(t, err)
	for name, bugID := range scriptBugIDs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fields := strings.Fields(name)
			command := exec.Command("timeout", "--kill-after=1m", "10m", "python3", filepath.Join("testdata", fields[0]+".py"), binaryPath)
			command.Env = append(append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1"), fields[1:]...)
			output, err := command.CombinedOutput()
			require.Contains(t, []int{0, 1}, command.ProcessState.ExitCode(), "the set-up failed: %s", output)
			if err != nil {
				err = errors.New(strings.TrimSpace(string(output)))
			}
			checkResult(t, bugID, err)
		})
	}
}
