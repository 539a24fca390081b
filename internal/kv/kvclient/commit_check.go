package kvclient

import (
	"context"

	"github.com/nereidfs/nereid/internal/net/wire"
)

type commitCheckKey struct{ id wire.RequestKey }

// WithCommitCheck makes the Commit of id call check before each attempt, and fail if check does.
func WithCommitCheck(ctx context.Context, id *wire.RequestID, check func(context.Context) error) context.Context {
	return context.WithValue(ctx, commitCheckKey{id.GetKey()}, check)
}

// findCommitCheck returns the check of id, or nil.
func findCommitCheck(ctx context.Context, id *wire.RequestID) func(context.Context) error {
	check, _ := ctx.Value(commitCheckKey{id.GetKey()}).(func(context.Context) error)
	return check
}
