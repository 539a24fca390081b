package access

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// DefaultCertificateLifetime leaves two months to repair a renewal that fails.
const DefaultCertificateLifetime = 90 * 24 * time.Hour

// registryTimeout bounds how long a connection waits at a node that has no registry yet.
const registryTimeout = 30 * time.Second

// ErrServerRevoked differs from rpc.ErrRevoked, which refers to the caller's own credential.
var ErrServerRevoked = errors.New("the credential of the server is revoked")

var (
	methodCheckAccess = rpc.Method{ID: 80, Name: "check access", Class: rpc.ClassRequest}
	methodJoin        = rpc.Method{ID: 81, Name: "join", Class: rpc.ClassRequest, IsEnrollment: true}
	methodRenew       = rpc.Method{ID: 82, Name: "renew certificate", Class: rpc.ClassRequest, IsEnrollment: true}
	methodExchange    = rpc.Method{ID: 83, Name: "exchange access records", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}
	methodCreateToken = rpc.Method{ID: 84, Name: "create token", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}
	methodListRecords = rpc.Method{ID: 85, Name: "list access records", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}
	methodRevoke      = rpc.Method{ID: 86, Name: "revoke", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}

	methodReplaceAuthority = rpc.Method{ID: 87, Name: "replace CA", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}
	methodRetireAuthority  = rpc.Method{ID: 88, Name: "retire CA", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}
	methodExchangeRevision = rpc.Method{ID: 89, Name: "exchange CA revision", Class: rpc.ClassRequest}
)

// ServiceConfig configures a Service.
type ServiceConfig struct {
	// Credential is the credential of the node.
	Credential    *certificate.Credential
	DataDirectory string
	// MarkerDirectory, if not empty, keeps the revocations and the credentials' records through a restore of DataDirectory.
	MarkerDirectory string
	// GetManifest returns nil while the node belongs to no cluster. Such a node, and a clone, write nothing to
	// MarkerDirectory, which they may share with the original. Without GetManifest the node counts as an original.
	GetManifest func() *wire.ClusterManifest
	// SeedAddresses are nodes to exchange records with, besides the nodes in the registry.
	SeedAddresses []string
	// CertificateLifetime applies to the certificates that this node issues.
	CertificateLifetime time.Duration
	Logger              *slog.Logger
	// OnRevoked is called when the node learns that its own credential is revoked.
	OnRevoked func(error)
	// ListLiveAddresses returns the value of wire.CheckAccessResponse.LiveAddresses.
	ListLiveAddresses func() []string
	// ListRetainedAddresses returns the members that are not decommissioned or replaced, or nil if the node is no member.
	ListRetainedAddresses func() []string
}

// Service is the part of a node that admits clients, issues certificates and keeps the registry.
type Service struct {
	config   ServiceConfig
	registry *registry
	// revocationCopy is nil without ServiceConfig.MarkerDirectory.
	revocationCopy *registry
	// authorityMutex orders the changes of the node's CA.
	authorityMutex sync.Mutex
	// synchronized is closed after the first exchanges with the peers.
	synchronized chan struct{}
	// lifetime is the context of Run. It is set before synchronized is closed.
	lifetime context.Context

	// These fields are set by Attach.
	server  *rpc.Server
	client  *rpc.Client
	address string
}

// OpenService loads the registry. The caller passes AdmitPeer and AdmitCall to its server and
// AdmitNode to its client, and then calls Attach and Run.
func OpenService(config ServiceConfig) (*Service, error) {
	s := &Service{config: config, registry: newRegistry(config.DataDirectory, config.Credential.GetAuthority()), synchronized: make(chan struct{})}
	if err := s.registry.load(); errors.Is(err, errRegistryCorrupt) {
		config.Logger.Warn("restoring the tokens and revocations from the peers", "error", err)
	} else if err != nil {
		return nil, err
	}
	s.loadRevocationCopy()
	return s, s.checkRevocation(config.Credential.GetIdentity())
}

// Attach registers the handlers. address is where the node's peers reach it.
func (s *Service) Attach(server *rpc.Server, client *rpc.Client, address string) {
	s.server, s.client, s.address = server, client, address
	s.recordSelf()
	rpc.Handle(server, methodCheckAccess, s.handleCheckAccess)
	rpc.Handle(server, methodJoin, s.handleJoin)
	rpc.Handle(server, methodRenew, s.handleRenew)
	rpc.Handle(server, methodExchange, s.handleExchange)
	rpc.Handle(server, methodCreateToken, s.handleCreateToken)
	rpc.Handle(server, methodListRecords, s.handleListRecords)
	rpc.Handle(server, methodRevoke, s.handleRevoke)
	rpc.Handle(server, methodReplaceAuthority, s.handleReplaceAuthority)
	rpc.Handle(server, methodRetireAuthority, s.handleRetireAuthority)
	rpc.Handle(server, methodExchangeRevision, s.handleExchangeRevision)
}

