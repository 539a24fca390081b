package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	retryInterval = 100 * time.Millisecond
	// listenerTimeout covers a node that has been started a moment before the command.
	listenerTimeout = 2 * time.Second
)

// errNoAnswer marks a failure whose cause may be temporary, such as an overloaded or paused node.
var errNoAnswer = errors.New("no node answers")

// CheckAccess returns an error if it is certain that client cannot use the cluster at
// addresses: its credential is revoked, or each address refuses it or has no node. A
// store client would retry until its timeout, because to it one refusal may only
// mean that an address has passed to another cluster. It returns the addresses of the
// live nodes, or none if no member answered.
func CheckAccess(ctx context.Context, client *rpc.Client, addresses []string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*listenerTimeout)
	defer cancel()
	var response wire.CheckAccessResponse
	if err := callEachNode(ctx, client, addresses, methodCheckAccess, nil, &response); !errors.Is(err, errNoAnswer) {
		return response.LiveAddresses, err
	}
	return nil, nil
}

// ConfirmAccess returns nil only after a node has accepted the credential of client.
func ConfirmAccess(ctx context.Context, client *rpc.Client, addresses []string) error {
	return callUntilAnswered(ctx, client, addresses, methodCheckAccess, nil, nil)
}

// callUntilAnswered calls the nodes until one answers, the failure is certain, or ctx ends.
func callUntilAnswered(ctx context.Context, client *rpc.Client, addresses []string, method rpc.Method, request, response rpc.Message) error {
	for {
		err := callEachNode(ctx, client, addresses, method, request, response)
		if !errors.Is(err, errNoAnswer) || !clock.Sleep(ctx, retryInterval) {
			return err
		}
	}
}

// callEachNode calls addresses in turn until one answers. It repeats that only while nothing listens.
func callEachNode(ctx context.Context, client *rpc.Client, addresses []string, method rpc.Method, request, response rpc.Message) error {
	for startTime := time.Now(); ; {
		var noAnswerErr, handshakeErr, noListenerErr error
		for _, address := range addresses {
			_, err := client.Call(ctx, address, method, request, response, nil)
			switch _, isRemote := errors.AsType[*rpc.RemoteError](err); {
			case err == nil || isRemote || errors.Is(err, rpc.ErrRevoked):
				return err
			case errors.Is(err, rpc.ErrHandshake):
				handshakeErr = cmp.Or(handshakeErr, err)
			case errors.Is(err, rpc.ErrNoListener):
				noListenerErr = cmp.Or(noListenerErr, err)
			default:
				noAnswerErr = cmp.Or(noAnswerErr, err)
			}
		}
		switch {
		case noAnswerErr != nil:
			return fmt.Errorf("%w: %w; check the addresses and the firewall", errNoAnswer, noAnswerErr)
		case noListenerErr == nil:
			return handshakeErr
		case time.Since(startTime) > listenerTimeout || !clock.Sleep(ctx, retryInterval):
			return cmp.Or(handshakeErr, fmt.Errorf("%w; check the addresses, and that 'nereid node' runs there", noListenerErr))
		}
	}
}
