package node

import (
	"context"
	"fmt"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot/coordinator"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (i *instance) runSnapshotCoordinator(m *member) {
	call := func(ctx context.Context, address string, method rpc.Method, request, response rpc.Message) error {
		_, err := i.client.Call(ctx, address, method, request, response, nil)
		return err
	}
	coordinator.Run(i.lifetime, coordinator.Config{
		Catalog:        namedsnapshot.NewCatalog(m.router),
		Nodes:          coordinator.Nodes{ListLiveAddresses: i.listLiveAddresses, Call: call},
		ReadLedCatalog: m.store.ReadLedCatalog,
		ReadWallTime:   m.store.GetHost().ReadWallTime,
		GetSpace:       m.directory.GetSpace,
		CheckCreation:  m.checkSnapshotCreation,
		Logger:         i.config.Logger,
	})
}

// checkSnapshotCreation refuses a snapshot that would keep a decommission from finishing.
func (m *member) checkSnapshotCreation() error {
	for _, member := range m.directory.ListMembers() {
		isLeaving := member.Liveness == gossip.Live && member.GetMode() == wire.NodeMode_DECOMMISSIONED
		if isLeaving && m.directory.RequiresRecoding(member.Record.NodeId) {
			return fmt.Errorf("the decommission of %s must first rewrite the erasure-coded chunks, which a snapshot would keep", member.Record.Address)
		}
	}
	return nil
}
