package fs

import (
	"context"
	"errors"
)

// ErrCallAbandoned, as the cause of a context, says that nobody waits for the result of the call. A release of locks then continues in the background.
var ErrCallAbandoned = errors.New("the caller has been killed")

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

// runDetached runs step under detachFromCall, and waits for it unless ctx ends with ErrCallAbandoned.
func runDetached(ctx context.Context, step func(context.Context) error) error {
	detached, cancel := detachFromCall(ctx)
	result := make(chan error, 1)
	go func() {
		defer cancel()
		result <- step(detached)
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	if cause := context.Cause(ctx); errors.Is(cause, ErrCallAbandoned) {
		return cause
	}
	return <-result
}

// detachUnlessAbandoned is detachFromCall for a step that also ends if ctx ends with ErrCallAbandoned.
func detachUnlessAbandoned(ctx context.Context) (context.Context, context.CancelFunc) {
	detached, cancel := detachFromCall(ctx)
	stop := context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), ErrCallAbandoned) {
			cancel()
		}
	})
	return detached, func() {
		stop()
		cancel()
	}
}
