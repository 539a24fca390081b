package access

import (
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// AuthorizeCall limits the store's requests by the caller's role.
// It runs on the first node that a request reaches, and so before that
// node forwards or coordinates it with its own credential.
func AuthorizeCall(caller certificate.Identity, message rpc.Message) error {
	switch request := message.(type) {
	case *wire.RangeRequest:
		return authorizeRangeRequest(caller, request)
	case *wire.RecallRequest:
		if caller.Role == certificate.RoleReadOnly && !kvclient.IsOwnedID(uint64(caller.ID), request.ClientId) {
			return fmt.Errorf("%w: %v can poll only for its own leases", rpc.ErrAccessDenied, caller)
		}
	case *wire.PayloadInventoryRequest:
		if caller.Role != certificate.RoleNode && request.OfferingNodeId != 0 {
			return fmt.Errorf("%w: %v cannot offer payloads, which requires the node role", rpc.ErrAccessDenied, caller)
		}
	}
	return nil
}

func authorizeRangeRequest(caller certificate.Identity, request *wire.RangeRequest) error {
	switch {
	case caller.Role == certificate.RoleNode:
		return nil
	case request.GetPrepare() != nil || request.GetResolve() != nil:
		return fmt.Errorf("%w: %v cannot prepare or resolve a transaction, which requires the node role", rpc.ErrAccessDenied, caller)
	case caller.Role != certificate.RoleAdmin && slices.ContainsFunc(request.GetTransaction().GetOperations(), isCatalogOperation):
		return fmt.Errorf("%w: %v cannot change snapshots, which requires the admin role", rpc.ErrAccessDenied, caller)
	case caller.Role != certificate.RoleAdmin && slices.ContainsFunc(request.GetTransaction().GetOperations(), isQuotaOperation):
		return fmt.Errorf("%w: %v cannot change quotas, which requires the admin role", rpc.ErrAccessDenied, caller)
	case caller.Role != certificate.RoleAdmin && slices.ContainsFunc(request.GetTransaction().GetOperations(), fs.IsACLSettingOperation):
		return fmt.Errorf("%w: %v cannot enable ACLs, which requires the admin role", rpc.ErrAccessDenied, caller)
	case caller.Role != certificate.RoleReadOnly:
		return nil
	case !isReaderRequest(request, uint64(caller.ID)):
		return fmt.Errorf("%w: %v can change only its own sessions and open files", rpc.ErrAccessDenied, caller)
	}
	return nil
}

func isCatalogOperation(operation *wire.Operation) bool {
	return operation.GetGroup() == wire.SnapshotCatalogGroup
}

func isQuotaOperation(operation *wire.Operation) bool { return operation.GetGroup() == wire.QuotaGroup }

func getRequestID(request *wire.RangeRequest) *wire.RequestID {
	if settle := request.GetSettle(); settle != nil {
		return settle.Id
	}
	return request.GetTransaction().GetId()
}

// isReaderRequest lists what is permitted, so that it refuses any new kind of request.
// A reader must own every ID that it names, or it could abort the requests of others or drop their leases.
func isReaderRequest(request *wire.RangeRequest, ownerID uint64) bool {
	isOwned := func(id uint64) bool { return kvclient.IsOwnedID(ownerID, id) }
	if id := getRequestID(request); id != nil && !isOwned(id.SenderId) {
		return false
	}
	switch body := request.Body.(type) {
	case nil, *wire.RangeRequest_ReadBytes, *wire.RangeRequest_Hold, *wire.RangeRequest_Checksum, *wire.RangeRequest_Usage, *wire.RangeRequest_Settle:
		return true
	case *wire.RangeRequest_Watch:
		return body.Watch.GetPendingChange() == nil || body.Watch.PendingChange.CacheRequest != nil
	case *wire.RangeRequest_Read:
		return body.Read.GetLeaseClientId() == 0 || isOwned(body.Read.LeaseClientId)
	case *wire.RangeRequest_Transaction:
		// An operation in another group would take a lock, and abort the transactions that hold it.
		// A returned value would be stored, and published as a change.
		operations := body.Transaction.GetOperations()
		return len(operations) <= kvclient.MaxBatchLength && !slices.ContainsFunc(operations, func(operation *wire.Operation) bool {
			return operation.Group != request.Group || operation.ReturnsValue || !fs.IsReaderOperation(operation, isOwned)
		})
	default:
		return false
	}
}
