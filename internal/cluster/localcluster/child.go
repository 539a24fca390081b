package localcluster

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/net/rpc"
)

// ControlFlag names the flag that makes a node or mount process a member of a
// local cluster. Its value is the argument of AttachChild.
const ControlFlag = "cluster-control"

// The descriptors that a member inherits.
const (
	readinessDescriptor = 3
	listenerDescriptor  = 4
)

// restartedVariable is set in a member that has replaced its own program.
const restartedVariable = "NEREID_CLUSTER_RESTARTED"

// A command writes the requested isolation state and sends isolationSignal. The
// member applies that state and then writes it as the applied state. One signal
// serves both directions, because a paused process would receive two different
// signals in numeric order, not in the order in which they were sent.
const (
	isolationSignal = unix.SIGUSR1
	requestedSuffix = ".isolation-requested"
	appliedSuffix   = ".isolation-applied"
)

// controlFiles is the common prefix of a member's state files. A state is true
// while its file exists.
type controlFiles string

func (c controlFiles) readState(suffix string) bool {
	_, err := os.Stat(string(c) + suffix)
	return err == nil
}

func (c controlFiles) writeState(suffix string, value bool) error {
	if value {
		return os.WriteFile(string(c)+suffix, nil, 0o644)
	}
	return removeIfPresent(string(c) + suffix)
}

// Child is a member's connection to the commands that control it.
type Child struct {
	// Network can be isolated, and listens on the inherited socket.
	Network rpc.Network
	// readiness is nil after a restart.
	readiness *os.File
}

// AttachChild is called once by a member's process. It follows isolation
// requests until the process exits.
func AttachChild(controlPath string, logger *slog.Logger) *Child {
	network := rpc.NewIsolatingNetwork(inheritedNetwork{getSocket: sync.OnceValue(openInheritedSocket)})
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, isolationSignal)
	go func() {
		control := controlFiles(controlPath)
		for range signals {
			isIsolated := control.readState(requestedSuffix)
			if isIsolated == control.readState(appliedSuffix) {
				continue
			}
			network.SetIsolated(isIsolated)
			logger.Info("changed network isolation", "is_isolated", isIsolated)
			if err := control.writeState(appliedSuffix, isIsolated); err != nil {
				logger.Error("cannot acknowledge the isolation request", "error", err)
			}
		}
	}()
	child := &Child{Network: network}
	if os.Getenv(restartedVariable) == "" {
		unix.CloseOnExec(readinessDescriptor)
		child.readiness = os.NewFile(readinessDescriptor, "readiness pipe")
	}
	return child
}

// ReportReady tells the starting command that the member is ready. debugAddress
// is empty if the member has no debug server.
func (c *Child) ReportReady(debugAddress string) error {
	if c.readiness == nil {
		return nil
	}
	defer c.readiness.Close()
	_, err := fmt.Fprintln(c.readiness, debugAddress)
	return err
}

// PrepareExec returns the environment with which a node can replace its own
// program. The new one inherits the socket, and has no command to report to.
func (c *Child) PrepareExec() ([]string, error) {
	_, err := unix.FcntlInt(listenerDescriptor, unix.F_SETFD, 0)
	return append(os.Environ(), restartedVariable+"=1"), err
}

type inheritedNetwork struct {
	rpc.TCPNetwork
	// getSocket is lazy because only a node inherits a socket.
	getSocket func() *os.File
}

func openInheritedSocket() *os.File {
	unix.CloseOnExec(listenerDescriptor)
	return os.NewFile(listenerDescriptor, "inherited socket")
}

// Listen returns a duplicate of the inherited socket, which is bound to the
// node's address. A node that discards a stale disk listens a second time.
func (n inheritedNetwork) Listen(string) (net.Listener, error) {
	listener, err := net.FileListener(n.getSocket())
	if err != nil {
		return nil, err
	}
	return rpc.WrapTCPListener(listener), nil
}
