package acceptance

import (
	"encoding/json"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runParticipants runs `nereid bench` as two participants with two mounts each, and returns the combined result.
func runParticipants(t *testing.T, arguments ...string) (result map[string]any) {
	c := startCluster(t, 3, 4)
	var outputs [2][]byte
	var group sync.WaitGroup
	for index := range outputs {
		command := c.newClientCommand(nil, slices.Concat([]string{"bench"}, arguments, []string{
			c.getMountPath(2*index, ""), c.getMountPath(2*index+1, ""),
			"--run-name=test", "--participants=2", "--participant-timeout=2m", "--participant-index=" + strconv.Itoa(index),
		})...)
		command.Stderr = t.Output()
		group.Go(func() {
			var err error
			outputs[index], err = command.Output()
			assert.NoError(t, err, "%s", outputs[index])
		})
	}
	group.Wait()
	require.JSONEq(t, string(outputs[0]), string(outputs[1]))
	require.NoError(t, json.Unmarshal(outputs[0], &result))
	entries, err := os.ReadDir(c.getMountPath(0, ""))
	require.NoError(t, err)
	assert.Empty(t, entries)
	t.Logf("%s", outputs[0])
	return result
}

func TestMixedLoadChecksEveryWorkloadAcrossParticipants(t *testing.T) {
	t.Parallel()
	result := runParticipants(t, "mixed", "--duration=8s", "--round-rate=0.5", "--file-rate=5", "--max-file-size=9MiB", "--findings-directory", t.TempDir())
	assert.Zero(t, result["violation_count"])
	for _, name := range []string{"rounds: shared-handoff", "rounds: shared-log", "rounds: tree", "rounds: small-file", "reference reads"} {
		assert.Contains(t, result["counts"], name)
	}
	assert.EqualValues(t, 4*30, result["counts"].(map[string]any)["appends to a shared log"])
}

func TestKilledAtomicWritesAreWholeOrAbsentAndReclaimed(t *testing.T) {
	t.Parallel()
	result := runParticipants(t, "atomic-writes", "--writers=3", "--file-size=48MiB", "--commit-window=1s")
	assert.EqualValues(t, 1, result["killed_while_staging_count"])
	assert.GreaterOrEqual(t, result["whole_count"], 4.0)
	assert.EqualValues(t, 6, result["whole_count"].(float64)+result["absent_count"].(float64))
}

func TestDeadClientsLoseTheirLocksAndSpace(t *testing.T) {
	t.Parallel()
	result := runParticipants(t, "dead-clients", "--clients=2", "--file-size=16MiB")
	assert.EqualValues(t, 4, result["killed_count"])
	assert.Positive(t, result["read_count"])
	reclamation := result["reclamation"].(map[string]any)
	assert.Less(t, reclamation["final_excess_bytes"], reclamation["initial_excess_bytes"])
}

func TestReferenceReadVerifiesEveryMount(t *testing.T) {
	t.Parallel()
	assert.EqualValues(t, 4, runParticipants(t, "reference-read", "--file-size=21MB")["verified_file_count"])
}

func TestPopulateCompletesAnInterruptedTreeThroughEitherInterface(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	countCreatedFiles := func(arguments ...string) float64 {
		command := c.newClientCommand(nil, append([]string{"bench", "populate", "--json", c.getMountPath(0, ""), c.getMountPath(1, "")}, arguments...)...)
		command.Stderr = t.Output()
		output, err := command.Output()
		require.NoError(t, err)
		var metrics map[string]float64
		require.NoError(t, json.Unmarshal(output, &metrics))
		return metrics["file_count"]
	}
	require.EqualValues(t, 500, countCreatedFiles("--files=500", "--clients=2"))
	for _, clientsFlag := range []string{"--clients=0", "--clients=1"} {
		for _, name := range []string{"shard-01.dat", "shard-99.dat"} {
			require.NoError(t, os.Remove(c.getMountPath(0, "tree/project-0/sample-1/"+name)))
		}
		assert.EqualValues(t, 100, countCreatedFiles("--files=500", clientsFlag))
	}
	assert.EqualValues(t, 200, countCreatedFiles("--files=700", "--clients=1"))
}
