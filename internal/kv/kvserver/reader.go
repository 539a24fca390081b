package kvserver

import (
	"context"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// labelReaderRequest records in the request of a read-only credential that its limits apply.
// A follower forwards the request with its own credential.
func labelReaderRequest(ctx context.Context, request *wire.RangeRequest) {
	caller, _ := rpc.GetPeerIdentity(ctx)
	if caller.Role != certificate.RoleReadOnly {
		return
	}
	if read := request.GetRead(); read != nil {
		read.IsFromReader = true
	}
	if request.GetTransaction() != nil {
		request.ReaderId = max(uint64(caller.ID), 1)
	}
	if hold := request.GetHold(); hold != nil {
		hold.ReaderId = max(uint64(caller.ID), 1)
	}
}
