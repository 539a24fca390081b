package acceptance

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// accessEntry is an element of `token list --json` or `credential list --json`, or the output of `token create --json`.
type accessEntry struct {
	ID         string    `json:"id"`
	Role       string    `json:"role"`
	State      string    `json:"state"`
	Name       string    `json:"name"`
	TokenID    string    `json:"token_id"`
	ExpiryTime time.Time `json:"expiry_time"`
	Token      string    `json:"token"`
}

// listEntries returns the tokens or the credentials by ID.
func (d *deployment) listEntries(machine, kind string) map[string]accessEntry {
	d.t.Helper()
	var entries []accessEntry
	require.NoError(d.t, json.Unmarshal([]byte(d.run(machine, kind+" list --json")), &entries))
	entriesByID := map[string]accessEntry{}
	for _, entry := range entries {
		entriesByID[entry.ID] = entry
	}
	return entriesByID
}

func (d *deployment) createToken(flags string) (token accessEntry) {
	d.t.Helper()
	require.NoError(d.t, json.Unmarshal([]byte(d.run("node0", "token create --json "+flags)), &token))
	return token
}

func TestTokenAdmitsMachinesUntilItEnds(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	token, expiringToken := d.createToken("--role worker"), d.createToken("--role worker --lifetime 1s")
	const workerCount = 20
	var joins sync.WaitGroup
	for index := range workerCount {
		command := d.newJoinCommand(fmt.Sprint("worker", index), token.Token)
		joins.Go(func() { assert.NoError(t, command.Run()) })
	}
	joins.Wait()
	credential := readFile(t, d.getPath("worker0", "credential.pem"))
	requireSuccess(t, d.newJoinCommand("worker0", token.Token))
	assertContent(t, credential, d.getPath("worker0", "credential.pem"))
	assert.Equal(t, 1, strings.Count(string(credential), "BEGIN PRIVATE KEY"), "a worker must not receive the CA key")

	names := map[string]bool{}
	for _, entry := range d.listEntries("node2", "credential") {
		if entry.TokenID == token.ID && entry.Role == "worker" && entry.State == "valid" {
			names[entry.Name] = true
		}
	}
	assert.Len(t, names, workerCount)

	d.run("node1", "token revoke "+token.ID)
	assertFailure(t, d.newJoinCommand("late", token.Token), "token "+token.ID+" was revoked at")
	d.run("worker0", "status")
	waitUntil(t, "the token has expired", func() bool { return d.listEntries("node0", "token")[expiringToken.ID].State == "expired" })
	assertFailure(t, d.newJoinCommand("late", expiringToken.Token), "token "+expiringToken.ID+" expired at")
	assert.NoFileExists(t, d.getPath("late", "credential.pem"))
	assert.Regexp(t, token.ID+` +worker +revoked`, d.run("node2", "token list"))
	d.assertFailure("node0", "credential revoke "+token.ID, "no credential has the ID")
}

func TestSecretsStayPrivate(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "log_level = \"debug\"\n")
	output, err := os.Create(d.getPath("worker.token"))
	require.NoError(t, err)
	defer output.Close()
	create := d.newCommand("node0", "token create --role worker", "")
	create.Stdout = output
	require.NoError(t, create.Run())
	d.run("", "join --config-directory worker --token-file worker.token")
	for _, path := range []string{"worker.token", "worker/credential.pem", "node0/credential.pem", "node1/credential.pem", "node1/data/access"} {
		info, err := os.Stat(d.getPath(path))
		require.NoError(t, err)
		assert.Equal(t, os.FileMode(0o600), info.Mode(), path)
	}

	texts := []string{d.run("node0", "token list --json"), string(readFile(t, d.getPath("node1", "node.toml")))}
	misuse, _ := d.newCommand("", "join "+d.nodeToken, "").CombinedOutput()
	for _, node := range d.nodes {
		node.stop(t)
		texts = append(texts, node.log.String())
	}
	for _, text := range append(texts, string(misuse)) {
		assert.NotContains(t, text, "nereid1.")
		assert.NotContains(t, text, "PRIVATE KEY")
	}
}

