package kvclient

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// refusalReportTimeout bounds the delay of the error of the refused write.
const refusalReportTimeout = 500 * time.Millisecond

// MethodReportRefusal is served by every node.
var MethodReportRefusal = rpc.Method{ID: 98, Name: "report refused write", Class: rpc.ClassRequest, MinimumRole: certificate.RoleWorker}

// ReportRefusal tells a node of a write that the client has refused for lack of space, and so has not sent.
func (c *Client) ReportRefusal(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, refusalReportTimeout)
	defer cancel()
	_ = c.callPreferredNode(ctx, MethodReportRefusal, &wire.SpaceRequest{}, nil) // Only the monitoring depends on it.
}
