package certificate_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/certificate/certificatetest"
)

var allRoles = []certificate.Role{certificate.RoleReadOnly, certificate.RoleWorker, certificate.RoleAdmin, certificate.RoleNode}

// performHandshake returns the client as the server has verified it, or the error of the side that refuses first.
func performHandshake(t *testing.T, server *certificate.Credential, clientConfig *tls.Config) (certificate.Peer, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server.NewServerTLS())
	require.NoError(t, err)
	defer listener.Close()
	states := make(chan tls.ConnectionState, 1)
	go func() {
		connection, err := listener.Accept()
		if assert.NoError(t, err) {
			defer connection.Close()
			_ = connection.(*tls.Conn).Handshake() // the client reports a failure
			states <- connection.(*tls.Conn).ConnectionState()
		}
	}()
	connection, err := tls.DialWithDialer(&net.Dialer{}, "tcp", listener.Addr().String(), clientConfig)
	state := <-states
	if err != nil {
		return certificate.Peer{}, err
	}
	defer connection.Close()
	assert.EqualValues(t, tls.VersionTLS13, state.Version)
	return server.VerifyClient(state)
}

func issueAtOffset(t *testing.T, authority certificate.Authority, role certificate.Role, offset time.Duration) *certificate.Credential {
	issueTime := time.Now().Add(offset)
	credential, err := authority.IssueCredential(certificate.Identity{ID: 1, Name: "test", Role: role, IssueTime: issueTime, ExpiryTime: issueTime.Add(time.Hour)})
	require.NoError(t, err)
	return credential
}

func TestEveryRoleConnectsWithItsSavedCredential(t *testing.T) {
	authority := certificatetest.GenerateAuthority(t)
	server := certificatetest.IssueCredential(t, authority, certificate.RoleNode)
	for _, role := range allRoles {
		issued, path := certificatetest.IssueCredential(t, authority, role), filepath.Join(t.TempDir(), "credential.pem")
		require.NoError(t, issued.Save(path))
		loaded, err := certificate.LoadCredential(path)
		require.NoError(t, err)
		assert.Equal(t, role == certificate.RoleNode, loaded.GetAuthority().Key != nil, "only a node holds the CA key")
		peer, err := performHandshake(t, server, loaded.NewClientTLS(nil))
		require.NoError(t, err)
		assert.Equal(t, certificate.Peer{Identity: issued.GetIdentity(), Issuer: authority.Certificate}, peer)
	}
}

func TestInvalidPeersAreRejected(t *testing.T) {
	authority, foreignAuthority := certificatetest.GenerateAuthority(t), certificatetest.GenerateAuthority(t)
	node, worker := issueAtOffset(t, authority, certificate.RoleNode, 0), issueAtOffset(t, authority, certificate.RoleWorker, 0)
	foreignNode := issueAtOffset(t, foreignAuthority, certificate.RoleNode, 0)
	unverifying := foreignNode.NewClientTLS(nil)
	unverifying.VerifyConnection = nil
	anonymous := worker.NewClientTLS(nil)
	anonymous.GetClientCertificate = nil
	obsolete := worker.NewClientTLS(nil)
	obsolete.MinVersion, obsolete.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	guest := worker.NewClientTLS(nil)
	guest.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		key, err := certificate.GenerateKey()
		require.NoError(t, err)
		identity := worker.GetIdentity()
		identity.Role = "guest"
		signed, err := authority.SignCertificate(identity, key.Public())
		require.NoError(t, err)
		return &tls.Certificate{Certificate: [][]byte{signed.Raw}, PrivateKey: key}, nil
	}
	for _, testCase := range []struct {
		server       *certificate.Credential
		client       *tls.Config
		expectedText string
	}{
		{foreignNode, worker.NewClientTLS(nil), "wrong cluster: the node has CA"},
		{foreignNode, certificate.NewJoinTLS(authority.GetFingerprint()), "wrong cluster: the node has CA"},
		{node, unverifying, `certificate "test" was not issued by CA`},
		{node, anonymous, "presented no certificate"},
		{node, obsolete, "protocol version not supported"},
		{node, guest, `unknown role "guest"`},
		{worker, worker.NewClientTLS(nil), "expected the node role"},
		{issueAtOffset(t, authority, certificate.RoleAdmin, 0), worker.NewClientTLS(nil), "expected the node role"},
		{worker, certificate.NewJoinTLS(authority.GetFingerprint()), "expected the node role"},
		{node, issueAtOffset(t, authority, certificate.RoleWorker, -2*time.Hour).NewClientTLS(nil), "and the clock of the node shows"},
		{node, issueAtOffset(t, authority, certificate.RoleWorker, 48*time.Hour).NewClientTLS(nil), "clock skew"},
		{issueAtOffset(t, authority, certificate.RoleNode, -2*time.Hour), worker.NewClientTLS(nil), "and the clock of this machine shows"},
		{issueAtOffset(t, authority, certificate.RoleNode, 48*time.Hour), worker.NewClientTLS(nil), "clock skew"},
	} {
		_, err := performHandshake(t, testCase.server, testCase.client)
		assert.ErrorContains(t, err, testCase.expectedText)
	}
}

