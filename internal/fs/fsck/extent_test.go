package fsck_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// corruptPayloads changes every block of every copy on the nodes at indexes.
func (f *fixture) corruptPayloads(indexes ...int) {
	f.cluster.WaitUntil("every copy is stored", func() bool { return f.runCheck().Chunks.IncompleteCount == 0 })
	for _, index := range indexes {
		for _, path := range f.cluster.ListStoreFiles(index, "payload/*") {
			f.cluster.EditFile(index, path, func(content []byte) []byte {
				for offset := 0; offset < len(content); offset += buffer.Alignment {
					content[offset] ^= 0xff
				}
				return content
			})
		}
	}
}

// requireUnavailable drops the requests for which isDropped holds, and requires that the check fails.
func (f *fixture) requireUnavailable(isDropped func(source, address string, method rpc.Method) bool) {
	f.cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: isDropped})
	defer f.cluster.Network.SetMessageFaults(memnet.MessageFaults{})
	report, err := fsck.Check(f.t.Context(), fsck.Config{KV: f.kv})
	require.ErrorIs(f.t, err, kvclient.ErrUnavailable, "report: %+v", report)
	require.NotErrorIs(f.t, err, chunkclient.ErrBytesDamaged)
}

func TestUnavailableBytesAreNotReportedAsDamage(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		f.requireUnavailable(func(_, _ string, method rpc.Method) bool { return method.Class == rpc.ClassBulk })
		require.Empty(t, f.runCheck().Problems)
	})
}

func TestCorruptBytesAreReportedOnlyIfAMajorityResponds(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		f.corruptPayloads(0, 1, 2)
		f.requireUnavailable(func(_, address string, method rpc.Method) bool {
			return method == payloadclient.MethodFetch && address != f.cluster.GetNodeName(0)
		})

		f.cluster.StopNode(2)
		f.requireProblemsOfLargeFile(fsck.KindUnavailableBytes)
		f.cluster.RestartNode(2)
		f.requireProblemsOfLargeFile(fsck.KindUnreadableBytes)
	})
}

func (f *fixture) requireProblemsOfLargeFile(expectedKind fsck.Kind) {
	report := f.runCheck()
	require.NotEmpty(f.t, report.Problems)
	for _, problem := range report.Problems {
		require.Equal(f.t, expectedKind, problem.Kind, "%v", problem)
		require.Equal(f.t, f.large, problem.Inode)
	}
}

func TestFileIsNotUnreadableWhileItsLastCopyIsOnAStoppedNode(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		f.corruptPayloads(0, 1)
		f.cluster.StopNode(2)
		f.requireProblemsOfLargeFile(fsck.KindUnavailableBytes)
		f.cluster.RestartNode(2)
		require.Empty(t, f.runCheck().Problems)
	})
}
