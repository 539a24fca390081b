package access

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// DefaultTokenLifetime leaves a day to set up the machines.
	DefaultTokenLifetime = 24 * time.Hour

	// A token is tokenPrefix and the base64 form of a wire.JoinToken with its checksum.
	tokenPrefix         = "nereid1."
	tokenChecksumLength = 4
	tokenSecretLength   = 16
	// tokenAddressCount keeps a token usable while two nodes are down, and short enough to paste.
	tokenAddressCount = 3
)

// Token lets any number of machines join in one role, until it expires or is revoked.
type Token struct{ content *wire.JoinToken }

// ParseToken ignores white space, with which a mail or a terminal may have wrapped text. No error quotes text.
func ParseToken(text string) (Token, error) {
	encoded, hasPrefix := strings.CutPrefix(strings.Join(strings.Fields(text), ""), tokenPrefix)
	if !hasPrefix {
		return Token{}, fmt.Errorf("the input is not a token, which begins with %q: pass the output of 'nereid init' or 'nereid token create'", tokenPrefix)
	}
	content, err := base64.RawURLEncoding.DecodeString(encoded)
	length, token := len(content)-tokenChecksumLength, Token{&wire.JoinToken{}}
	if err != nil || length < 0 || binary.BigEndian.Uint32(content[length:]) != wire.ComputeChecksum(content[:length]) ||
		token.content.UnmarshalVT(content[:length]) != nil || len(token.content.AuthorityFingerprint) != len(certificate.Fingerprint{}) {
		return Token{}, errors.New("the token is incomplete or altered: copy it again, with no other text")
	}
	return token, token.GetRole().Validate()
}

// Encode returns the secret text of the token.
func (t Token) Encode() string {
	content, _ := t.content.MarshalVT() // generated marshaling cannot fail
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(content, wire.ComputeChecksum(content)))
}

// GetRole returns the role of the credentials that the token yields.
func (t Token) GetRole() certificate.Role { return certificate.Role(t.content.Role) }

// GetAddresses returns some nodes of the cluster.
func (t Token) GetAddresses() []string { return t.content.Addresses }

// GetFingerprint identifies the cluster.
func (t Token) GetFingerprint() certificate.Fingerprint {
	fingerprint := t.getAuthorityDigest()
	copy(fingerprint[:], t.content.ClusterFingerprint)
	return fingerprint
}

// getAuthorityDigest returns the CA that the token pins.
func (t Token) getAuthorityDigest() certificate.Fingerprint {
	return certificate.Fingerprint(t.content.AuthorityFingerprint)
}

// generateToken returns a token without addresses, and its record.
func generateToken(authority certificate.Authority, role certificate.Role, lifetime time.Duration) (*wire.JoinToken, *wire.AccessRecord, error) {
	if lifetime < time.Second {
		return nil, nil, fmt.Errorf("the lifetime of a token must be at least 1s, got %v", lifetime)
	}
	authorityDigest := authority.GetCertificateDigest()
	token := &wire.JoinToken{Id: randomid.GenerateSecure(64), Secret: make([]byte, tokenSecretLength), AuthorityFingerprint: authorityDigest[:], Role: string(role)}
	if fingerprint := authority.GetFingerprint(); fingerprint != authorityDigest {
		token.ClusterFingerprint = fingerprint[:]
	}
	_, _ = rand.Read(token.Secret) // it never fails
	digest, now := sha256.Sum256(token.Secret), time.Now()
	record := &wire.AccessRecord{Id: token.Id, Role: token.Role, SecretDigest: digest[:], CreationTime: now.Unix(), ExpiryTime: now.Add(lifetime).Unix()}
	record.AuthorityRank = authority.GetRevision().Rank
	return token, record, role.Validate()
}

// verifyToken returns the record of the token in request, if that token is valid.
func (r *registry) verifyToken(request *wire.JoinRequest) (*wire.AccessRecord, error) {
	const advice = "create another with 'nereid token create' on a node"
	id, digest := certificate.ID(request.TokenId), sha256.Sum256(request.TokenSecret)
	switch record := r.findRecord(KindToken, id); {
	case subtle.ConstantTimeCompare(record.GetSecretDigest(), digest[:]) != 1:
		return nil, fmt.Errorf("token %v is unknown or expired long ago: %s", id, advice)
	case record.RevocationTime != 0:
		return nil, fmt.Errorf("token %v was revoked at %s: %s", id, formatTime(record.RevocationTime), advice)
	case time.Now().After(decodeTime(record.ExpiryTime)):
		return nil, fmt.Errorf("token %v expired at %s, and the clock of the node shows %s: %s",
			id, formatTime(record.ExpiryTime), certificate.FormatTime(time.Now()), advice)
	default:
		return record, nil
	}
}
