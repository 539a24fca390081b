package rpc_test

import (
	"encoding/binary"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
)

// encodeHeader is independent of the package's encoder, so the tests that use it also fix the wire format.
func encodeHeader(kind, methodID uint8, callID uint64, messageBytes, attachmentBytes uint32) string {
	header := binary.LittleEndian.AppendUint64([]byte{kind, methodID}, callID)
	header = binary.LittleEndian.AppendUint32(header, messageBytes)
	return string(binary.LittleEndian.AppendUint32(header, attachmentBytes))
}

func TestWireFormat(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const message, attachment = "\x08\x2a", "attachment"
		connection := f.dialPlaintextServer()
		_, err := io.WriteString(connection, currentPreface+encodeHeader(4, 0, 0, 0, 0)+encodeHeader(1, methodEcho.ID, 7, 2, 10)+message+attachment)
		require.NoError(t, err)
		expected := currentPreface + encodeHeader(8, 0, 0, 0, 0) + encodeHeader(5, 0, 7, 2, 10) + message + attachment
		output := make([]byte, len(expected))
		_, err = io.ReadFull(connection, output)
		require.NoError(t, err)
		require.Equal(t, expected, string(output))
	})
}

// FuzzServerFrames requires that no input makes a server panic, leak a goroutine or budget, or fail another client.
func FuzzServerFrames(f *testing.F) {
	f.Add([]byte(encodeHeader(1, methodEcho.ID, 1, 2, 3) + "\x08\x01abc"))
	f.Add([]byte(encodeHeader(1, methodBulkWait.ID, 1, 0, 1) + "a" + encodeHeader(3, 0, 1, 0, 0)))
	f.Add([]byte(encodeHeader(2, methodNotify.ID, 0, 2, 0) + "\x08\x01" + encodeHeader(4, 0, 0, 0, 0)))
	f.Add([]byte(encodeHeader(1, methodEcho.ID, 1, 100, 100) + "truncated"))
	f.Fuzz(func(t *testing.T, input []byte) {
		synctest.Test(t, func(t *testing.T) {
			network := memnet.New(1)
			server := startServer(t, network.NewEndpoint("server"), serverAddress, nil)
			endpoint := network.NewEndpoint("client")
			connection, err := endpoint.Dial(t.Context(), serverAddress)
			require.NoError(t, err)
			_, _ = io.WriteString(connection, currentPreface+string(input))
			synctest.Wait()
			require.NoError(t, connection.Close())
			require.NoError(t, verifyEcho(t.Context(), startClient(t, endpoint, nil), serverAddress, methodEcho, 10, 10))
			server.Close()
			require.True(t, server.AreBudgetsUnused())
		})
	})
}

// FuzzClientFrames requires that no output of a server makes a client panic, leak a goroutine or block a call.
func FuzzClientFrames(f *testing.F) {
	f.Add([]byte(encodeHeader(5, 0, 1, 2, 3) + "\x08\x01abc"))
	f.Add([]byte(encodeHeader(8, 0, 0, 0, 0) + encodeHeader(6, 0, 1, 4, 0) + "text"))
	f.Add([]byte(encodeHeader(7, 0, 1, 0, 0) + encodeHeader(7, 0, 1, 0, 0)))
	f.Fuzz(func(t *testing.T, input []byte) {
		synctest.Test(t, func(t *testing.T) {
			endpoint := memnet.New(1).NewEndpoint("host")
			defer endpoint.Crash()
			listener, err := endpoint.Listen(serverAddress)
			require.NoError(t, err)
			go func() {
				if connection, err := listener.Accept(); err == nil {
					_, _ = io.WriteString(connection, currentPreface+string(input))
				}
			}()
			// The input cannot predict the random bytes of the request.
			require.Error(t, verifyEcho(t.Context(), startClient(t, endpoint, nil), serverAddress, methodEcho, 16, 16))
		})
	})
}
