package monitor

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

// reportTimeout bounds how long one node can delay a report on the cluster.
const reportTimeout = 3 * time.Second

// viewTimeout allows for the transfer of every route.
const viewTimeout = 10 * time.Second

// The methods with which a node reports to a monitor.
var (
	MethodGetClusterStatus = rpc.Method{ID: 66, Name: "get cluster status", Class: rpc.ClassRequest, CallWeight: rpc.ReportCallWeight}
	MethodGetHealth        = rpc.Method{ID: 96, Name: "get node condition", Class: rpc.ClassRequest}
	MethodMeasureActivity  = rpc.Method{ID: 97, Name: "measure activity", Class: rpc.ClassRequest, IsLongPoll: true, CallWeight: rpc.ReportCallWeight}
)

// callNodes calls all addresses at once. The result has their order, and nil for a node that did not answer within timeout.
func callNodes[T any, P interface {
	*T
	rpc.Message
}](ctx context.Context, client *rpc.Client, addresses []string, method rpc.Method, request rpc.Message, timeout time.Duration) []*T {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return concurrent.Map(addresses, concurrent.Unlimited, func(address string) *T {
		response := new(T)
		if _, err := client.Call(ctx, address, method, request, P(response), nil); err != nil {
			return nil
		}
		return response
	})
}
