package access

import (
	"crypto/x509"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/certificate/certificatetest"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestCredentialOfACloneHasAccessOnlyToItAndItsRestores(t *testing.T) {
	authority, cloneDirectory := certificatetest.GenerateAuthority(t), t.TempDir()
	openService := func(directory string, manifest *wire.ClusterManifest) *Service {
		if directory == "" {
			directory = t.TempDir()
			require.NoError(t, CreateRegistry(directory, authority))
		}
		service, err := OpenService(ServiceConfig{
			Credential: certificatetest.IssueCredential(t, authority, certificate.RoleNode), DataDirectory: directory, CertificateLifetime: time.Hour,
			Logger: slog.New(slog.DiscardHandler), GetManifest: func() *wire.ClusterManifest { return manifest },
		})
		require.NoError(t, err)
		service.server = &rpc.Server{}
		close(service.synchronized)
		return service
	}
	require.NoError(t, CreateRegistry(cloneDirectory, authority))
	cloneManifest := &wire.ClusterManifest{ClusterId: 2, IsClone: true}
	clone := openService(cloneDirectory, cloneManifest)
	token, record, err := generateToken(authority, certificate.RoleWorker, time.Hour)
	require.NoError(t, err)
	clone.registry.merge(record)
	key, err := certificate.GenerateKey()
	require.NoError(t, err)
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(t, err)
	request := &wire.JoinRequest{TokenId: token.Id, TokenSecret: token.Secret, Name: "worker", PublicKey: publicKey, RequestTime: time.Now().Unix()}
	response, _, err := clone.handleJoin(t.Context(), request, nil)
	require.NoError(t, err)
	signed, err := x509.ParseCertificate(response.(*wire.EnrollmentResponse).Certificate)
	require.NoError(t, err)
	credential, err := certificate.NewCredential(authority, signed, key)
	require.NoError(t, err)
	peer := certificate.Peer{Identity: credential.GetIdentity()}

	require.NoError(t, openService("", cloneManifest).AdmitPeer(peer))
	require.NoError(t, openService(cloneDirectory, &wire.ClusterManifest{ClusterId: 3}).AdmitPeer(peer))
	for _, manifest := range []*wire.ClusterManifest{{ClusterId: 1}, {ClusterId: 4, IsClone: true}, nil} {
		other := openService("", manifest)
		require.ErrorContains(t, other.AdmitPeer(peer), "was issued by the clone 0000000000000002")
		require.Nil(t, other.registry.findRecord(KindCredential, peer.ID))
	}
}
