package node

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/kvserver"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// refusalReportDuration is how long the node reports a write that has failed for lack of space.
// The available bytes do not show one, because its chunks are freed at once or never sent.
const refusalReportDuration = 10 * time.Second

// recordRefusedWrite also counts an error, because no request to a range fails in that case.
func (i *instance) recordRefusedWrite() {
	if m := i.services.Load(); m != nil {
		m.refusalTime.Store(new(time.Now()))
		m.store.GetRequestMetrics().Operations[kvserver.KindWriteChunk].ErrorCount.Add(1)
	}
}

func (i *instance) handleReportRefusal(context.Context, *wire.SpaceRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	i.recordRefusedWrite()
	return nil, nil, nil
}

func (m *services) hasRefusedWrite() bool {
	refusalTime := m.refusalTime.Load()
	return refusalTime != nil && time.Since(*refusalTime) < refusalReportDuration
}
