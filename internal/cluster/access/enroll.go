package access

import (
	"context"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// EnrollmentRequest describes a machine that obtains a credential.
type EnrollmentRequest struct {
	Name string
	// Address is where a node will be reached. It is empty for a credential with which no node runs.
	Address string
}

// CreateAuthority generates the CA of a new cluster and writes its registry to
// dataDirectory. It returns the credential of the first node, and a token for the others.
func CreateAuthority(dataDirectory string, first EnrollmentRequest, tokenLifetime time.Duration) (*certificate.Credential, Token, error) {
	authority, err := certificate.GenerateAuthority()
	if err := errors.Join(err, validateName(first.Name)); err != nil {
		return nil, Token{}, err
	}
	token, record, err := generateToken(authority, certificate.RoleNode, tokenLifetime)
	if err != nil {
		return nil, Token{}, err
	}
	token.Addresses = []string{first.Address}
	credential, err := authority.IssueCredential(setLifetime(certificate.Identity{ID: certificate.ID(randomid.GenerateSecure(64)), Name: first.Name, Role: certificate.RoleNode}, DefaultCertificateLifetime))
	if err != nil {
		return nil, Token{}, err
	}
	return credential, Token{token}, CreateRegistry(dataDirectory, authority, record)
}

// CreateRegistry writes the first registry of a cluster. A node without one admits no client until a peer has answered.
func CreateRegistry(dataDirectory string, authority certificate.Authority, records ...*wire.AccessRecord) error {
	registry := newRegistry(dataDirectory, authority)
	registry.merge(records...)
	return registry.save()
}

// Join presents token to one of addresses. It returns a new credential and the addresses of some nodes.
func Join(ctx context.Context, network rpc.Network, addresses []string, token Token, enrollment EnrollmentRequest) (*certificate.Credential, []string, error) {
	if err := validateName(enrollment.Name); err != nil {
		return nil, nil, err
	}
	return enroll(ctx, network, certificate.NewJoinTLS(token.getAuthorityDigest()), addresses, methodJoin, func(publicKey []byte) rpc.Message {
		return &wire.JoinRequest{
			TokenId: token.content.Id, TokenSecret: token.content.Secret,
			Name: enrollment.Name, Address: enrollment.Address, PublicKey: publicKey, RequestTime: time.Now().Unix(),
		}
	})
}

// enroll generates a key, and has a node certify it.
func enroll(
	ctx context.Context, network rpc.Network, tlsConfig *tls.Config, addresses []string, method rpc.Method, buildRequest func(publicKey []byte) rpc.Message,
) (*certificate.Credential, []string, error) {
	key, err := certificate.GenerateKey()
	if err != nil {
		return nil, nil, err
	}
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return nil, nil, err
	}
	client := rpc.NewClient(rpc.ClientConfig{Network: network, TLS: tlsConfig})
	defer client.Close()
	var response wire.EnrollmentResponse
	if err := callUntilAnswered(ctx, client, addresses, method, buildRequest(publicKey), &response); err != nil {
		return nil, nil, err
	}
	credential, err := decodeEnrollment(&response, key)
	if err != nil {
		return nil, nil, fmt.Errorf("decode the issued certificate: %w", err)
	}
	if err := checkClockOffset(time.Now(), credential.GetIdentity().IssueTime); err != nil {
		return nil, nil, err
	}
	return credential, response.Addresses, nil
}

func checkClockOffset(requestTime, nodeTime time.Time) error {
	if requestTime.Sub(nodeTime).Abs() > certificate.MaxClockOffset {
		return fmt.Errorf("clock skew: the clock of this machine shows %s, and that of the node %s: synchronize the clocks",
			certificate.FormatTime(requestTime), certificate.FormatTime(nodeTime))
	}
	return nil
}

func decodeEnrollment(response *wire.EnrollmentResponse, key crypto.Signer) (*certificate.Credential, error) {
	issued, err := x509.ParseCertificate(response.Certificate)
	if err != nil {
		return nil, err
	}
	authority, err := decodeAuthority(response.Authority)
	if err != nil {
		return nil, err
	}
	return certificate.NewCredential(authority, issued, key)
}
