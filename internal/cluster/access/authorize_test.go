package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestOnlyAdministratorsAndNodesChangeTheSnapshotCatalog(t *testing.T) {
	const group = wire.SnapshotCatalogGroup
	transaction := &wire.Transaction{AnchorGroup: group, Operations: []*wire.Operation{kvclient.Put(group, wire.SnapshotCatalogKey(), &wire.Value{})}}
	change := &wire.RangeRequest{Group: group, Body: &wire.RangeRequest_Transaction{Transaction: transaction}}
	read := &wire.RangeRequest{Group: group, Body: &wire.RangeRequest_Read{Read: &wire.ReadRequest{Reads: []*wire.Read{kvclient.ReadKey(group, wire.SnapshotCatalogKey())}}}}
	for role, expected := range map[certificate.Role]error{
		certificate.RoleReadOnly: rpc.ErrAccessDenied, certificate.RoleWorker: rpc.ErrAccessDenied, certificate.RoleAdmin: nil, certificate.RoleNode: nil,
	} {
		require.ErrorIs(t, AuthorizeCall(certificate.Identity{Role: role}, change), expected, role)
		require.NoError(t, AuthorizeCall(certificate.Identity{Role: role}, read))
	}
}

func TestOnlyAdministratorsAndNodesEnableACLs(t *testing.T) {
	operation := fs.BuildACLEnabling()
	request := &wire.RangeRequest{Group: operation.Group, Body: &wire.RangeRequest_Transaction{Transaction: &wire.Transaction{Operations: []*wire.Operation{operation}}}}
	for role, expected := range map[certificate.Role]error{
		certificate.RoleReadOnly: rpc.ErrAccessDenied, certificate.RoleWorker: rpc.ErrAccessDenied, certificate.RoleAdmin: nil, certificate.RoleNode: nil,
	} {
		require.ErrorIs(t, AuthorizeCall(certificate.Identity{Role: role}, request), expected, role)
	}
}
