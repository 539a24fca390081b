package fsck_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const largeFileSize = 2 << 20

var superuser fs.Credentials

// fixture is a cluster with /outer/inner, /outer/large, its hard link /alias, and /small.
type fixture struct {
	t                          *testing.T
	cluster                    *testcluster.Cluster
	kv                         *kvclient.Client
	fileSystem                 *fs.FileSystem
	outer, inner, large, small uint64
}

func runWithFixture(t *testing.T, config testcluster.Config, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, cluster: testcluster.Start(t, config)}
		f.kv = f.cluster.NewClient()
		var err error
		f.fileSystem, err = fs.Open(t.Context(), fs.Config{KV: f.kv})
		require.NoError(t, err)
		defer f.fileSystem.Close()
		f.outer = f.makeDirectory(fs.RootInode, "outer")
		f.inner = f.makeDirectory(f.outer, "inner")
		f.large, err = f.writeFile(f.outer, "large", largeFileSize)
		require.NoError(t, err)
		f.small, err = f.writeFile(fs.RootInode, "small", 100)
		require.NoError(t, err)
		_, err = f.fileSystem.Link(t.Context(), superuser, f.large, fs.RootInode, "alias")
		require.NoError(t, err)
		test(t, f)
	})
}

func (f *fixture) makeDirectory(parent uint64, name string) uint64 {
	attributes, err := f.fileSystem.MakeDirectory(f.t.Context(), superuser, parent, name, 0o755)
	require.NoError(f.t, err)
	return attributes.Inode
}

func (f *fixture) writeFile(parent uint64, name string, size int64) (uint64, error) {
	file, _, err := f.fileSystem.Create(f.t.Context(), superuser, parent, name, syscall.O_RDWR, 0o644)
	if err != nil {
		return 0, err
	}
	err = file.Write(f.t.Context(), superuser, bytes.NewReader(make([]byte, size)), 0, size)
	return file.GetInode(), errors.Join(err, file.Close(f.t.Context()))
}

func (f *fixture) runCheck() *fsck.Report {
	report, err := fsck.Check(f.t.Context(), fsck.Config{KV: f.kv})
	require.NoError(f.t, err)
	return report
}

// findRow returns the first row of group at or after key.
func (f *fixture) findRow(group uint64, key []byte) *wire.Row {
	results, err := f.kv.Read(f.t.Context(), kvclient.ScanKeys(group, key, nil, 1))
	require.NoError(f.t, err)
	return results[0].Rows[0]
}

func (f *fixture) findExtentKey(inode uint64) []byte {
	return f.findRow(inode, wire.ExtentPrefix(schema.StatKey())).Key
}

func putEntry(directory uint64, name string, inode uint64, fileType int64) *wire.Operation {
	return kvclient.Put(directory, schema.EntryKey(name), &wire.Value{Fields: []int64{schema.EntryFieldInode: int64(inode), schema.EntryFieldType: fileType}})
}

func addToStat(inode uint64, fieldIndex uint32, increase int64) *wire.Operation {
	return kvclient.Update(inode, schema.StatKey(), kvclient.AddToField(fieldIndex, increase))
}

func setParent(directory, parent uint64) *wire.Operation {
	return kvclient.Update(directory, schema.AccessKey(), kvclient.SetField(schema.AccessFieldParent, int64(parent)))
}

func TestUndamagedTree(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		// An inode without a name is no damage while it waits for reclamation.
		require.NoError(t, f.fileSystem.Unlink(t.Context(), superuser, fs.RootInode, "small"))
		require.NoError(t, f.fileSystem.RemoveDirectory(t.Context(), superuser, f.outer, "inner"))
		f.cluster.SplitRange(f.large)
		report := f.runCheck()
		require.Equal(t, &fsck.Report{Timestamp: report.Timestamp, InodeCount: 5, DirectoryCount: 3, VerifiedBytes: largeFileSize}, report)
	})
}

