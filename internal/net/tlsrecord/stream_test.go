package tlsrecord

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/certificate/certificatetest"
)

// testTransport has only its initial input if Conn is nil.
type testTransport struct {
	net.Conn
	input, output []byte
}

func (t *testTransport) PeekInput(minLength int) ([]byte, error) {
	for len(t.input) < minLength {
		if t.Conn == nil {
			return nil, io.EOF
		}
		received := make([]byte, 50_000)
		length, err := t.Read(received)
		if err != nil {
			return nil, err
		}
		t.input = append(t.input, received[:length]...)
	}
	return t.input, nil
}

func (t *testTransport) DiscardInput(length int) { t.input = t.input[length:] }

func (t *testTransport) ExtendOutput(length int) ([]byte, error) {
	t.output = make([]byte, length)
	return t.output, nil
}

func (t *testTransport) CommitOutput() error {
	_, err := t.Write(t.output)
	return err
}

type fixture struct {
	clientConnection, serverConnection net.Conn
	clientConfig, serverConfig         *tls.Config
}

func newFixture(t *testing.T) (f fixture) {
	authority := certificatetest.GenerateAuthority(t)
	f.clientConfig = certificatetest.IssueCredential(t, authority, certificate.RoleWorker).NewClientTLS(nil)
	f.serverConfig = certificatetest.IssueCredential(t, authority, certificate.RoleNode).NewServerTLS()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	f.clientConnection, err = new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	f.serverConnection, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(f.clientConnection.Close(), f.serverConnection.Close())) })
	return f
}

func startEcho(connection *tls.Conn) { go func() { _, _ = io.Copy(connection, connection) }() }

func requireEcho(t *testing.T, stream *Stream) {
	for _, length := range []int{1, 100, MaxDataLength - 1, MaxDataLength, MaxDataLength + 1, 300_000} {
		for _, reader := range []io.Reader{stream, iotest.HalfReader(stream), iotest.OneByteReader(stream)} {
			expected, actual := make([]byte, length), make([]byte, length)
			_, _ = rand.Read(expected[:length/2]) // The zeros must not count as padding.
			var writes errgroup.Group
			writes.Go(func() error { _, err := stream.Write(expected); return err })
			_, err := io.ReadFull(reader, actual)
			require.NoError(t, errors.Join(err, writes.Wait()))
			require.Equal(t, expected, actual)
		}
	}
}

func TestClientWorksWithStandardServer(t *testing.T) {
	f := newFixture(t)
	startEcho(tls.Server(f.serverConnection, f.serverConfig))
	stream, err := PerformClientHandshake(&testTransport{Conn: f.clientConnection}, f.clientConfig)
	require.NoError(t, err)
	requireEcho(t, stream)
}

func TestServerWorksWithStandardClientThatAcceptsTickets(t *testing.T) {
	f := newFixture(t)
	f.clientConfig.ClientSessionCache, f.serverConfig.SessionTicketsDisabled = tls.NewLRUClientSessionCache(1), false
	startEcho(tls.Client(f.clientConnection, f.clientConfig))
	stream, state, err := PerformServerHandshake(&testTransport{Conn: f.serverConnection}, f.serverConfig)
	require.NoError(t, err)
	require.NotEmpty(t, state.PeerCertificates)
	requireEcho(t, stream)
}

func TestClientReportsAlertAfterItsHandshake(t *testing.T) {
	f := newFixture(t)
	f.serverConfig.VerifyConnection = func(tls.ConnectionState) error { return errors.New("refused") }
	startEcho(tls.Server(f.serverConnection, f.serverConfig))
	stream, err := PerformClientHandshake(&testTransport{Conn: f.clientConnection}, f.clientConfig)
	require.NoError(t, err)
	_, err = stream.Read(make([]byte, 100))
	require.EqualError(t, err, "remote error: tls: bad certificate")
}

func deriveTestKey(t *testing.T, suiteID uint16) *trafficKey {
	key, err := deriveTrafficKey(suiteID, make([]byte, cipherSuites[suiteID].newHash().Size()))
	require.NoError(t, err)
	return key
}

func sealTestRecord(key *trafficKey, content string, contentType byte) []byte {
	record := make([]byte, len(content)+Overhead)
	key.sealRecord(record, []byte(content), contentType)
	return record
}

// requireRejection checks that input yields expectedData, and then only errors.
func requireRejection(t *testing.T, suiteID uint16, input []byte, expectedData string) {
	stream := &Stream{transport: &testTransport{input: bytes.Clone(input)}, receiveKey: deriveTestKey(t, suiteID)}
	data := make([]byte, 100)
	length, _ := io.ReadFull(stream, data)
	require.Equal(t, expectedData, string(data[:length]))
	length, err := stream.Read(data)
	require.Error(t, err)
	require.Zero(t, length)
}

func TestInvalidRecordEndsStream(t *testing.T) {
	for suiteID := range cipherSuites {
		key := deriveTestKey(t, suiteID)
		first, second := sealTestRecord(key, "a", contentTypeApplicationData), sealTestRecord(key, "b", contentTypeApplicationData)
		third := sealTestRecord(key, "c", contentTypeApplicationData)
		requireRejection(t, suiteID, slices.Concat(first, second, third), "abc")
		requireRejection(t, suiteID, slices.Concat(first, first, third), "a")
		requireRejection(t, suiteID, slices.Concat(first, third, second), "a")
		for bitIndex := range 8 * len(second) {
			changed := bytes.Clone(second)
			changed[bitIndex/8] ^= 1 << (bitIndex % 8)
			requireRejection(t, suiteID, slices.Concat(first, changed, third), "a")
		}
		const contentTypeHandshake = 22
		for _, contentType := range []byte{0, contentTypeAlert, contentTypeHandshake} {
			key = deriveTestKey(t, suiteID)
			requireRejection(t, suiteID, append(sealTestRecord(key, "", contentType), sealTestRecord(key, "a", contentTypeApplicationData)...), "")
		}
	}
}
