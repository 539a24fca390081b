package fs_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestCallsWaitForTheConfiguredTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, Cluster: testcluster.Start(t, testcluster.Config{
			ConfigureClient: func(config *kvclient.Config) { config.Timeout = 2 * time.Minute },
		})}
		client, newClient := c.openClient(), c.openClient()
		inode := client.writeFile("/file", []byte("content"))
		c.IsolateNode(0)
		c.IsolateNode(1)
		truncation := startCall(func() error {
			_, err := client.SetAttributes(t.Context(), superuser, inode, fs.AttributeChanges{Size: new(int64)})
			return err
		})
		creation := startCall(func() error {
			_, err := newClient.MakeDirectory(t.Context(), superuser, fs.RootInode, "directory", 0o755)
			return err
		})
		time.Sleep(36 * time.Second)
		c.Heal()
		assert.NoError(t, <-truncation)
		assert.NoError(t, <-creation)
	})
}