func TestDirectoryOfSeveralPages(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		const linkCount = 5000
		operations := []*wire.Operation{addToStat(f.inner, schema.StatFieldEntryCount, linkCount), addToStat(f.small, schema.StatFieldLinkCount, linkCount)}
		for index := range linkCount {
			operations = append(operations, putEntry(f.inner, fmt.Sprint(index), f.small, syscall.S_IFREG))
		}
		_, err := f.kv.Commit(t.Context(), &wire.Transaction{AnchorGroup: f.inner, Operations: operations})
		require.NoError(t, err)
		require.Empty(t, f.runCheck().Problems)
	})
}

func TestDamageIsReported(t *testing.T) {
	type damage struct {
		operations []*wire.Operation
		// expected lists every problem, without its detail.
		expected []fsck.Problem
	}
	makeDamage := func(kind fsck.Kind, inode uint64, operations ...*wire.Operation) damage {
		return damage{operations, []fsck.Problem{{Kind: kind, Inode: inode}}}
	}
	for name, buildDamage := range map[string]func(f *fixture) damage{
		"lost intent": func(f *fixture) damage {
			intent := f.findRow(schema.GetDataGroup(f.large, 0), nil)
			return makeDamage(fsck.KindUnreadableBytes, f.large, kvclient.Delete(intent.Group, intent.Key))
		},
		"lost extent": func(f *fixture) damage {
			return makeDamage(fsck.KindWrongHeader, f.large, kvclient.Delete(f.large, f.findExtentKey(f.large)))
		},
		"size below the extents": func(f *fixture) damage {
			return makeDamage(fsck.KindWrongHeader, f.large, addToStat(f.large, wire.ExtentFieldLength, -1))
		},
		"inline count": func(f *fixture) damage {
			return makeDamage(fsck.KindWrongHeader, f.small, addToStat(f.small, wire.ExtentFieldInlineCount, 1))
		},
		"file link count": func(f *fixture) damage {
			return makeDamage(fsck.KindWrongLinkCount, f.large, addToStat(f.large, schema.StatFieldLinkCount, -1))
		},
		"directory link count": func(f *fixture) damage {
			return makeDamage(fsck.KindWrongLinkCount, f.outer, addToStat(f.outer, schema.StatFieldLinkCount, 1))
		},
		"entry count": func(f *fixture) damage {
			return makeDamage(fsck.KindWrongEntryCount, f.outer, addToStat(f.outer, schema.StatFieldEntryCount, 1))
		},
		"entry type": func(f *fixture) damage {
			return makeDamage(fsck.KindWrongType, fs.RootInode, putEntry(fs.RootInode, "small", f.small, syscall.S_IFDIR))
		},
		"parent": func(f *fixture) damage {
			return makeDamage(fsck.KindWrongParent, f.inner, setParent(f.inner, fs.RootInode))
		},
		"file without a name": func(f *fixture) damage {
			return makeDamage(fsck.KindUnreachableInode, f.small, kvclient.Delete(fs.RootInode, schema.EntryKey("small")),
				addToStat(fs.RootInode, schema.StatFieldEntryCount, -1), addToStat(f.small, schema.StatFieldLinkCount, -1))
		},
		"lost access key": func(f *fixture) damage {
			return damage{
				[]*wire.Operation{kvclient.Delete(f.small, schema.AccessKey())},
				[]fsck.Problem{{Kind: fsck.KindIncompleteInode, Inode: f.small}, {Kind: fsck.KindDanglingEntry, Inode: fs.RootInode}},
			}
		},
		"directory with two names": func(f *fixture) damage {
			return makeDamage(fsck.KindWrongLinkCount, f.inner, putEntry(f.outer, "second", f.inner, syscall.S_IFDIR),
				addToStat(f.outer, schema.StatFieldEntryCount, 1), addToStat(f.outer, schema.StatFieldLinkCount, 1))
		},
		"directory moved into its child": func(f *fixture) damage {
			return damage{
				[]*wire.Operation{
					kvclient.Delete(fs.RootInode, schema.EntryKey("outer")),
					addToStat(fs.RootInode, schema.StatFieldEntryCount, -1), addToStat(fs.RootInode, schema.StatFieldLinkCount, -1),
					putEntry(f.inner, "outer", f.outer, syscall.S_IFDIR), setParent(f.outer, f.inner),
					addToStat(f.inner, schema.StatFieldEntryCount, 1), addToStat(f.inner, schema.StatFieldLinkCount, 1),
				},
				[]fsck.Problem{
					{Kind: fsck.KindDirectoryCycle, Inode: min(f.outer, f.inner)},
					{Kind: fsck.KindUnreachableInode, Inode: f.outer}, {Kind: fsck.KindUnreachableInode, Inode: f.inner},
				},
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
				damage := buildDamage(f)
				_, err := f.kv.Commit(t.Context(), &wire.Transaction{AnchorGroup: damage.operations[0].Group, Operations: damage.operations})
				require.NoError(t, err)
				report := f.runCheck()
				var actual []fsck.Problem
				for _, problem := range report.Problems {
					actual = append(actual, fsck.Problem{Kind: problem.Kind, Inode: problem.Inode})
				}
				require.ElementsMatch(t, damage.expected, actual, "%v", report.Problems)
				require.Equal(t, len(actual), report.ProblemCount)
			})
		})
	}
}

