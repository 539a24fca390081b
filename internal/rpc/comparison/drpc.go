package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"

	"storj.io/drpc"
	"storj.io/drpc/drpcconn"
	"storj.io/drpc/drpcmanager"
	"storj.io/drpc/drpcserver"
	"storj.io/drpc/drpcwire"

	"github.com/nereidfs/nereid/internal/buffer"
)

var drpcOptions = drpcmanager.Options{WriterBufferSize: socketIOBytes, Reader: drpcwire.ReaderOptions{MaximumBufferSize: 64 << 20}}

type drpcEncoding struct{}

func (drpcEncoding) Marshal(message drpc.Message) ([]byte, error) { return message.([]byte), nil }

func (drpcEncoding) Unmarshal(data []byte, message drpc.Message) error {
	result := buffer.Allocate(len(data))
	copy(result.Bytes(), data)
	*message.(**buffer.Buffer) = result
	return nil
}

type drpcHandler struct{}

func (drpcHandler) HandleRPC(stream drpc.Stream, _ string) error {
	var request *buffer.Buffer
	checkError(stream.MsgRecv(&request, drpcEncoding{}))
	defer request.Release()
	return stream.MsgSend(binary.LittleEndian.AppendUint32(nil, computeChecksum(request.Bytes())), drpcEncoding{})
}

func serveDRPC(listener net.Listener, config *tls.Config) {
	server := drpcserver.NewWithOptions(drpcHandler{}, drpcserver.Options{Manager: drpcOptions})
	checkError(server.Serve(context.Background(), tls.NewListener(listener, config)))
}

func dialDRPC(address string, config *tls.Config) callFunc {
	connection := drpcconn.NewWithOptions(requireValue(tls.Dial("tcp", address, config)), drpcconn.Options{Manager: drpcOptions})
	return func(request []byte) uint32 {
		var response *buffer.Buffer
		checkError(connection.Invoke(context.Background(), "m", drpcEncoding{}, request, &response))
		defer response.Release()
		return binary.LittleEndian.Uint32(response.Bytes())
	}
}
