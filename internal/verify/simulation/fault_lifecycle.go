package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const operationTimeout = 10 * time.Second

// modeFaults are commands of an administrator, which other faults may interrupt at any step.
var modeFaults = []faultKind{{"drain", (*faultInjector).drainNode}, {"decommission", (*faultInjector).decommissionNode}}

// restartFault belongs to the injector that stops nodes.
var restartFault = faultKind{"restart", (*faultInjector).restartGracefully}

type nodeOperation func(*lifecycle.Operator, context.Context, *wire.NodeRecord) error

func (f *faultInjector) drainNode() { f.changeMode("drain", (*lifecycle.Operator).Drain) }

func (f *faultInjector) decommissionNode() {
	f.changeMode("decommission", (*lifecycle.Operator).Decommission)
}

func (f *faultInjector) changeMode(name string, operate nodeOperation) {
	s := f.simulation
	index := rand.IntN(s.cluster.CountNodes())
	if subject := s.cluster.GetNode(index); subject != nil && subject.GetGossipCache() != nil {
		record := &wire.NodeRecord{NodeId: subject.GetID()}
		s.recordEvent("fault: %s node%d: %v", name, index, f.runOperation(operate, record))
		f.waitForOutage()
		f.resumeNode(index, record)
		if name == "decommission" {
			f.resumeSuccessor(index, record)
		}
	}
}

func (f *faultInjector) runOperation(operate nodeOperation, record *wire.NodeRecord) error {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	operator, err := lifecycle.NewOperator(ctx, f.simulation.cluster.Admin, f.simulation.cluster.ListAddresses(), func(*wire.NodeRecord, string) {})
	if err != nil {
		return err
	}
	return operate(operator, ctx, record)
}

// resumeNode returns once the node of record serves again, or has been replaced by one with a new ID.
func (f *faultInjector) resumeNode(index int, record *wire.NodeRecord) {
	f.simulation.retryUntilSuccess("resumption", repairTimeout, func() error {
		if subject := f.simulation.cluster.GetNode(index); subject != nil && subject.GetID() != record.NodeId {
			return nil
		}
		return f.runOperation((*lifecycle.Operator).Resume, record)
	})
}

// resumeSuccessor cancels the decommission that the node index inherits if it has replaced the node of record.
func (f *faultInjector) resumeSuccessor(index int, record *wire.NodeRecord) {
	f.simulation.retryUntilSuccess("resumption", repairTimeout, func() error {
		switch subject := f.simulation.cluster.GetNode(index); {
		case subject == nil || subject.GetGossipCache() == nil:
			return fmt.Errorf("node%d is down, or has not yet joined under its new ID", index)
		case subject.GetID() != record.NodeId:
			subject.GetGossipCache().MergeMode(subject.GetID(), &wire.NodeMode{Value: wire.NodeMode_SERVING, Version: gossip.ComputeModeVersion(0)})
		}
		return nil
	})
}

// restartGracefully runs the restart command, and acts as the service manager of the node.
func (f *faultInjector) restartGracefully() {
	s := f.simulation
	index := rand.IntN(s.cluster.CountNodes())
	record := &wire.NodeRecord{NodeId: s.cluster.GetNode(index).GetID()}
	restartRequested, result := make(chan struct{}, 1), make(chan error, 1)
	f.restartRequested[index] = restartRequested
	go func() { result <- f.runOperation((*lifecycle.Operator).Restart, record) }()
	var err error
	select {
	case <-restartRequested:
		s.recordEvent("fault: stop node%d on request", index)
		s.cluster.StopNode(index)
		f.waitForOutage()
		f.restartNode(index)
		err = <-result
	case err = <-result:
	}
	s.recordEvent("fault: restart node%d: %v", index, err)
	if err != nil && !errors.Is(err, lifecycle.ErrRefused) {
		f.resumeNode(index, record)
	}
}

// requestRestart is node.Config.OnRestartRequest. It ignores a request whose command has ended.
func (f *faultInjector) requestRestart(index int) {
	select {
	case f.restartRequested[index] <- struct{}{}:
	default:
	}
}