func TestServerCannotBorrowThePinnedAuthority(t *testing.T) {
	authority := certificatetest.GenerateAuthority(t)
	foreignPair, err := issueAtOffset(t, certificatetest.GenerateAuthority(t), certificate.RoleNode, 0).NewServerTLS().GetCertificate(nil)
	require.NoError(t, err)
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{foreignPair.Leaf, authority.Certificate}}
	assert.ErrorContains(t, certificate.NewJoinTLS(authority.GetFingerprint()).VerifyConnection(state), "was not issued by")
}

func TestCredentialFileIsPrivate(t *testing.T) {
	credential := certificatetest.IssueCredential(t, certificatetest.GenerateAuthority(t), certificate.RoleWorker)
	path := filepath.Join(t.TempDir(), "credential.pem")
	assertModeAfterSave := func(expected os.FileMode) {
		require.NoError(t, credential.Save(path))
		info, err := os.Stat(path)
		require.NoError(t, err)
		assert.Equal(t, expected, info.Mode())
	}
	assertModeAfterSave(0o600)
	require.NoError(t, os.Chmod(path, 0o644))
	_, err := certificate.LoadCredential(path)
	assert.ErrorContains(t, err, "chmod o-rwx")
	assertModeAfterSave(0o640)
}

func TestLoadAcceptsTheEncodingsOfEditors(t *testing.T) {
	path, saved := filepath.Join(t.TempDir(), "credential.pem"), certificatetest.IssueCredential(t, certificatetest.GenerateAuthority(t), certificate.RoleNode)
	require.NoError(t, saved.Save(path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	windowsContent := bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))
	for _, encoding := range []encoding.Encoding{unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		for _, text := range [][]byte{content, windowsContent, bytes.TrimSpace(windowsContent)} {
			encoded, err := encoding.NewEncoder().Bytes(text)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, encoded, 0o600))
			loaded, err := certificate.LoadCredential(path)
			require.NoError(t, err, encoding)
			assert.Equal(t, saved.GetIdentity(), loaded.GetIdentity())
		}
	}
}

func TestLoadErrorsNameTheirCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credential.pem")
	_, err := certificate.LoadCredential(path)
	assert.ErrorContains(t, err, "'nereid init' or 'nereid join' creates it")

	listBlocks := func() [][]byte {
		require.NoError(t, certificatetest.IssueCredential(t, certificatetest.GenerateAuthority(t), certificate.RoleNode).Save(path))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return bytes.Split(content, []byte("-----BEGIN"))[1:]
	}
	own, foreign := listBlocks(), listBlocks()
	for expectedText, blocks := range map[string][][]byte{
		"expected 2 certificates and a key":        own[:2],
		"the CA key is absent":                     own[:3],
		"the private key does not match":           {own[0], foreign[1], own[2], own[3]},
		"was not issued by":                        {own[0], own[1], foreign[2], foreign[3]},
		"absent or does not match the CA certific": {own[0], own[1], own[2], foreign[3]},
	} {
		require.NoError(t, os.WriteFile(path, bytes.Join(append([][]byte{nil}, blocks...), []byte("-----BEGIN")), 0o600))
		_, err := certificate.LoadCredential(path)
		assert.ErrorContains(t, err, expectedText)
		assert.ErrorContains(t, err, path)
	}
}
