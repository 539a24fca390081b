package rpc

import (
	"context"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/certificate"
)

// methodHandler has exactly one of handleCall, handleOneWay and batcher. Each releases the message.
type methodHandler struct {
	method       Method
	handleCall   func(ctx context.Context, message, attachment *buffer.Buffer) (Message, *buffer.Buffer, error)
	handleOneWay func(message *buffer.Buffer) error
	batcher      *callBatcher
	metrics      methodMetrics
}

// Handle registers the handler of method. It panics if method.ID is in use.
//
// Each call runs on its own goroutine, and its ctx ends when the caller cancels
// or disconnects. The handler borrows attachment until it returns. The reference
// of the buffer that it returns passes to the server, also with an error.
//
// A handler that holds an attachment must call ReleaseAttachment before it waits
// for anything that depends on another attachment of its class, on any server.
// Otherwise full memory budgets can wait for each other.
func Handle[T any, P messagePointer[T]](server *Server, method Method, handler func(ctx context.Context, request *T, attachment *buffer.Buffer) (Message, *buffer.Buffer, error)) {
	server.registerHandler(&methodHandler{
		method: method,
		handleCall: func(ctx context.Context, message, attachment *buffer.Buffer) (Message, *buffer.Buffer, error) {
			request, err := decodeRequest[T, P](ctx, server, message)
			if err != nil {
				return nil, nil, err
			}
			return handler(ctx, request, attachment)
		},
	})
}

// HandleOneWay registers the handler of the one-way messages of method. It panics if method.ID is in use.
//
// The handler runs on the goroutine that reads the connection, so it sees the
// messages in order and must not block. It may keep message.
func HandleOneWay[T any, P messagePointer[T]](server *Server, method Method, handler func(message *T)) {
	server.registerHandler(&methodHandler{
		method: method,
		handleOneWay: func(encoded *buffer.Buffer) error {
			message, err := decodeMessage[T, P](encoded)
			if err == nil {
				handler(message)
			}
			return err
		},
	})
}

// decodeRequest also authorizes the caller of ctx.
func decodeRequest[T any, P messagePointer[T]](ctx context.Context, server *Server, encoded *buffer.Buffer) (*T, error) {
	request, err := decodeMessage[T, P](encoded)
	if caller, isKnown := GetPeerIdentity(ctx); err == nil && isKnown && server.authorizeCall != nil {
		err = server.authorizeCall(caller, P(request))
	}
	return request, err
}

func decodeMessage[T any, P messagePointer[T]](encoded *buffer.Buffer) (*T, error) {
	defer encoded.Release()
	message := new(T)
	if err := P(message).UnmarshalVT(encoded.Bytes()); err != nil {
		return nil, fmt.Errorf("malformed %T of %d bytes: %w", message, len(encoded.Bytes()), err)
	}
	return message, nil
}

func (s *Server) registerHandler(handler *methodHandler) {
	registered := &s.handlers[handler.method.ID]
	if !registered.CompareAndSwap(nil, handler) {
		panic(fmt.Sprintf("rpc: %v has the ID of %v", handler.method, registered.Load().method))
	}
}

// findHandler returns the handler of a request or one-way frame from peer.
func (s *Server) findHandler(header frameHeader, peer *certificate.Peer) (*methodHandler, error) {
	handler := s.handlers[header.methodID].Load()
	switch {
	case handler == nil:
		return nil, fmt.Errorf("unknown method ID %d: the node still waits for its cluster to form (see its log), or runs another version", header.methodID)
	case header.kind == kindRequest && handler.handleOneWay != nil:
		return nil, fmt.Errorf("%v accepts only one-way messages", handler.method)
	case header.kind == kindOneWay && handler.handleOneWay == nil:
		return nil, fmt.Errorf("%v accepts no one-way messages", handler.method)
	}
	return handler, checkPermission(peer, handler.method)
}
