package access

import (
	"crypto/sha256"
	"crypto/x509"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/certificate/certificatetest"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestRegistriesConvergeInAnyOrder(t *testing.T) {
	authority, now := certificatetest.GenerateAuthority(t), time.Now().Unix()
	generator := rapid.Custom(func(t *rapid.T) *wire.AccessRecord {
		return &wire.AccessRecord{
			Id:             rapid.Uint64Range(1, 3).Draw(t, "id"),
			TokenId:        rapid.Uint64Range(0, 1).Draw(t, "token"),
			CreationTime:   now - rapid.Int64Range(0, 2).Draw(t, "age"),
			ExpiryTime:     now + rapid.Int64Range(0, 2).Draw(t, "lifetime"),
			RevocationTime: rapid.SampledFrom([]int64{0, 0, now, now + 1}).Draw(t, "revocation"),
			Address:        rapid.SampledFrom([]string{"", "a:1", "b:1"}).Draw(t, "address"),
			AddressVersion: rapid.Uint64Range(0, 2).Draw(t, "version"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		records := rapid.SliceOf(generator).Draw(t, "records")
		first, second := newRegistry("", authority), newRegistry("", authority)
		first.merge(records...)
		second.merge(rapid.Permutation(records).Draw(t, "order")...)
		require.Equal(t, first.getSnapshot().digest, second.getSnapshot().digest)
		require.False(t, second.merge(records...), "a repetition revokes nothing")
		require.Equal(t, first.getSnapshot().digest, second.getSnapshot().digest)
		for _, record := range records {
			require.GreaterOrEqual(t, first.findRecord(KindCredential, certificate.ID(record.Id)).RevocationTime, record.RevocationTime)
		}
	})
}

func TestOnlyRevokedCredentialsAreKeptForever(t *testing.T) {
	r, longAgo := newRegistry("", certificatetest.GenerateAuthority(t)), time.Now().AddDate(-2, 0, 0).Unix()
	r.merge(
		&wire.AccessRecord{Id: 1, ExpiryTime: longAgo, RevocationTime: longAgo},
		&wire.AccessRecord{Id: 2, ExpiryTime: longAgo},
		&wire.AccessRecord{Id: 3, ExpiryTime: longAgo, SecretDigest: make([]byte, sha256.Size)})
	r.removeObsoleteRecords()
	require.Len(t, r.getSnapshot().records, 1)
	assert.NotNil(t, r.findRecord(KindCredential, 1))
}

func TestTokenNeedsItsSecret(t *testing.T) {
	directory := t.TempDir()
	credential, token, err := CreateAuthority(directory, EnrollmentRequest{Name: "first", Address: "10.0.0.1:7400"}, time.Hour)
	require.NoError(t, err)
	r := newRegistry(directory, credential.GetAuthority())
	require.NoError(t, r.load())
	assert.NotContains(t, string(r.getSnapshot().content), string(token.content.Secret))
	r.merge(buildCredentialRecord(credential.GetIdentity()))

	_, err = r.verifyToken(&wire.JoinRequest{TokenId: token.content.Id, TokenSecret: token.content.Secret})
	require.NoError(t, err)
	for _, request := range []*wire.JoinRequest{
		{},
		{TokenId: token.content.Id},
		{TokenId: token.content.Id, TokenSecret: r.findRecord(KindToken, certificate.ID(token.content.Id)).SecretDigest},
		{TokenId: uint64(credential.GetIdentity().ID)},
	} {
		_, err = r.verifyToken(request)
		assert.ErrorContains(t, err, "is unknown")
	}
}

func TestTruncatedTokenIsRejected(t *testing.T) {
	_, token, err := CreateAuthority(t.TempDir(), EnrollmentRequest{Name: "first", Address: "10.0.0.1:7400"}, time.Hour)
	require.NoError(t, err)
	text := token.Encode()
	parsed, err := ParseToken(text)
	require.NoError(t, err)
	assert.Equal(t, text, parsed.Encode())
	for length := range len(text) {
		_, err := ParseToken(text[:length])
		assert.Error(t, err, "length %d", length)
	}
}

func TestDamagedRegistryIsReplaced(t *testing.T) {
	directory := t.TempDir()
	credential, _, err := CreateAuthority(directory, EnrollmentRequest{Name: "first", Address: "10.0.0.1:7400"}, time.Hour)
	require.NoError(t, err)
	path := newRegistry(directory, credential.GetAuthority()).path
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[0] ^= 1
	for _, damaged := range [][]byte{content, nil} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		service, err := OpenService(ServiceConfig{Credential: credential, DataDirectory: directory, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		assert.Empty(t, service.registry.getSnapshot().records)
	}
}

func TestJoinWithSkewedClockLeavesNoCredential(t *testing.T) {
	directory := t.TempDir()
	credential, token, err := CreateAuthority(directory, EnrollmentRequest{Name: "first", Address: "10.0.0.1:7400"}, time.Hour)
	require.NoError(t, err)
	service, err := OpenService(ServiceConfig{Credential: credential, DataDirectory: directory, CertificateLifetime: time.Hour, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	key, err := certificate.GenerateKey()
	require.NoError(t, err)
	request := &wire.JoinRequest{TokenId: token.content.Id, TokenSecret: token.content.Secret, Name: "second", Address: "10.0.0.2:7400"}
	request.PublicKey, err = x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(t, err)
	for _, offset := range []time.Duration{-25 * time.Hour, 25 * time.Hour} {
		request.RequestTime = time.Now().Add(offset).Unix()
		_, _, err = service.handleJoin(t.Context(), request, nil)
		assert.ErrorContains(t, err, "clock skew")
	}
	assert.Empty(t, service.ListNodeAddresses())

	request.RequestTime = time.Now().Add(23 * time.Hour).Unix()
	_, _, err = service.handleJoin(t.Context(), request, nil)
	require.NoError(t, err)
	assert.Equal(t, []string{request.Address}, service.ListNodeAddresses())
}
