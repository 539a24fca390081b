package chunkclient

import (
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// LoggedBytes says where the records of a log have the bytes of a payload. The zero value means that none do.
type LoggedBytes struct {
	Records *wire.RecordInterval
	// Offset is that of the payload in the file.
	Offset int64
	// NodeIDs are the nodes that probably have all of Records.
	NodeIDs []uint64
}

// CommitLoggedPayload is CommitPayload or AttemptCodedPayload, depending on the space of operation.
// A member that has the records of source computes its part from them, and is sent no bytes.
func (c *Client) CommitLoggedPayload(ctx context.Context, operation *wire.Operation, data *buffer.Buffer, source LoggedBytes) error {
	if wire.GetSpace(operation.Group) == wire.SpaceCoded {
		return c.writeCodedPayload(ctx, operation, data, writeOptions{avoidsOutlier: true, source: source})
	}
	return c.writeReplicatedPayload(ctx, operation, data, writeOptions{source: source})
}

// deliverPart sends request with data, unless the member in slot assembles the part itself.
func (w *payloadWrite) deliverPart(ctx context.Context, address string, slot uint32, request *wire.StorePayloadRequest, data *buffer.Buffer, response *wire.StorePayloadResponse) error {
	rpcClient := w.client.router.RPC
	if slices.Contains(w.source.NodeIDs, request.NodeId) {
		request.Source = &wire.PartSource{
			Records: w.source.Records, Offset: w.source.Offset, Length: w.reference.Length,
			Code: w.reference.Code, FragmentIndex: uint32(w.reference.GetFragmentIndex(slot)),
		}
		_, err := rpcClient.Call(ctx, address, payloadclient.MethodStore, request, response, nil)
		if err != nil || response.Status != wire.StorePayloadResponse_NOT_ASSEMBLED {
			return err
		}
		request.Source = nil
		response.Reset()
	}
	_, err := rpcClient.Call(ctx, address, payloadclient.MethodStore, request, response, data)
	return err
}
