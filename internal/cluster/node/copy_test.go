package node_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// restoreScripts run in the data directory, and replace its content with that of $BACKUP.
var restoreScripts = map[string]string{
	"tar":                        `tar -C $BACKUP -cS . | tar -x`,
	"tar over the inodes":        `tar -C $BACKUP -cS . | tar -x --overwrite`,
	"tar after deleting files":   `find . -type f -delete; tar -C $BACKUP -cS . | tar -x`,
	"tar after deleting all":     `rm -r store; tar -C $BACKUP -cS . | tar -x`,
	"cp -a":                      `cp -a $BACKUP/. .`,
	"cp -r":                      `cp -r $BACKUP/. .`,
	"hard links":                 `find . -type f -delete; cp -al $BACKUP/. .`,
	"rsync --delete":             `rsync -ac --delete $BACKUP/ .`,
	"rsync --inplace":            `rsync -ac --inplace $BACKUP/ .`,
	"rsync --inplace --delete":   `rsync -rc --inplace --delete --no-whole-file $BACKUP/ .`,
	"rsync without empty trees":  `rsync -acm --inplace --delete $BACKUP/ .`,
	"only the engine":            `rm -r store/engine; cp -a $BACKUP/store/engine store`,
	"only the engine, in place":  `rsync -ac --inplace --delete $BACKUP/store/engine/ store/engine`,
	"only the log, without stat": `for path in $BACKUP/store/engine/*.wal; do dd if=$path of=${path#$BACKUP/} conv=notrunc bs=1M; done`,
	"only the payloads":          `rm -r store/payload; cp -a $BACKUP/store/payload store`,
}

// realCluster has real data directories.
type realCluster struct {
	*testcluster.Cluster
	t               *testing.T
	client          *kvclient.Client
	backupDirectory string
	isKilling       atomic.Bool
}

// killableFS fails the renames of a node that is stopping, which a killed process would not make.
type killableFS struct {
	vfs.FS
	isKilled func() bool
}

func (f killableFS) Rename(oldPath, newPath string) error {
	if filepath.Base(filepath.Dir(oldPath)) == "marker" && f.isKilled() {
		return os.ErrProcessDone
	}
	return f.FS.Rename(oldPath, newPath)
}

func runRealCluster(t *testing.T, markerDirectory string, test func(*testing.T, *realCluster)) {
	t.Parallel()
	backupDirectory, err := os.MkdirTemp("", "backup") //nolint:usetesting // The scripts need a path without special characters.
	require.NoError(t, err)
	defer os.RemoveAll(backupDirectory)
	synctest.Test(t, func(t *testing.T) {
		c := &realCluster{t: t, backupDirectory: backupDirectory}
		c.Cluster = testcluster.Start(t, testcluster.Config{UsesRealDirectories: true, ConfigureNode: func(_ int, config *node.Config) {
			config.FS, config.MarkerDirectory = killableFS{config.FS, c.isKilling.Load}, markerDirectory
		}})
		c.Network.SetLatency(time.Millisecond, 0)
		c.client = c.NewClient()
		putValue(t, c.client, "old")
		test(t, c)
	})
}

func (c *realCluster) killNodes(indexes ...int) {
	c.isKilling.Store(true)
	defer c.isKilling.Store(false)
	c.CrashNode(indexes...)
}

func (c *realCluster) runScript(index int, script string) {
	c.t.Helper()
	synctest.Wait()
	command := exec.Command("sh", "-ec", script)
	command.Dir, command.Env = c.GetDisk(index).Directory, append(os.Environ(), "BACKUP="+c.backupDirectory)
	output, err := command.CombinedOutput()
	require.NoError(c.t, err, "%s", output)
}

// requireNoOldValue starts the nodes 0 and 2, which may both lack the value "new", and then node 1, which has it.
func (c *realCluster) requireNoOldValue() {
	c.RestartNode(2)
	for range 2 {
		c.RestartNode(0)
		if value, err := c.client.Get(c.t.Context(), testGroup, []byte("key")); err == nil {
			require.Equal(c.t, "new", string(value.GetData()))
		} else {
			require.ErrorIs(c.t, err, kvclient.ErrUnavailable)
		}
		c.killNodes(0)
	}
	c.RestartNode(0)
	c.RestartNode(1)
	assert.Equal(c.t, "new", getValue(c.t, c.client))
}

