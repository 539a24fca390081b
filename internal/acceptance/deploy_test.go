package acceptance

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var addressPattern = regexp.MustCompile(` address=(\S+)`)

// startDaemon starts a node or mount in directory, and returns its "ready" log line.
// At the end of the test it expects a clean exit after SIGTERM.
func startDaemon(t *testing.T, directory string, arguments ...string) string {
	command := exec.Command(binaryPath, arguments...)
	command.Dir = directory
	log, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewReader(io.TeeReader(log, t.Output()))
	drained := make(chan struct{})
	t.Cleanup(func() {
		assert.NoError(t, command.Process.Signal(syscall.SIGTERM))
		<-drained
		assert.NoError(t, command.Wait(), "%s", command)
	})
	defer func() {
		go func() {
			_, _ = io.Copy(io.Discard, lines)
			close(drained)
		}()
	}()
	for {
		line, err := lines.ReadString('\n')
		require.NoError(t, err, "%s exited before it was ready", command)
		if strings.Contains(line, " msg=ready ") {
			return line
		}
	}
}

func TestSeparateProcessesFormCluster(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	newLocalCommand := func(commandLine string) *exec.Cmd {
		command := newCommand(t, strings.Fields(commandLine)...)
		command.Dir = directory
		return command
	}
	formatNodeCommand := func(index int, address string) string {
		return fmt.Sprintf("node --data-directory data%d --listen-address %s --certificate-directory tls", index, address)
	}
	requireSuccess(t, newLocalCommand("certificates generate tls"))
	var addresses []string
	for index := range 3 {
		readyLine := startDaemon(t, directory, strings.Fields(formatNodeCommand(index, "127.0.0.1:0"))...)
		addresses = append(addresses, addressPattern.FindStringSubmatch(readyLine)[1])
	}
	for range 2 {
		requireSuccess(t, newLocalCommand("init --certificate-directory tls --addresses "+strings.Join(addresses, ",")))
	}
	for _, name := range []string{"writer", "reader"} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, name), 0o755))
	}
	startDaemon(t, directory, "mount", "writer", "--config", "client.toml")
	startDaemon(t, directory, "mount", "reader", "--addresses", addresses[2], "--certificate-directory", "tls")

	assertFailure(t, newLocalCommand(formatNodeCommand(0, "127.0.0.1:0")), "in use")
	assertFailure(t, newLocalCommand(formatNodeCommand(3, addresses[0])), "address already in use")
	assertFailure(t, newLocalCommand("mount absent --config client.toml"), "absent")
	assert.Contains(t, requireSuccess(t, newLocalCommand("bench handoff writer reader --workers 2 --file-size 8MiB")), "2 files")
}
