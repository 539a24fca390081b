package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"github.com/nereidfs/nereid/internal/buffer"
)

const (
	grpcWindowBytes = 16 << 20
	socketIOBytes   = 256 << 10
)

// grpcCodec sends a []byte without a copy and receives into a pooled buffer.
type grpcCodec struct{}

func (grpcCodec) Name() string { return "raw" }

func (grpcCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(value.([]byte))}, nil
}

func (grpcCodec) Unmarshal(data mem.BufferSlice, value any) error {
	result := buffer.Allocate(data.Len())
	data.CopyTo(result.Bytes())
	*value.(**buffer.Buffer) = result
	return nil
}

func serveGRPC(listener net.Listener, config *tls.Config) {
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(config)), grpc.ForceServerCodecV2(grpcCodec{}), grpc.MaxRecvMsgSize(64<<20),
		grpc.StaticStreamWindowSize(grpcWindowBytes), grpc.StaticConnWindowSize(grpcWindowBytes), grpc.NumStreamWorkers(32),
		grpc.ReadBufferSize(socketIOBytes), grpc.WriteBufferSize(socketIOBytes))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "s", Methods: []grpc.MethodDesc{{
		MethodName: "m",
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var request *buffer.Buffer
			checkError(decode(&request))
			defer request.Release()
			return binary.LittleEndian.AppendUint32(nil, computeChecksum(request.Bytes())), nil
		},
	}}}, nil)
	checkError(server.Serve(listener))
}

func dialGRPC(address string, config *tls.Config) callFunc {
	connection := requireValue(grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(grpcWindowBytes), grpc.WithStaticConnWindowSize(grpcWindowBytes),
		grpc.WithReadBufferSize(socketIOBytes), grpc.WithWriteBufferSize(socketIOBytes), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpcCodec{}))))
	return func(request []byte) uint32 {
		var response *buffer.Buffer
		checkError(connection.Invoke(context.Background(), "/s/m", request, &response))
		defer response.Release()
		return binary.LittleEndian.Uint32(response.Bytes())
	}
}
