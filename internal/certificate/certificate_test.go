package certificate

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateDirectory(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "certificates")
	require.NoError(t, GenerateCluster(directory))
	return directory
}

func loadConfigs(t *testing.T, directory string, role Role) (clientConfig, serverConfig *tls.Config) {
	clientConfig, err := LoadClientTLS(directory, role)
	require.NoError(t, err)
	serverConfig, err = LoadServerTLS(directory)
	require.NoError(t, err)
	return clientConfig, serverConfig
}

// performHandshake connects the two configurations over loopback.
func performHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (state tls.ConnectionState, clientErr, serverErr error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	require.NoError(t, err)
	defer listener.Close()
	clientConnection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientConnection.Close()
	clientErrors := make(chan error)
	go func() { clientErrors <- tls.Client(clientConnection, clientConfig).Handshake() }()
	serverConnection, err := listener.Accept()
	require.NoError(t, err)
	defer serverConnection.Close()
	server := serverConnection.(*tls.Conn)
	serverErr = server.Handshake()
	return server.ConnectionState(), <-clientErrors, serverErr
}

// replacePair overwrites the pair name with one that the directory's CA issues from template.
func replacePair(t *testing.T, directory, name string, template *x509.Certificate) tls.Certificate {
	authority, err := tls.LoadX509KeyPair(getCertificatePath(directory, authorityName), getKeyPath(directory, authorityName))
	require.NoError(t, err)
	pair, err := issueKeyPair(template, &keyPair{certificate: authority.Leaf, key: authority.PrivateKey.(*ecdsa.PrivateKey)})
	require.NoError(t, err)
	require.NoError(t, pair.write(directory, name))
	return tls.Certificate{Certificate: [][]byte{pair.certificate.Raw}, PrivateKey: pair.key}
}

func TestEveryRoleConnects(t *testing.T) {
	directory := generateDirectory(t)
	require.NoError(t, os.Remove(getKeyPath(directory, authorityName)))
	for _, expectedRole := range allRoles {
		clientConfig, serverConfig := loadConfigs(t, directory, expectedRole)
		state, clientErr, serverErr := performHandshake(t, clientConfig, serverConfig)
		require.NoError(t, clientErr)
		require.NoError(t, serverErr)
		require.EqualValues(t, tls.VersionTLS13, state.Version)
		role, err := GetRole(state.PeerCertificates[0])
		require.NoError(t, err)
		require.Equal(t, expectedRole, role)
	}
}

func TestInvalidPeersAreRejected(t *testing.T) {
	t.Run("client of another cluster", func(t *testing.T) {
		clientConfig, serverConfig := loadConfigs(t, generateDirectory(t), RoleNode)
		foreignConfig, _ := loadConfigs(t, generateDirectory(t), RoleNode)
		clientConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &foreignConfig.Certificates[0], nil
		}
		_, _, serverErr := performHandshake(t, clientConfig, serverConfig)
		require.ErrorContains(t, serverErr, "unknown authority")
	})
	t.Run("client with an unknown role", func(t *testing.T) {
		directory := generateDirectory(t)
		clientConfig, serverConfig := loadConfigs(t, directory, RoleWorker)
		clientConfig.Certificates[0] = replacePair(t, directory, "guest", buildTemplate("guest"))
		_, _, serverErr := performHandshake(t, clientConfig, serverConfig)
		require.ErrorContains(t, serverErr, `unknown certificate role "guest"`)
	})
	t.Run("server without the node role", func(t *testing.T) {
		directory := generateDirectory(t)
		clientConfig, serverConfig := loadConfigs(t, directory, RoleWorker)
		serverConfig.Certificates = clientConfig.Certificates
		_, clientErr, _ := performHandshake(t, clientConfig, serverConfig)
		require.ErrorContains(t, clientErr, "failed to verify certificate")

		template := buildTemplate(RoleNode)
		template.Subject.OrganizationalUnit = []string{string(RoleAdmin)}
		serverConfig.Certificates = []tls.Certificate{replacePair(t, directory, "other", template)}
		_, clientErr, _ = performHandshake(t, clientConfig, serverConfig)
		require.ErrorContains(t, clientErr, `certificate has role "admin": expected "node"`)
	})
	t.Run("TLS 1.2", func(t *testing.T) {
		clientConfig, serverConfig := loadConfigs(t, generateDirectory(t), RoleWorker)
		clientConfig.MinVersion, clientConfig.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
		_, _, serverErr := performHandshake(t, clientConfig, serverConfig)
		require.ErrorContains(t, serverErr, "unsupported versions")
	})
}

func TestKeyFilesArePrivate(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(generateDirectory(t), "*.key"))
	require.NoError(t, err)
	require.Len(t, paths, 1+len(allRoles))
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode(), path)
	}
}

func TestGenerateClusterIsIdempotentAndResumable(t *testing.T) {
	directory := generateDirectory(t)
	clientConfig, _ := loadConfigs(t, directory, RoleWorker)
	require.NoError(t, GenerateCluster(directory))
	_, serverConfig := loadConfigs(t, directory, RoleWorker)
	_, clientErr, serverErr := performHandshake(t, clientConfig, serverConfig)
	require.NoError(t, clientErr)
	require.NoError(t, serverErr)

	// An interrupted call leaves every file but the CA certificate.
	require.NoError(t, os.Remove(getCertificatePath(directory, authorityName)))
	require.NoError(t, GenerateCluster(directory))
	loadConfigs(t, directory, RoleWorker)
}

func TestLoadErrorsNameTheirCause(t *testing.T) {
	_, err := LoadServerTLS(t.TempDir())
	require.ErrorContains(t, err, "ca.crt: no such file")

	directory := generateDirectory(t)
	_, err = LoadClientTLS(directory, "guest")
	require.ErrorContains(t, err, `unknown certificate role "guest"`)

	replacePair(t, directory, string(RoleAdmin), buildTemplate(RoleWorker))
	_, err = LoadClientTLS(directory, RoleAdmin)
	require.ErrorContains(t, err, `admin.crt: certificate has role "worker": expected "admin"`)

	require.NoError(t, os.Rename(getKeyPath(directory, string(RoleAdmin)), getKeyPath(directory, string(RoleWorker))))
	_, err = LoadClientTLS(directory, RoleWorker)
	require.ErrorContains(t, err, "worker.key: tls: private key does not match public key")

	authorityPath := getCertificatePath(directory, authorityName)
	require.NoError(t, os.Rename(getCertificatePath(generateDirectory(t), authorityName), authorityPath))
	_, err = LoadServerTLS(directory)
	require.ErrorContains(t, err, "ca.crt: x509: certificate signed by unknown authority")

	require.NoError(t, os.WriteFile(authorityPath, []byte("text"), 0o600))
	_, err = LoadServerTLS(directory)
	require.ErrorContains(t, err, "ca.crt has no PEM certificate")
}