// AdmitPeer is rpc.ServerConfig.AdmitPeer. After a start, every client but a node
// waits until this node has asked its peers for the revocations that it has missed.
func (s *Service) AdmitPeer(peer certificate.Peer) error {
	if peer.Role != certificate.RoleNode {
		if err := s.waitForRevocations(); err != nil {
			return err
		}
	}
	if peer.Role == "" {
		return nil
	}
	if peer.Issuer != nil && !s.config.Credential.GetAuthority().IsTrustedIssuer(peer.Issuer) {
		return fmt.Errorf("%v opened this connection with a certificate of a CA that has since been retired", peer.Identity)
	}
	if s.isOfAnotherClone(peer.Identity) {
		return s.refuseCloneCredential(peer.Identity)
	}
	s.registry.merge(buildCredentialRecord(peer.Identity))
	return s.checkRevocation(peer.Identity)
}

// AdmitCall is rpc.ServerConfig.AuthorizeCall. AdmitPeer cannot delay the node role, which delivers the
// revocations, but a server's commands and mounts have that role too. Its other calls therefore wait here.
func (s *Service) AdmitCall(caller certificate.Identity, message rpc.Message) error {
	if caller.Role == certificate.RoleNode {
		if err := s.admitNodeCall(caller, message); err != nil {
			return err
		}
	}
	return AuthorizeCall(caller, message)
}

func (s *Service) admitNodeCall(caller certificate.Identity, message rpc.Message) error {
	// With a registry from its file, a node replicates at once: an unresponsive peer delays the first exchanges by exchangeTimeout.
	mustWait := !s.registry.isComplete.Load()
	switch message.(type) {
	case *wire.ExchangeAccessRequest:
		return nil
	case *wire.CreateTokenRequest, *wire.RevokeRequest, *wire.RenewRequest, *wire.ReplaceAuthorityRequest, *wire.RetireAuthorityRequest:
		mustWait = true
	}
	if mustWait {
		if err := s.waitForRevocations(); err != nil {
			return err
		}
	} else if s.isSynchronized() {
		return nil // A revocation closes the connection.
	}
	return s.checkRevocation(caller)
}

func (s *Service) isSynchronized() bool {
	select {
	case <-s.synchronized:
		return true
	default:
		return false
	}
}

func (s *Service) waitForRevocations() error {
	<-s.synchronized
	for deadline := time.Now().Add(registryTimeout); !s.registry.isComplete.Load(); {
		if time.Now().After(deadline) || !clock.Sleep(s.lifetime, retryInterval) {
			return errors.New("this node admits no client until another node has given it the revocations: start the other nodes")
		}
	}
	return nil
}

// AdmitNode refuses a server whose credential is revoked.
func (s *Service) AdmitNode(node certificate.Identity) error {
	if s.checkRevocation(node) != nil {
		return fmt.Errorf("%w: %v", ErrServerRevoked, node)
	}
	return nil
}

func (s *Service) checkRevocation(identity certificate.Identity) error {
	if revocationTime := s.registry.findRecord(KindCredential, identity.ID).GetRevocationTime(); revocationTime != 0 {
		return fmt.Errorf("%w: an administrator revoked %v at %s; run 'nereid join' with a new token", rpc.ErrRevoked, identity, formatTime(revocationTime))
	}
	return nil
}

// recordSelf puts the node's current certificate and address in the registry.
func (s *Service) recordSelf() {
	identity := s.config.Credential.GetIdentity()
	record := buildCredentialRecord(identity)
	record.AuthorityRank = s.getRevision().Rank
	if known := s.registry.findRecord(KindCredential, identity.ID); known.GetAddress() != s.address {
		record.Address, record.AddressVersion = s.address, known.GetAddressVersion()+1
	}
	s.registry.merge(record)
}

// applyRecords merges records and enforces their revocations. It then makes them durable.
func (s *Service) applyRecords(records ...*wire.AccessRecord) error {
	// Before the synchronization AdmitPeer would block, and Run rechecks.
	if s.registry.merge(records...) && s.isSynchronized() {
		s.server.RecheckClients()
	}
	var err error
	if s.registry.isComplete.Load() { // The next start would take any file for complete.
		err = s.registry.save()
	}
	s.copyRevocations(records)
	if revocation := s.checkRevocation(s.config.Credential.GetIdentity()); revocation != nil {
		s.config.OnRevoked(revocation)
	}
	return err
}

// ListNodeAddresses returns the addresses of the machines that have joined as nodes and are not revoked.
func (s *Service) ListNodeAddresses() []string { return s.registry.listNodeAddresses() }

// SamplePeers returns up to count random addresses of other nodes.
func (s *Service) SamplePeers(count int) []string {
	addresses := s.listPeers()
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(count, len(addresses))]
}

// sampleNodes returns up to count addresses for a client, this node's first.
func (s *Service) sampleNodes(count int) []string {
	return append([]string{s.address}, s.SamplePeers(count-1)...)
}

func (s *Service) listPeers() []string {
	return slices.DeleteFunc(s.ListNodeAddresses(), func(address string) bool { return address == s.address })
}

func getCallerName(ctx context.Context) string {
	caller, _ := rpc.GetPeerIdentity(ctx)
	return caller.String()
}