func TestRestoredFilesLoseNoWrite(t *testing.T) {
	for name, script := range restoreScripts {
		for state, isStopped := range map[string]bool{"stopped": true, "running": false} {
			t.Run(name+" of a "+state+" node", func(t *testing.T) {
				runRealCluster(t, "", func(t *testing.T, c *realCluster) {
					c.killNodes(2)
					if isStopped {
						c.StopNode(0)
					}
					c.runScript(0, `cp -a . $BACKUP`)
					if isStopped {
						c.RestartNode(0)
					}
					putValue(t, c.client, "new")
					c.killNodes(0, 1)
					c.runScript(0, script)
					c.requireNoOldValue()
				})
			})
		}
	}
}

// The original store stands in for a disk snapshot, because it keeps its inodes.
func TestMarkerDirectoryRevealsARollbackThatKeepsEveryInode(t *testing.T) {
	runRealCluster(t, t.TempDir(), func(t *testing.T, c *realCluster) {
		c.killNodes(2)
		c.StopNode(0)
		c.runScript(0, `cp -a store $BACKUP`)
		c.RestartNode(0)
		putValue(t, c.client, "new")
		c.killNodes(0, 1)
		c.runScript(0, `rsync -ac --delete --exclude=/marker $BACKUP/store/ store; mv store/marker/* store/marker/$(ls $BACKUP/store/marker)`)
		c.requireNoOldValue()
	})
}

// metadataScripts change no content.
var metadataScripts = map[string]string{
	"power loss": `true`,
	"chown":      `chown -R $(id -u) .`,
	"chmod":      `chmod -R g+rX .`,
	"touch":      `find . -exec touch {} +`,
	"hard links": `cp -al . $BACKUP/$$`,
	"tar":        `tar -cSf $BACKUP/$$.tar --atime-preserve .`,
	"rename":     `mv store moved; mv moved store`,
	"other file": `touch store/marker/.nobackup`,
}

func TestChangedMetadataNeedsOnlyAMajority(t *testing.T) {
	for name, script := range metadataScripts {
		t.Run(name, func(t *testing.T) {
			runRealCluster(t, t.TempDir(), func(t *testing.T, c *realCluster) {
				c.killNodes(0, 1, 2)
				for index := range 2 {
					c.runScript(index, script)
					c.RestartNode(index)
				}
				assert.Equal(t, "old", getValue(t, c.client))
			})
		})
	}
}

func TestCopiesOfAllNodesAreTheClusterAsItWas(t *testing.T) {
	runRealCluster(t, t.TempDir(), func(t *testing.T, c *realCluster) {
		nodeID := c.GetNode(0).GetID()
		restartAllNodes := func(script string, restoredIndexes ...int) {
			c.killNodes(0, 1, 2)
			for index := range 3 {
				c.runScript(index, script)
			}
			c.RunRestore(node.RestoreOptions{}, restoredIndexes...)
			for index := range 3 {
				c.RestartNode(index)
			}
			assert.Equal(t, "old", getValue(t, c.NewClient()))
		}
		restartAllNodes(`mv store $BACKUP/${PWD##*/}; cp -a $BACKUP/${PWD##*/} store`)
		putValue(t, c.client, "new")
		restartAllNodes(`rsync -ac --delete $BACKUP/${PWD##*/}/ store`, 0, 1, 2)
		assert.Equal(t, nodeID, c.GetNode(0).GetID())
	})
}

// TestEveryLiveMajorityServesAfterAPowerLoss fails if a restarted node waits for an absent peer.
func TestEveryLiveMajorityServesAfterAPowerLoss(t *testing.T) {
	for name, crashes := range map[string][][]int{
		"all at once":                  {{0, 1, 2}},
		"two at once":                  {{0, 2}},
		"the absent node first":        {{2}, {0}},
		"the absent node last":         {{0}, {2}},
		"the absent node and then two": {{2}, {0, 1}},
		"one and then two":             {{1}, {0, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Config{})
				client := cluster.NewClient()
				putValue(t, client, "saved")
				for _, indexes := range crashes {
					cluster.CrashNode(indexes...)
					time.Sleep(5 * time.Second)
				}
				for index := range 2 {
					if cluster.GetNode(index) == nil {
						cluster.RestartNode(index)
					}
				}
				assert.Equal(t, "saved", getValue(t, client))
			})
		})
	}
}
