package access

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxListedCredentialCount bounds the credentials in the text of an error.
const maxListedCredentialCount = 10

func (s *Service) getRevision() certificate.Revision {
	return s.config.Credential.GetAuthority().GetRevision()
}

// handleReplaceAuthority only repeats the distribution while a replacement is in progress.
func (s *Service) handleReplaceAuthority(ctx context.Context, _ *wire.ReplaceAuthorityRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if s.getManifest().GetIsClone() {
		return nil, nil, errors.New("the cluster is a clone, which may share its credential files with the original: restore it without --clone first")
	}
	s.exchangeWithNodes(ctx, s.listPeers())
	if authority := s.config.Credential.GetAuthority(); authority.Former == nil {
		s.config.Logger.Info("replacing the CA", "caller", getCallerName(ctx))
		successor, err := authority.GenerateSuccessor()
		if err == nil {
			err = s.adoptAuthority(successor)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	response, err := s.publishRecords(ctx)
	return response, nil, err
}

// handleRetireAuthority revokes what remains of the former CA, so that the lists show what the nodes accept.
func (s *Service) handleRetireAuthority(ctx context.Context, request *wire.RetireAuthorityRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	// The first round gives a returning node the new CA, and the second collects its record.
	s.exchangeWithNodes(ctx, s.listPeers())
	s.exchangeWithNodes(ctx, s.listPeers())
	authority := s.config.Credential.GetAuthority()
	rank := authority.GetRevision().Rank
	if rank == 0 {
		return nil, nil, errors.New("the cluster has only its first CA: run 'nereid credential replace-ca' first")
	}
	revocations, err := planRetirement(s.registry.getSnapshot().records, rank, request.RevokesOutdatedCredentials)
	if err == nil && len(revocations) > 0 {
		_, err = s.publishRecords(ctx, revocations...)
	}
	if err != nil {
		return nil, nil, err
	}
	s.config.Logger.Info("retiring the former CA", "revocation_count", len(revocations), "caller", getCallerName(ctx))
	authority.Former = nil
	if err := s.adoptAuthority(authority); err != nil {
		return nil, nil, err
	}
	response, err := s.publishRecords(ctx)
	return response, nil, err
}

// planRetirement returns the revocations of the records that predate the CA with rank. It refuses
// to lock out a machine unless revokesCredentials is true, and always a node, which a range may need.
func planRetirement(records []*wire.AccessRecord, rank uint64, revokesCredentials bool) (revocations []*wire.AccessRecord, _ error) {
	var blockingNames []string
	for _, record := range records {
		entry := buildEntry(record, rank)
		switch {
		case entry.State != stateOutdated:
		case getKind(record) == KindCredential && (entry.Role == certificate.RoleNode || !revokesCredentials):
			blockingNames = append(blockingNames, certificate.Identity{ID: entry.ID, Name: entry.Name, Role: entry.Role}.String())
		default:
			record = copyRecord(record)
			record.RevocationTime = time.Now().Unix()
			revocations = append(revocations, record)
		}
	}
	if len(blockingNames) > maxListedCredentialCount {
		blockingNames = slices.Concat(blockingNames[:maxListedCredentialCount], []string{fmt.Sprintf("and %d more", len(blockingNames)-maxListedCredentialCount)})
	}
	if len(blockingNames) > 0 {
		return nil, fmt.Errorf("these credentials still have the former CA: %s. Start those nodes, run 'nereid status' as root on the other machines, or revoke the credentials; "+
			"--revoke-outdated revokes all but those of the node role", strings.Join(blockingNames, ", "))
	}
	return revocations, nil
}

// handleExchangeRevision records the CA in the caller's credential file, and returns the CA of the node.
func (s *Service) handleExchangeRevision(ctx context.Context, request *wire.AuthorityRevision, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	revision := s.getRevision()
	if caller, isAuthenticated := rpc.GetPeerIdentity(ctx); isAuthenticated && request.Rank == revision.Rank {
		record := buildCredentialRecord(caller)
		record.AuthorityRank = request.Rank
		s.registry.merge(record)
	}
	return encodeRevision(revision), nil, nil
}

// offerAuthority returns the node's CA with its key if the CA supersedes peerRevision, and otherwise nil.
func (s *Service) offerAuthority(peerRevision *wire.AuthorityRevision) *wire.Authority {
	authority := s.config.Credential.GetAuthority()
	if !authority.GetRevision().IsAfter(decodeRevision(peerRevision)) {
		return nil
	}
	return encodeAuthority(authority, certificate.RoleNode)
}

// acceptAuthority takes the result of a peer's offerAuthority.
func (s *Service) acceptAuthority(offered *wire.Authority) error {
	if offered == nil {
		return nil
	}
	authority, err := decodeAuthority(offered)
	if err != nil {
		return fmt.Errorf("decode the offered CA: %w", err)
	}
	if !s.config.Credential.GetAuthority().IsTrustedIssuer(authority.Certificate) {
		return errors.New("the offered CA does not succeed that of this node")
	}
	if err := s.adoptAuthority(authority); err != nil {
		s.config.Logger.Warn("could not adopt the new CA", "error", err)
		return err
	}
	return nil
}

// adoptAuthority gives the node a certificate of authority, if authority is a later one. It is saved first, because a restart must not lose the key.
func (s *Service) adoptAuthority(authority certificate.Authority) error {
	s.authorityMutex.Lock()
	defer s.authorityMutex.Unlock()
	if !authority.GetRevision().IsAfter(s.getRevision()) {
		return nil
	}
	credential := s.config.Credential
	renewed, err := authority.IssueCredential(setLifetime(credential.GetIdentity(), getLifetime(credential.GetIdentity())))
	if err != nil {
		return err
	}
	if err := credential.SaveRenewal(renewed); err != nil {
		return err
	}
	credential.Replace(renewed)
	s.recordSelf()
	s.config.Logger.Info("adopted a CA", "digest", authority.GetCertificateDigest(), "trusts_former", authority.Former != nil)
	return nil
}
