package acceptance

import (
	"bufio"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runPipeline runs the example in directory, and calls onJobFinished with the count of finished jobs.
func runPipeline(t *testing.T, directory string, workerDirectories []string, onJobFinished func(jobCount int)) {
	command := exec.CommandContext(t.Context(), "snakemake", "--snakefile", "../../../examples/variant-calling/Snakefile",
		"--cores", "2", "--latency-wait", "0", "--directory", directory,
		"--config", "genome_length=100000", "worker_directories="+strings.Join(workerDirectories, ":"))
	command.Env = append(os.Environ(), "XDG_CACHE_HOME="+t.TempDir())
	standardError, err := command.StderrPipe()
	require.NoError(t, err)
	startTime := time.Now()
	require.NoError(t, command.Start())
	var output strings.Builder
	jobCount := 0
	for scanner := bufio.NewScanner(standardError); scanner.Scan(); {
		output.WriteString(scanner.Text() + "\n")
		if strings.HasPrefix(scanner.Text(), "Finished job") {
			jobCount++
			onJobFinished(jobCount)
		}
	}
	require.NoError(t, command.Wait(), "%s", &output)
	t.Logf("%s: %v", filepath.Base(directory), time.Since(startTime))
}

func listPipelineResults(t *testing.T, directory string) (paths []string) {
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if path == ".snakemake" {
			return fs.SkipDir
		}
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestPipelineAcrossMountsEqualsLocalRun(t *testing.T) {
	t.Parallel()
	localDirectory := filepath.Join(t.TempDir(), "local")
	runPipeline(t, localDirectory, []string{"."}, func(int) {})
	expectedPaths := listPipelineResults(t, localDirectory)
	calls := requireSuccess(t, exec.Command("bcftools", "query", "--format", `%POS\t%ALT\n`, filepath.Join(localDirectory, "variants.vcf")))
	truth := string(readFile(t, filepath.Join(localDirectory, "truth/sample0.tsv")))
	require.NotEmpty(t, truth)
	require.Subset(t, strings.Split(calls, "\n"), strings.Split(truth, "\n"))

	c := startCluster(t, 3, 3)
	assertRunEqualsLocal := func(name string, onJobFinished func(int)) {
		directory := c.getMountPath(0, name)
		runPipeline(t, directory, []string{c.getMountPath(1, name), c.getMountPath(2, name)}, onJobFinished)
		require.Equal(t, expectedPaths, listPipelineResults(t, directory))
		for _, path := range expectedPaths {
			assertContent(t, readFile(t, filepath.Join(localDirectory, path)), filepath.Join(directory, path))
		}
	}
	assertRunEqualsLocal("healthy", func(int) {})
	// The pipeline has 16 jobs, so every later stage runs during or after the failover.
	assertRunEqualsLocal("node-killed", func(jobCount int) {
		if jobCount == 3 {
			c.control("kill-node", "0")
		}
	})
	assert.Equal(t, "Z", getProcessState(c.getPID("node-0")))
}
