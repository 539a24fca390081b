package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	callTimeout  = 2 * reportTimeout
	pollInterval = 250 * time.Millisecond
)

// Operator runs operations on the nodes of one cluster. It is not safe for concurrent use.
type Operator struct {
	Client *rpc.Client
	// ReportProgress receives what an operation on node is waiting for, at each change.
	ReportProgress func(node *wire.NodeRecord, progress string)

	// addresses begins with the node that answered last.
	addresses []string
	nodes     []*wire.NodeRecord
	// lostNodes hold no replica, and remain to be decommissioned.
	lostNodes []*wire.NodeRecord
	// lastModeVersion is the version of the last mode that the operator has requested, of any node.
	lastModeVersion uint64
}

// NewOperator learns the nodes of the cluster from the first of addresses that answers.
func NewOperator(ctx context.Context, client *rpc.Client, addresses []string, reportProgress func(*wire.NodeRecord, string)) (*Operator, error) {
	o := &Operator{Client: client, ReportProgress: reportProgress, addresses: slices.Clone(addresses)}
	response := &wire.ListNodesResponse{}
	if err := o.CallAnyNode(ctx, methodListNodes, &wire.ListNodesRequest{}, response); err != nil {
		return nil, err
	}
	o.nodes, o.lostNodes = response.Nodes, response.LostNodes
	slices.SortFunc(o.nodes, func(a, b *wire.NodeRecord) int { return cmp.Compare(a.Address, b.Address) })
	for _, node := range o.nodes {
		if !slices.Contains(o.addresses, node.Address) {
			o.addresses = append(o.addresses, node.Address)
		}
	}
	return o, nil
}

// ListNodes returns the nodes in order of address.
func (o *Operator) ListNodes() []*wire.NodeRecord { return o.nodes }

// FindNode returns the node whose address, host or hexadecimal ID is name.
// A lost node matches only if no other does, because a new disk may have replaced it at its address.
func (o *Operator) FindNode(name string) (*wire.NodeRecord, error) {
	candidates := o.nodes
	if !slices.ContainsFunc(candidates, func(node *wire.NodeRecord) bool { return HasName(node, name) }) {
		candidates = o.lostNodes
	}
	var matches []*wire.NodeRecord
	var matchingIDs []string
	for _, node := range candidates {
		if HasName(node, name) {
			matches, matchingIDs = append(matches, node), append(matchingIDs, fmt.Sprintf("%016x", node.NodeId))
		}
	}
	switch len(matches) {
	case 0:
		return nil, NewUnknownNodeError(name)
	case 1:
		return matches[0], nil
	default:
		return nil, fmt.Errorf("%q names %d nodes; pass one of their IDs: %s", name, len(matches), strings.Join(matchingIDs, ", "))
	}
}

// HasName reports whether name is the address, the host or the hexadecimal ID of node.
func HasName(node *wire.NodeRecord, name string) bool {
	return name == fmt.Sprintf("%016x", node.NodeId) || name == node.Address || strings.HasPrefix(node.Address, name+":")
}

// NewUnknownNodeError reports that HasName holds for no node.
func NewUnknownNodeError(name string) error {
	return fmt.Errorf("no node has the address or ID %q; 'nereid status' lists the nodes", name)
}

// CallWithTimeout calls the node at address, and waits for at most callTimeout.
func (o *Operator) CallWithTimeout(ctx context.Context, address string, method rpc.Method, request, response rpc.Message) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := o.Client.Call(ctx, address, method, request, response, nil)
	return err
}

// CallAnyNode tries the known nodes in turn. It returns the first error if no node answers.
func (o *Operator) CallAnyNode(ctx context.Context, method rpc.Method, request, response rpc.Message) (firstErr error) {
	for index, address := range o.addresses {
		err := o.CallWithTimeout(ctx, address, method, request, response)
		if err == nil {
			o.addresses = append(o.addresses[index:], o.addresses[:index]...)
			return nil
		}
		if errors.Is(err, rpc.ErrAccessDenied) {
			return err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return cmp.Or(context.Cause(ctx), firstErr, errors.New("no node address was given"))
}

func (o *Operator) assessNode(ctx context.Context, node *wire.NodeRecord) (*wire.NodeAssessment, error) {
	assessment := &wire.NodeAssessment{}
	return assessment, o.CallAnyNode(ctx, methodAssessNode, &wire.NodeRequest{NodeId: node.NodeId}, assessment)
}

// setMode asks the subject of assessment if the subject answers, so that its next report has the mode.
func (o *Operator) setMode(ctx context.Context, assessment *wire.NodeAssessment, mode wire.NodeMode_Value) error {
	o.lastModeVersion = gossip.ComputeModeVersion(max(o.lastModeVersion, assessment.Node.Mode.GetVersion()))
	request := &wire.SetNodeModeRequest{NodeId: assessment.Node.NodeId, Mode: mode, Version: o.lastModeVersion}
	if assessment.StartId != 0 {
		return o.CallWithTimeout(ctx, assessment.Node.Address, methodSetMode, request, nil)
	}
	return o.CallAnyNode(ctx, methodSetMode, request, nil)
}

// waitForNode polls until getProgress returns an error, or an empty description of the remaining work.
func (o *Operator) waitForNode(ctx context.Context, node *wire.NodeRecord, getProgress func(*wire.NodeAssessment) (string, error)) error {
	lastProgress := "waiting for an assessment"
	for {
		assessment, err := o.assessNode(ctx, node)
		if err != nil {
			return fmt.Errorf("%w, while %s", err, lastProgress)
		}
		progress, err := getProgress(assessment)
		if err != nil || progress == "" {
			return err
		}
		if progress != lastProgress {
			o.ReportProgress(node, progress)
			lastProgress = progress
		}
		clock.Sleep(ctx, pollInterval)
	}
}
