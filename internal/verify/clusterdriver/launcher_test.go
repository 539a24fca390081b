package clusterdriver

import (
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newShellCluster(t *testing.T) Cluster {
	launcher, err := StartLauncher()
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, launcher.Close()) })
	return Cluster{BinaryPath: "sh", Directory: t.TempDir(), Launcher: launcher}
}

func TestLaunchedCommandHasItsArgumentsStreamsAndExitStatus(t *testing.T) {
	const argument = `it's "$HOME" *`
	cluster := newShellCluster(t)
	output, err := cluster.RunCommand(strings.NewReader("input "), "-c", `cat; echo "$0" "$NEREID_CONFIG"; echo cause >&2; exit 255`, argument)
	assert.Equal(t, "input "+argument+" "+cluster.GetPath("client.toml")+"\n", string(output))
	assert.ErrorContains(t, err, "exit status 255: cause")
}

func TestLaunchedCommandsRunInParallel(t *testing.T) {
	cluster, fifoPath := newShellCluster(t), filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	var commands sync.WaitGroup
	for _, script := range []string{`cat "$0"`, `echo >"$0"`} {
		commands.Go(func() {
			_, err := cluster.RunCommand(nil, "-c", script, fifoPath)
			assert.NoError(t, err)
		})
	}
	commands.Wait()
}
