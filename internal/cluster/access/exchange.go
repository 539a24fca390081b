package access

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	exchangeInterval    = time.Second
	exchangeTimeout     = 5 * time.Second
	exchangeConcurrency = 64
	// startPeerCount is how many seeds, and how many peers from the registry, a starting node asks.
	startPeerCount = 4
)

// Run keeps the registry in agreement with the registries of the peers until ctx ends.
func (s *Service) Run(ctx context.Context) {
	seeds := slices.DeleteFunc(slices.Clone(s.config.SeedAddresses), func(address string) bool { return address == s.address })
	addresses := append(s.SamplePeers(startPeerCount), seeds[:min(startPeerCount, len(seeds))]...)
	slices.Sort(addresses)
	s.exchangeWithNodes(ctx, slices.Compact(addresses))
	s.lifetime = ctx
	close(s.synchronized)
	checkedRevision := s.getRevision()
	s.server.RecheckClients()

	// The rounds overlap, or each unresponsive peer would delay a revocation by exchangeTimeout.
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for roundIndex := 0; clock.Sleep(ctx, exchangeInterval); roundIndex++ {
		s.registry.removeObsoleteRecords()
		s.recordSelf()
		s.copyRevocations(s.registry.getSnapshot().records) // Some may have arrived before the node joined.
		// Closing the connections of a retired CA at once would also end the calls that spread the retirement.
		if revision := s.getRevision(); revision != checkedRevision {
			checkedRevision = revision
			rounds.Go(func() {
				if clock.Sleep(ctx, exchangeInterval) {
					s.server.RecheckClients()
				}
			})
		}
		rounds.Go(func() {
			// A seed is needed only if the registry is lost, or all addresses in it have changed.
			peers := s.SamplePeers(1)
			isAnswered := slices.ContainsFunc(s.exchangeWithNodes(ctx, peers), isConfirmed)
			if (!isAnswered || !s.registry.isComplete.Load()) && len(seeds) > 0 {
				s.exchangeWithNodes(ctx, []string{seeds[roundIndex%len(seeds)]})
			}
			if !s.registry.isComplete.Load() {
				s.recoverRegistry(ctx)
			}
		})
	}
}

// recoverRegistry asks every member. If all answer, no other copy remains to wait for, even if each has lost its registry.
func (s *Service) recoverRegistry(ctx context.Context) {
	addresses := slices.DeleteFunc(s.config.ListRetainedAddresses(), func(address string) bool { return address == s.address })
	if unconfirmed := slices.DeleteFunc(s.exchangeWithNodes(ctx, addresses), isConfirmed); len(addresses) > 0 && len(unconfirmed) == 0 {
		s.logSaveError(s.completeRegistry())
	}
}

func (s *Service) logSaveError(err error) {
	if err != nil {
		s.config.Logger.Warn("keeping tokens and revocations only in memory", "error", err)
	}
}

// exchangeResult is the outcome of an exchange with one node.
type exchangeResult struct {
	address string
	// credentialID is 0 unless the node has answered, and so has stored this node's records.
	credentialID certificate.ID
}

func isConfirmed(result exchangeResult) bool { return result.credentialID != 0 }

// exchangeWithNodes gives this node and each of addresses the records of the other, and the later of their CAs.
// changes are sent in advance, which usually saves the transfer of all records.
func (s *Service) exchangeWithNodes(ctx context.Context, addresses []string, changes ...*wire.AccessRecord) []exchangeResult {
	return concurrent.Map(addresses, exchangeConcurrency, func(address string) exchangeResult {
		credentialID, err := s.exchangeWithNode(ctx, address, changes)
		if errors.Is(err, rpc.ErrRevoked) {
			s.config.OnRevoked(err)
		}
		return exchangeResult{address, credentialID}
	})
}

func (s *Service) exchangeWithNode(ctx context.Context, address string, changes []*wire.AccessRecord) (certificate.ID, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var response wire.ExchangeAccessResponse
	isIncomplete := !s.registry.isComplete.Load() // This precedes the snapshots that it describes.
	request := &wire.ExchangeAccessRequest{Records: changes, Digest: s.registry.getSnapshot().digest, IsIncomplete: isIncomplete, Revision: encodeRevision(s.getRevision())}
	if _, err := s.client.Call(ctx, address, methodExchange, request, &response, nil); err != nil {
		return 0, err
	}
	s.logSaveError(s.applyRecords(response.Records...))
	if !response.IsIncomplete {
		s.logSaveError(s.completeRegistry())
	}
	_ = s.acceptAuthority(response.Authority) // The next exchange repeats the offer.
	if snapshot, offered := s.registry.getSnapshot(), s.offerAuthority(response.Revision); offered != nil || !bytes.Equal(snapshot.digest, response.Digest) {
		request = &wire.ExchangeAccessRequest{
			Records: snapshot.records, Digest: snapshot.digest, IsIncomplete: isIncomplete, Revision: encodeRevision(s.getRevision()), Authority: offered,
		}
		if _, err := s.client.Call(ctx, address, methodExchange, request, nil, nil); err != nil {
			return 0, err
		}
	}
	return certificate.ID(response.CredentialId), nil
}

func (s *Service) handleExchange(_ context.Context, request *wire.ExchangeAccessRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if err := s.applyRecords(request.Records...); err != nil && len(request.Records) > 0 {
		return nil, nil, err
	}
	if err := s.acceptAuthority(request.Authority); err != nil {
		return nil, nil, err
	}
	isIncomplete := !s.registry.isComplete.Load()
	snapshot := s.registry.getSnapshot()
	response := &wire.ExchangeAccessResponse{Digest: snapshot.digest, CredentialId: uint64(s.config.Credential.GetIdentity().ID), IsIncomplete: isIncomplete}
	response.Revision, response.Authority = encodeRevision(s.getRevision()), s.offerAuthority(request.Revision)
	if !bytes.Equal(snapshot.digest, request.Digest) {
		response.Records = snapshot.records
	} else if !request.IsIncomplete {
		return response, nil, s.completeRegistry()
	}
	return response, nil, nil
}

// completeRegistry follows the merge of all records of a complete peer, or of every member.
func (s *Service) completeRegistry() error {
	if s.registry.isComplete.Swap(true) {
		return nil
	}
	return s.registry.save()
}
