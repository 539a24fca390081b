package bench

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
)

// createCaseDirectory returns an empty directory with the semantics that benchmark verifies.
// The readers of a growing log require atomic appends, so they get a mount: a local
// filesystem raises the size after each page of a write.
func createCaseDirectory(t *testing.T, benchmark Case) string {
	if appendCase, isAppend := benchmark.(*Append); !isAppend || appendCase.TailReaderCount == 0 {
		return t.TempDir()
	}
	binaryPath, err := clusterdriver.BuildBinary(t.TempDir())
	require.NoError(t, err)
	cluster := clusterdriver.Cluster{BinaryPath: binaryPath, Directory: t.TempDir()}
	require.NoError(t, cluster.Start(3, 1))
	t.Cleanup(func() { assert.NoError(t, cluster.Stop()) })
	return cluster.GetMountPath(0, "")
}
