package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	retryInterval = 50 * time.Millisecond
	// nodeConcurrency bounds the nodes that an administrative call contacts at once.
	nodeConcurrency = 64
)

// WaitUntilUsable returns once the node at each of addresses knows a live leader
// of every range, every range has answered a read, and the root directory exists.
func WaitUntilUsable(ctx context.Context, client *rpc.Client, addresses []string) error {
	return checkCluster(ctx, client, addresses, fs.WaitUntilFormatted)
}

// checkCluster waits for the leaders, calls ensureRoot, and then reads from every range.
func checkCluster(ctx context.Context, client *rpc.Client, addresses []string, ensureRoot func(context.Context, *kvclient.Client) error) error {
	if err := waitForLeaders(ctx, client, addresses); err != nil {
		return err
	}
	router := kvclient.New(kvclient.Config{RPC: client, SeedAddresses: addresses})
	defer router.Close()
	if err := ensureRoot(ctx, router); err != nil {
		return err
	}
	return checkRanges(ctx, router)
}

func waitForLeaders(ctx context.Context, client *rpc.Client, addresses []string) error {
	return retryOnEachNode(ctx, len(addresses), func(ctx context.Context, index int) error {
		count, err := monitor.CountUnavailableRanges(ctx, client, addresses[index])
		if err != nil {
			return fmt.Errorf("%w: %w", errNotReady, err)
		}
		if count > 0 {
			return fmt.Errorf("%w: node %s knows no live leader of %d ranges", errNotReady, addresses[index], count)
		}
		return nil
	})
}

// checkRanges reads from every range, because a route is only a hint.
func checkRanges(ctx context.Context, router *kvclient.Client) error {
	routes, err := router.ListRoutes(ctx)
	if err != nil {
		return fmt.Errorf("list the ranges: %w", err)
	}
	reads := []*wire.Read{kvclient.ReadKey(schema.RootInode, schema.StatKey())}
	for _, route := range routes {
		reads = append(reads, kvclient.ReadKey(route.Range.FirstGroup, schema.StatKey()))
	}
	results, err := router.Read(ctx, reads...)
	if err != nil {
		return fmt.Errorf("read from each range: %w", err)
	}
	if results[0].Value == nil {
		return errors.New("the root directory does not exist: run 'nereid fsck'")
	}
	return nil
}

// errNotReady marks an error that retryCall retries even if a node returned it.
var errNotReady = errors.New("cluster is not usable yet")

// retryCall repeats call until it succeeds, ctx ends, or a node refuses it.
func retryCall(ctx context.Context, call func() error) error {
	var lastErr error
	for {
		err := call()
		_, isRemote := errors.AsType[*rpc.RemoteError](err)
		if err == nil || errors.Is(err, rpc.ErrHandshake) || isRemote && !errors.Is(err, errNotReady) {
			return err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if !clock.Sleep(ctx, retryInterval) {
			return fmt.Errorf("%w (%w)", lastErr, ctx.Err())
		}
	}
}

// retryOnEachNode runs retryCall for the indexes [0, nodeCount) concurrently, and returns the first error.
func retryOnEachNode(ctx context.Context, nodeCount int, call func(ctx context.Context, index int) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(nodeConcurrency)
	for index := range nodeCount {
		calls.Go(func() error { return retryCall(ctx, func() error { return call(ctx, index) }) })
	}
	return calls.Wait()
}
