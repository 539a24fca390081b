package node

import (
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/rpc"
)

type Node struct{}

func Start(config Config) (*Node, error) { return nil, errors.ErrUnsupported }
func (n *Node) Close() error { return nil }
// GetAddress returns the advertised address.
func (n *Node) GetAddress() string { return "" }
// GetID returns the node ID, which changes when the node replaces a stale disk.
func (n *Node) GetID() uint64 { return 0 }
// Done is closed when the node has stopped. Close then returns the cause.
func (n *Node) Done() <-chan struct{} { return nil }

func Initialize(ctx context.Context, client *rpc.Client, addresses []string) error { return errors.ErrUnsupported }
func WaitUntilUsable(ctx context.Context, client *rpc.Client, addresses []string) error { return errors.ErrUnsupported }
func GetStatus(ctx context.Context, client *rpc.Client, addresses []string) (*Status, error) { return nil, errors.ErrUnsupported }