func TestFilesFromOtherEditorsAreAccepted(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	token := d.createToken("--role worker").Token
	utf16Token, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(token + "\r\n")
	require.NoError(t, err)
	for index, text := range []string{"\ufeff" + token + "\r\n", token[:76] + "\r\n" + token[76:], utf16Token} {
		requireSuccess(t, d.newJoinCommand(fmt.Sprint("worker", index), text))
	}
	for _, name := range []string{"node.toml", "client.toml"} {
		path := d.getPath("node0", name)
		writeFile(t, path, []byte("\ufeff"+strings.ReplaceAll(string(readFile(t, path)), "\n", "\r\n")))
	}
	d.nodes[0].stop(t)
	d.startNode(0)
	d.run("node0", "wait /")
}

// startServer passes each connection to serve.
func startServer(t *testing.T, listener net.Listener, serve func(net.Conn)) string {
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			serve(connection)
			_, _ = io.Copy(io.Discard, connection)
			_ = connection.Close()
		}
	}()
	return listener.Addr().String()
}

// startFutureNode returns the address of a node whose certificates come from a clock that is two days ahead.
func (d *deployment) startFutureNode() string {
	authority := d.loadCredential("node0").GetAuthority()
	identity := certificate.Identity{ID: 1, Role: certificate.RoleNode, IssueTime: time.Now().Add(2 * day), ExpiryTime: time.Now().Add(90 * day)}
	credential, err := authority.IssueCredential(identity)
	require.NoError(d.t, err)
	server, err := rpc.NewServer(rpc.ServerConfig{Network: rpc.TCPNetwork{}, Address: "127.0.0.1:0", Credential: credential})
	require.NoError(d.t, err)
	d.t.Cleanup(server.Close)
	identity.Role = certificate.RoleWorker
	rpc.Handle(server, rpc.Method{ID: 81, IsEnrollment: true}, func(_ context.Context, request *wire.JoinRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
		publicKey, err := x509.ParsePKIXPublicKey(request.PublicKey)
		assert.NoError(d.t, err)
		signed, err := authority.SignCertificate(identity, publicKey)
		return &wire.EnrollmentResponse{Certificate: signed.Raw, Authority: &wire.Authority{Certificate: authority.Certificate.Raw}}, nil, err
	})
	server.Start()
	return server.Address()
}

func TestConnectionErrorsNameTheirCause(t *testing.T) {
	t.Parallel()
	d, foreign := deployCluster(t, ""), &deployment{t: t, directory: t.TempDir()}
	foreign.addNode()
	webServer, secureWebServer := httptest.NewServer(http.NotFoundHandler()), httptest.NewTLSServer(http.NotFoundHandler())
	defer webServer.Close()
	defer secureWebServer.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	newerNode := startServer(t, newNodeListener(t, listener, d.getPath("node0", "credential.pem")), func(connection net.Conn) {
		_, _ = io.WriteString(connection, "NEREID\x06\x00")
	})
	futureNode := d.startFutureNode()
	token := d.createToken("--role worker").Token
	var checks sync.WaitGroup
	for address, expectedMessage := range map[string]string{
		chooseAddress():                          "no node listens at this address",
		webServer.Listener.Addr().String():       "wrong address",
		secureWebServer.Listener.Addr().String(): "wrong address",
		foreign.addresses[0]:                     "wrong cluster",
		futureNode:                               "clock skew",
		newerNode:                                "peer uses wire version 6, but this process supports only version 5",
	} {
		for _, commandLine := range []string{"join --config-directory worker --timeout 0", "token list --timeout 0", "wait /", "mount ."} {
			// Without a limit, only a certain cause ends the command.
			command := d.newCommand("node0", commandLine+" --addresses "+address, token)
			checks.Go(func() { assertFailure(t, command, expectedMessage) })
		}
	}
	checks.Wait()

	assertFailure(t, d.newJoinCommand("worker", token[:len(token)-4]), "the token is incomplete")
	assertFailure(t, d.newJoinCommand("worker", d.nodeToken), "a node needs --listen-address")
	assertFailure(t, d.newCommand("", "join --config-directory worker --listen-address "+chooseAddress(), token), "use a token of the node role")
	assertFailure(t, d.newJoinCommand("node0", token), "has the node role, and the token the worker role")
	assertFailure(t, foreign.newJoinCommand("node0", token), "belongs to another cluster")
	d.nodes[2].stop(t)
	foreign.assertFailure("", "node --config node0/node.toml --data-directory "+d.getPath("node2", "data"), "belongs to another cluster")
}
