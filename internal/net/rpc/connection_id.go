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
