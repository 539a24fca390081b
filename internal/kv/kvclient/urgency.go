package kvclient

import "context"

type urgencyKey struct{}

// WithUrgency returns a context for small, rare requests. They use a connection of their own, and so wait behind no other request of the client.
func WithUrgency(ctx context.Context) context.Context {
	return context.WithValue(ctx, urgencyKey{}, true)
}

func isUrgent(ctx context.Context) bool { return ctx.Value(urgencyKey{}) != nil }
