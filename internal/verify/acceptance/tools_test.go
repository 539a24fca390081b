package acceptance

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// generateSourceTree returns a directory of mostly small files, with one entry of each unusual kind.
func generateSourceTree(t *testing.T) string {
	const directoryCount, fileCount = 5, 50
	root := t.TempDir()
	random := rand.New(rand.NewPCG(1, 2))
	for index := range fileCount {
		directory := filepath.Join(root, fmt.Sprint("package", index%directoryCount), "source")
		require.NoError(t, os.MkdirAll(directory, 0o755))
		writeFile(t, filepath.Join(directory, fmt.Sprint("file", index)), generateBytes(random.IntN(1<<random.IntN(18))))
	}
	writeFile(t, root+"/large", generateBytes(6*mebibyte))
	writeFile(t, root+"/name with \xff\n bytes", []byte("content"))
	writeFile(t, root+"/sparse", []byte("head"))
	require.NoError(t, os.Truncate(root+"/sparse", 3*mebibyte))
	require.NoError(t, os.Chmod(root+"/sparse", 0o450))
	require.NoError(t, os.Link(root+"/large", root+"/package0/hard-link"))
	require.NoError(t, os.Symlink("../large", root+"/package0/symbolic-link"))
	require.NoError(t, unix.Mkfifo(root+"/fifo", 0o600))
	return root
}

// TestToolsAcrossMountsEqualLocalRun runs each script of testdata/tools twice and
// compares the outputs. FIRST and SECOND name one empty directory: a local one,
// and then one on two mounts. SOURCE is a local tree to copy.
func TestToolsAcrossMountsEqualLocalRun(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	sourceDirectory := generateSourceTree(t)
	scriptDirectory, err := filepath.Abs("testdata/tools")
	require.NoError(t, err)
	scriptPaths, err := filepath.Glob(scriptDirectory + "/*.sh")
	require.NoError(t, err)
	require.NotEmpty(t, scriptPaths)
	for _, scriptPath := range scriptPaths {
		name := strings.TrimSuffix(filepath.Base(scriptPath), ".sh")
		t.Run(name, func(t *testing.T) {
			runScript := func(firstDirectory, secondDirectory string) (string, time.Duration) {
				command := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", scriptPath)
				command.Dir = t.TempDir()
				command.Env = append(os.Environ(), "FIRST="+firstDirectory, "SECOND="+secondDirectory, "SOURCE="+sourceDirectory,
					"LC_ALL=C", "BASH_ENV="+scriptDirectory+"/functions.bash")
				startTime := time.Now()
				return requireSuccess(t, command), time.Since(startTime)
			}
			localDirectory := t.TempDir()
			expected, localDuration := runScript(localDirectory, localDirectory)
			require.NoError(t, os.Mkdir(c.getMountPath(0, name), 0o755))
			actual, duration := runScript(c.getMountPath(0, name), c.getMountPath(1, name))
			require.NotEmpty(t, expected)
			require.Equal(t, expected, actual)
			t.Logf("%s: local %.3f s, mounts %.3f s", name, localDuration.Seconds(), duration.Seconds())
		})
	}
	require.Contains(t, c.runClient("fsck"), ": 0 problems")
}
