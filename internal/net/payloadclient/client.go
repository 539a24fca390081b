// Package payloadclient is the half of the payload layer that runs in every client,
// and in a node that restores its own bytes. It links no storage code.
// Package payloadserver describes the protocol.
package payloadclient

import (
	"cmp"
	"context"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The methods of package payloadserver.
var (
	MethodStore     = rpc.Method{ID: 32, Name: "StorePayload", Class: rpc.ClassBulk, IsTransfer: true, MinimumRole: certificate.RoleWorker}
	MethodFetch     = rpc.Method{ID: 33, Name: "FetchPayload", Class: rpc.ClassBulk}
	MethodInventory = rpc.Method{ID: 34, Name: "QueryPayloadInventory", Class: rpc.ClassRequest}
	MethodCatchUp   = rpc.Method{ID: 35, Name: "CatchUpPayloads", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}
)

// MaxInventoryCount limits the parts of one wire.PayloadInventoryRequest.
const MaxInventoryCount = 1024

// QueryInventory asks the node at address which of request.Parts it stores intact.
func QueryInventory(ctx context.Context, client *rpc.Client, address string, request *wire.PayloadInventoryRequest) (*wire.PayloadInventoryResponse, error) {
	response := &wire.PayloadInventoryResponse{}
	if _, err := client.Call(ctx, address, MethodInventory, request, response, nil); err != nil {
		return nil, err
	}
	if len(response.IsStored) != len(request.Parts) {
		return nil, fmt.Errorf("node %s reported on %d payloads, expected %d", address, len(response.IsStored), len(request.Parts))
	}
	return response, nil
}

// maxConcurrentSliceCount limits the reads of one JoinSlices.
const maxConcurrentSliceCount = 8

// JoinSlices calls read for each of parts, in parallel, and returns the concatenation of the results.
func JoinSlices[Part any](parts []Part, read func(Part) (*buffer.Buffer, error)) (*buffer.Buffer, error) {
	if len(parts) == 1 {
		return read(parts[0])
	}
	results := concurrent.Map(parts, maxConcurrentSliceCount, func(part Part) (result fetchResult) {
		result.data, result.err = read(part)
		return result
	})
	var length int
	var err error
	for _, result := range results {
		defer result.data.Release()
		length, err = length+len(result.data.Bytes()), cmp.Or(err, result.err)
	}
	if err != nil {
		return nil, err
	}
	joined := buffer.Allocate(length)
	remaining := joined.Bytes()
	for _, result := range results {
		remaining = remaining[copy(remaining, result.data.Bytes()):]
	}
	return joined, nil
}
