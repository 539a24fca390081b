package content_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/credit"
	"github.com/nereidfs/nereid/internal/net/flowcontrol"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

func TestStripesAvoidAQueueThatDoesNotSaturateItsNode(t *testing.T) {
	runWithWideFixture(t, wideCluster, func(t *testing.T, f *fixture) {
		f.waitUntilRoutesNameLeaders()
		data := f.generateBytes(content.MinCodedLength)
		nodeIndex := f.cluster.ListReplicaNodes(schema.GetCodedGroup(f.inode, 0))[0]
		server := f.cluster.GetStore(nodeIndex).GetPayloadServer()

		// Another sender fills the node's window for a moment.
		blocking, err := flowcontrol.NewSender(f.cluster.Admin, flowcontrol.NewPressureCache()).Acquire(f.ctx,
			flowcontrol.Request{Address: f.cluster.GetNodeName(nodeIndex), ByteCount: rpc.MaxAttachmentBytes, Class: rpc.ClassBulk})
		require.NoError(t, err)
		time.AfterFunc(credit.MinLifetime/2, func() { blocking.Finish(nil) })
		f.writeRandom(0, len(data))
		require.Nil(t, server.GetReceiver().GetPressure())
		require.Zero(t, f.store.GetStagedBytes().Relocated)

		require.NoError(t, f.writeStripes(data))
		staged := f.store.GetStagedBytes()
		assert.Positive(t, staged.Relocated)
		assert.Zero(t, staged.Replicated)
		f.requireStripes(data)

		time.Sleep(20 * time.Second)
		require.NoError(t, f.writeStripes(data))
		assert.Equal(t, staged.Relocated, f.store.GetStagedBytes().Relocated, "the estimate has decayed")
	})
}
