package rpc

import (
	"context"
	"hash/maphash"
)

var connectionIDSeed = maphash.MakeSeed()

// GetConnectionID identifies the connection of a call, given the ctx of its handler. It returns 0 for any other ctx.
func GetConnectionID(ctx context.Context) uint64 {
	call, isHandler := ctx.Value(serverCallKey{}).(*serverCall)
	if !isHandler {
		return 0
	}
	return maphash.Comparable(connectionIDSeed, call.connection)
}

// GetConnectionContext returns a context that ends with the connection of a call, given the ctx of its handler. Otherwise it returns ctx.
func GetConnectionContext(ctx context.Context) context.Context {
	if call, isHandler := ctx.Value(serverCallKey{}).(*serverCall); isHandler {
		return call.connection.ctx
	}
	return ctx
}
