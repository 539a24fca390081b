package client_test

import (
	"context"
	"crypto/rand"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/client"
	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

var administratorConfig config.Client

// TestMain runs the tests and the examples against three nodes on loopback, which NEREID_CONFIG names.
func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "nereid-client")
	exitOnError(err)
	authority, err := certificate.GenerateAuthority()
	exitOnError(err)
	var nodes []*node.Node
	var addresses []string
	for index := range 3 {
		nodes = append(nodes, startNode(authority, filepath.Join(directory, strconv.Itoa(index))))
		addresses = append(addresses, nodes[index].GetAddress())
	}
	initializeCluster(authority, directory, addresses)

	exitStatus := m.Run()
	for _, runningNode := range nodes {
		exitOnError(runningNode.Close())
	}
	exitOnError(os.RemoveAll(directory))
	os.Exit(exitStatus)
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func issueCredential(authority certificate.Authority, role certificate.Role) *certificate.Credential {
	credential, err := authority.IssueCredential(certificate.Identity{
		ID: certificate.ID(time.Now().UnixNano()), Role: role, IssueTime: time.Now(), ExpiryTime: time.Now().AddDate(0, 0, 1),
	})
	exitOnError(err)
	return credential
}

func startNode(authority certificate.Authority, dataDirectory string) *node.Node {
	exitOnError(os.MkdirAll(dataDirectory, 0o700))
	exitOnError(access.CreateRegistry(dataDirectory, authority))
	runningNode, err := node.Start(node.Config{DataDirectory: dataDirectory, ListenAddress: "127.0.0.1:0", Credential: issueCredential(authority, certificate.RoleNode)})
	exitOnError(err)
	return runningNode
}

func initializeCluster(authority certificate.Authority, directory string, addresses []string) {
	rpcClient := rpc.NewClient(rpc.ClientConfig{Network: rpc.TCPNetwork{}, TLS: issueCredential(authority, certificate.RoleAdmin).NewClientTLS(nil)})
	defer rpcClient.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	exitOnError(node.InitializeWithLayout(ctx, rpcClient, addresses, node.Layout{MetadataRangeCount: 4, DataRangeCount: 4}))
	exitOnError(issueCredential(authority, certificate.RoleWorker).Save(filepath.Join(directory, config.CredentialFileName)))
	administratorConfig = config.Client{Addresses: addresses, CredentialPath: filepath.Join(directory, "admin.pem")}
	exitOnError(issueCredential(authority, certificate.RoleAdmin).Save(administratorConfig.CredentialPath))
	configPath := filepath.Join(directory, "client.toml")
	exitOnError(config.WriteTOML(configPath, config.Client{Addresses: addresses}))
	exitOnError(os.Setenv(config.PathVariable, configPath))
}

// connectClient returns a client of the cluster that NEREID_CONFIG names.
func connectClient(ctx context.Context) *client.Client {
	clientConfig, err := client.LoadConfig("")
	exitOnError(err)
	cluster, err := client.Connect(ctx, clientConfig)
	exitOnError(err)
	return cluster
}

// setUpTest returns two clients and a new directory.
func setUpTest(t *testing.T) (writer, reader *client.Client, directory string) {
	t.Parallel()
	writer, reader, directory = connectClient(t.Context()), connectClient(t.Context()), "/"+rand.Text()
	t.Cleanup(func() {
		require.NoError(t, writer.Close())
		require.NoError(t, reader.Close())
	})
	require.NoError(t, writer.Mkdir(t.Context(), directory, 0o755))
	return writer, reader, directory
}

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.Read(data)
	return data
}

func readText(t *testing.T, cluster *client.Client, path string) string {
	t.Helper()
	content, err := cluster.ReadFile(t.Context(), path)
	require.NoError(t, err)
	return string(content)
}
