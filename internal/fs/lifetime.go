package fs

import "context"

type lifetimeKey struct{}

// WithLifetime returns a context whose end also ends the steps that otherwise outlast the context
// of their call, such as a change of a lock. The caller must then close the FileSystem, whose session holds the locks.
func WithLifetime(ctx context.Context) context.Context {
	return context.WithValue(ctx, lifetimeKey{}, ctx)
}

// detachFromCall returns a context that ends only with the one that WithLifetime was given, if any.
func detachFromCall(ctx context.Context) (context.Context, context.CancelFunc) {
	detached, cancel := context.WithCancel(context.WithoutCancel(ctx))
	lifetime, hasLifetime := ctx.Value(lifetimeKey{}).(context.Context)
	if !hasLifetime {
		return detached, cancel
	}
	stop := context.AfterFunc(lifetime, cancel)
	return detached, func() {
		stop()
		cancel()
	}
}
