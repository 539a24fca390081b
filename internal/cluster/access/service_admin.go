package access

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (s *Service) handleCreateToken(ctx context.Context, request *wire.CreateTokenRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	token, record, err := generateToken(s.config.Credential.GetAuthority(), certificate.Role(request.Role), time.Duration(request.LifetimeNanoseconds))
	if err != nil {
		return nil, nil, err
	}
	response, err := s.publishRecords(ctx, record)
	if err != nil {
		return nil, nil, err
	}
	addresses := slices.DeleteFunc(s.sampleNodes(tokenAddressCount+len(response.UnconfirmedAddresses)), func(address string) bool {
		return slices.Contains(response.UnconfirmedAddresses, address)
	})
	token.Addresses, response.Token = addresses[:min(tokenAddressCount, len(addresses))], token
	s.config.Logger.Info("created a token", "token_id", certificate.ID(token.Id), "role", token.Role, "caller", getCallerName(ctx))
	return response, nil, nil
}

// handleListRecords first collects the records of the peers, to include the latest joins.
func (s *Service) handleListRecords(ctx context.Context, _ *wire.AccessRecords, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	s.exchangeWithNodes(ctx, s.listPeers())
	return &wire.AccessRecords{Records: s.registry.getSnapshot().records, AuthorityRank: s.getRevision().Rank}, nil, nil
}

func (s *Service) handleRevoke(ctx context.Context, request *wire.RevokeRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	id, kind := certificate.ID(request.Id), KindCredential
	if request.IsToken {
		kind = KindToken
	}
	self := exchangeResult{s.address, s.config.Credential.GetIdentity().ID}
	for _, node := range append(s.exchangeWithNodes(ctx, s.listPeers()), self) {
		if isConfirmed(node) && node.credentialID == id && kind == KindCredential {
			return nil, nil, fmt.Errorf("credential %v belongs to the running node %s: run 'nereid node decommission %[2]s' and stop the node first", id, node.address)
		}
	}
	record := s.registry.findRecord(kind, id)
	if record == nil {
		return nil, nil, fmt.Errorf("no %s has the ID %v: 'nereid %[1]s list' shows the IDs", kind, id)
	}
	if caller, _ := rpc.GetPeerIdentity(ctx); caller.ID == id {
		return nil, nil, fmt.Errorf("%v is the one that this command uses: revoke it from another machine, such as a running node", caller)
	}
	record = copyRecord(record)
	record.RevocationTime = cmp.Or(record.RevocationTime, time.Now().Unix())
	s.config.Logger.Info("revoking", "kind", kind, "id", id, "caller", getCallerName(ctx))
	response, err := s.publishRecords(ctx, record)
	return response, nil, err
}

// publishRecords stores records and the node's CA on this node and on every peer that answers.
func (s *Service) publishRecords(ctx context.Context, records ...*wire.AccessRecord) (*wire.AccessChangeResponse, error) {
	saveErr := s.applyRecords(records...)
	response := &wire.AccessChangeResponse{Record: cmp.Or(records...)}
	results := s.exchangeWithNodes(ctx, s.listPeers(), records...)
	for _, result := range results {
		if !isConfirmed(result) {
			response.UnconfirmedAddresses = append(response.UnconfirmedAddresses, result.address)
		}
	}
	// The loss of one disk must not undo an acknowledged revocation. With one peer, no cluster has formed yet.
	if saveErr == nil && response.Record.GetRevocationTime() != 0 && len(results) > 1 && !slices.ContainsFunc(results, isConfirmed) {
		return nil, fmt.Errorf("only this node has stored the revocation, because none of its %d peers answers: repeat the command when one does", len(results))
	}
	return response, saveErr
}
