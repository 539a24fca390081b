package access

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// clientAddressCount is the number of nodes that a joining machine learns.
	clientAddressCount = 8
	// maxNameLength is the limit of X.509 on a common name, and of Linux on a host name.
	maxNameLength = 64
)

func (s *Service) handleCheckAccess(context.Context, *wire.AccessRecords, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	return &wire.CheckAccessResponse{LiveAddresses: s.config.ListLiveAddresses()}, nil, nil
}

func validateName(name string) error {
	if name == "" || len(name) > maxNameLength || !utf8.ValidString(name) || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return fmt.Errorf("the name %q must have 1 to %d bytes of printable text", name, maxNameLength)
	}
	return nil
}

// setLifetime returns identity with the times of a certificate that is issued now.
func setLifetime(identity certificate.Identity, lifetime time.Duration) certificate.Identity {
	identity.IssueTime = time.Now().Truncate(time.Second)
	identity.ExpiryTime = identity.IssueTime.Add(lifetime)
	return identity
}

func (s *Service) handleJoin(_ context.Context, request *wire.JoinRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	token, err := s.registry.verifyToken(request)
	if err != nil {
		s.config.Logger.Warn("refused a join", "error", err)
		return nil, nil, err
	}
	// A join that failed afterwards would leave a credential in the registry that no machine holds.
	if err := cmp.Or(validateName(request.Name), checkClockOffset(time.Unix(request.RequestTime, 0), time.Now())); err != nil {
		return nil, nil, err
	}
	identity := setLifetime(certificate.Identity{ID: certificate.ID(randomid.GenerateSecure(64)), Name: request.Name, Role: certificate.Role(token.Role)}, s.config.CertificateLifetime)
	identity.CloneID = s.getCloneID()
	revision := s.getRevision() // The certificate has this CA or a later one.
	response, err := s.issueCertificate(identity, request.PublicKey)
	record := buildCredentialRecord(identity)
	record.TokenId, record.AuthorityRank = token.Id, revision.Rank
	if err == nil && identity.Role == certificate.RoleNode {
		record.Address = request.Address
		if request.Address != "" {
			err = config.ValidateAddresses(request.Address)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	s.config.Logger.Info("issued a credential", "id", identity.ID, "role", identity.Role, "name", identity.Name, "token_id", certificate.ID(token.Id))
	return response, nil, s.applyRecords(record)
}

// handleRenew relies on AdmitPeer to have refused a revoked credential.
func (s *Service) handleRenew(ctx context.Context, request *wire.RenewRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	identity, isAuthenticated := rpc.GetPeerIdentity(ctx)
	if !isAuthenticated {
		return nil, nil, errors.New("a renewal needs a certificate")
	}
	if time.Now().After(identity.ExpiryTime) {
		return nil, nil, fmt.Errorf("%v expired at %s, and the clock of the node shows %s: run 'nereid join' with a new token",
			identity, certificate.FormatTime(identity.ExpiryTime), certificate.FormatTime(time.Now()))
	}
	response, err := s.issueCertificate(setLifetime(identity, s.config.CertificateLifetime), request.PublicKey)
	return response, nil, err
}

func (s *Service) issueCertificate(identity certificate.Identity, encodedKey []byte) (*wire.EnrollmentResponse, error) {
	publicKey, err := x509.ParsePKIXPublicKey(encodedKey)
	if err != nil {
		return nil, fmt.Errorf("parse the public key: %w", err)
	}
	authority := s.config.Credential.GetAuthority()
	signed, err := authority.SignCertificate(identity, publicKey)
	if err != nil {
		return nil, err
	}
	return &wire.EnrollmentResponse{Certificate: signed.Raw, Authority: encodeAuthority(authority, identity.Role), Addresses: s.sampleNodes(clientAddressCount)}, nil
}
