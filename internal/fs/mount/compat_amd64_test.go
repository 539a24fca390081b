package mount_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallOf32BitProgramIsInspected(t *testing.T) {
	if _, err := exec.LookPath("go"); err != nil {
		t.Skip("needs the Go toolchain")
	}
	mounts := runOnMounts(t, func(mounts mountPair) {
		programPath := filepath.Join(t.TempDir(), "append32")
		build := exec.Command("go", "build", "-o", programPath, "./testdata/append32")
		build.Env = append(os.Environ(), "GOARCH=386", "CGO_ENABLED=0")
		output, err := build.CombinedOutput()
		require.NoError(t, err, "%s", output)

		localPath, remotePath := mounts.getPaths("file")
		file, err := os.OpenFile(localPath, os.O_WRONLY|os.O_CREATE, 0o644)
		require.NoError(t, err)
		defer file.Close()
		writeFile(t, remotePath, []byte("remote"))
		data := generateBytes(3 * mebibyte)
		command := exec.Command(programPath)
		command.Stdin, command.ExtraFiles = bytes.NewReader(data), []*os.File{file}
		require.NoError(t, command.Run())
		requireContent(t, remotePath, append([]byte("remote"), data...))
	})
	for _, started := range mounts {
		require.Zero(t, started.GetUninspectedRequestCount())
	}
}