func TestReplicasAreCompared(t *testing.T) {
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		require.Empty(t, f.runCheck().Problems)
		followerIndex := (f.cluster.WaitForLeader(f.small) + 1) % 3
		f.cluster.StopNode(followerIndex)
		startTime := time.Now()
		report := f.runCheck()
		require.Empty(t, report.Problems)
		require.Greater(t, len(report.Warnings), 3)
		require.Less(t, time.Since(startTime), 6*time.Second, "in virtual time, only the first range may wait for the stopped node")

		disk := f.cluster.GetDisk(followerIndex)
		db, err := engine.Open(engine.Config{FS: disk.FS, Directory: disk.FS.PathJoin(disk.Directory, "store", "engine"), Logger: f.cluster.GetLogger()})
		require.NoError(t, err)
		require.NoError(t, db.Delete(engine.EncodeKey(engine.TableLatest, f.small, f.findExtentKey(f.small)), engine.Sync))
		require.NoError(t, db.Close())
		f.cluster.RestartNode(followerIndex)
		f.cluster.WaitUntil("every replica answers", func() bool {
			report = f.runCheck()
			return len(report.Warnings) == 0
		})
		require.NotEmpty(t, report.Problems)
		require.Equal(t, fsck.KindDivergentReplica, report.Problems[0].Kind)
	})
}

func TestConcurrentCallsCauseNoReport(t *testing.T) {
	runWithFixture(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		f.cluster.Network.SetLatency(20*time.Millisecond, 20*time.Millisecond)
		workload, stopWorkload := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		defer workers.Wait()
		defer stopWorkload()
		for workerIndex := range 3 {
			workers.Go(func() {
				name := strings.Repeat("w", workerIndex+1)
				for ctx := t.Context(); workload.Err() == nil; {
					directory, err := f.fileSystem.MakeDirectory(ctx, superuser, f.outer, name, 0o755)
					if !assert.NoError(t, err) {
						return
					}
					_, err = f.writeFile(directory.Inode, name, 200<<10)
					assert.NoError(t, err)
					_, err = f.fileSystem.Rename(ctx, superuser, directory.Inode, name, fs.RootInode, name, 0)
					assert.NoError(t, err)
					assert.NoError(t, f.fileSystem.RemoveDirectory(ctx, superuser, f.outer, name))
				}
			})
		}
		for startTime := time.Now(); time.Since(startTime) < 30*time.Second; {
			require.Empty(t, f.runCheck().Problems)
		}
	})
}
