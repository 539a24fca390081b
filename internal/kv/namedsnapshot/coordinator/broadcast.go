package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// stepTimeout bounds the time for which an unavailable range suspends the delegations of the others.
const stepTimeout = 15 * time.Second

var roundBackoff = backoff.Exponential{Initial: 10 * time.Millisecond, Max: 500 * time.Millisecond}

// Nodes is how a coordinator reaches the nodes, its own included.
type Nodes struct {
	ListLiveAddresses func() []string
	Call              func(ctx context.Context, address string, method rpc.Method, request, response rpc.Message) error
}

// stepResult merges the responses to one step.
type stepResult struct {
	*wire.SnapshotStepResponse
	// leaderAddresses are the nodes at which a range has completed the step.
	leaderAddresses []string
}

// runStep repeats command until the ranges that have completed it cover all metadata groups. It therefore needs no routes.
func (n Nodes) runStep(ctx context.Context, command *wire.NamedSnapshotCommand) (*stepResult, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	result := &stepResult{SnapshotStepResponse: &wire.SnapshotStepResponse{}}
	for roundCount := 1; ; roundCount++ {
		n.runRound(ctx, command, result)
		switch gaps := listGaps(result.Intervals); {
		case len(gaps) == 0:
			return result, nil
		case result.IsRefused:
			return nil, errors.New(result.Failure)
		case !clock.Sleep(ctx, roundBackoff.DrawDelay(roundCount)):
			return nil, fmt.Errorf("the metadata range of group %#x is unavailable: %s", gaps[0].FirstGroup, cmp.Or(result.Failure, "no leader has answered"))
		}
	}
}

// runRound calls each node once, and waits for no further node once result is complete.
func (n Nodes) runRound(ctx context.Context, command *wire.NamedSnapshotCommand, result *stepResult) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &wire.SnapshotStepRequest{Command: command, Intervals: listGaps(result.Intervals)}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, address := range n.ListLiveAddresses() {
		calls.Go(func() {
			response := &wire.SnapshotStepResponse{}
			if n.Call(ctx, address, namedsnapshot.MethodRunStep, request, response) != nil {
				return // The node's ranges remain gaps, until they have another leader.
			}
			mutex.Lock()
			defer mutex.Unlock()
			result.MergeResponse(response)
			if len(response.Intervals) > 0 && !slices.Contains(result.leaderAddresses, address) {
				result.leaderAddresses = append(result.leaderAddresses, address)
			}
			if result.IsRefused || len(response.Intervals) > 0 && len(listGaps(result.Intervals)) == 0 {
				cancel()
			}
		})
	}
	calls.Wait()
}

// barrierResult holds the answers to one wire.BarrierRequest.
type barrierResult struct {
	responses       []*wire.BarrierResponse
	failedAddresses []string
	// err is the error of the first of failedAddresses.
	err error
}

func (n Nodes) controlBarrier(ctx context.Context, addresses []string, request *wire.BarrierRequest, timeout time.Duration) (result barrierResult) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	type answer struct {
		response *wire.BarrierResponse
		err      error
	}
	answers := concurrent.Map(addresses, concurrent.Unlimited, func(address string) answer {
		response := &wire.BarrierResponse{}
		return answer{response, n.Call(ctx, address, namedsnapshot.MethodControlBarrier, request, response)}
	})
	for index, answer := range answers {
		if answer.err == nil {
			result.responses = append(result.responses, answer.response)
			continue
		}
		result.failedAddresses = append(result.failedAddresses, addresses[index])
		result.err = cmp.Or(result.err, fmt.Errorf("node %s: %w", addresses[index], answer.err))
	}
	return result
}
