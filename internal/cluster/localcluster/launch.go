package localcluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/config"
)

const (
	// Node ports lie below the kernel's ephemeral range, so that no outgoing
	// connection takes the port of a node that is down.
	firstPort = 20000
	portCount = 12000

	// quotedLogBytes bounds the part of a log that an error includes.
	quotedLogBytes = 2048
)

// bindListener binds previousAddress, or a random port if previousAddress is empty or in use.
func bindListener(previousAddress string, isReserved func(address string) bool) (*net.TCPListener, error) {
	err := errors.New("every port is reserved")
	address := previousAddress
	for range portCount {
		if address != "" && (address == previousAddress || (!isReserved(address) && !hasSockets(address))) {
			var listener net.Listener
			if listener, err = net.Listen("tcp", address); err == nil {
				return listener.(*net.TCPListener), nil
			} else if !errors.Is(err, unix.EADDRINUSE) {
				return nil, err
			}
		}
		address = "127.0.0.1:" + strconv.Itoa(firstPort+rand.IntN(portCount))
	}
	return nil, fmt.Errorf("find a free port from %d to %d: %w", firstPort, firstPort+portCount-1, err)
}

// hasSockets reports whether any socket has address, which a bind without SO_REUSEADDR reveals. The connections of a
// stopped node stay in TIME_WAIT for a minute, so another cluster on this machine does not take its port meanwhile.
func hasSockets(address string) bool {
	// The probe does not listen, and permits reuse once it is bound, because a concurrent fork can keep it open.
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(socket)
	parsed := netip.MustParseAddrPort(address)
	err = unix.Bind(socket, &unix.SockaddrInet4{Addr: parsed.Addr().As4(), Port: int(parsed.Port())})
	_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	return errors.Is(err, unix.EADDRINUSE)
}

func (m Daemon) getArguments() []string {
	state := &m.cluster.state
	arguments := append(m.getIdentity(), "--"+ControlFlag, m.getControlPath())
	if state.EnablesDebug {
		arguments = append(arguments, "--debug-address", "127.0.0.1:0")
	}
	if m.kind == KindMount {
		return append(append(arguments, "--config", m.cluster.GetConfigPath(), "--credential", m.getMachine().GetCredentialPath()), state.MountFlags...)
	}
	// The addresses supersede the addresses in node.toml, because a restart can change them.
	joinAddresses := m.cluster.listAddresses()
	if !state.IsInitialized {
		joinAddresses = joinAddresses[:1]
	}
	arguments = append(arguments,
		"--config", filepath.Join(m.getMachine().ConfigDirectory, config.NodeFileName),
		"--marker-directory", m.cluster.getPath("marker"),
		"--listen-address", state.NodeAddresses[m.index],
		// The nodes share a host, and each stands for a machine.
		"--failure-domain", m.String(),
		"--join", strings.Join(joinAddresses, ","))
	return append(arguments, state.NodeFlags...)
}

// prepareFiles creates the member's directories and clears its isolation state.
func (m Daemon) prepareFiles() error {
	for _, directory := range []string{
		m.getDirectory(), filepath.Dir(m.getPIDPath()), filepath.Dir(m.getLogPath()), filepath.Dir(m.getControlPath()),
	} {
		// A mount point with a stale mount gives EEXIST.
		if err := os.MkdirAll(directory, 0o755); err != nil && !errors.Is(err, os.ErrExist) {
			return err
		}
	}
	control := controlFiles(m.getControlPath())
	return errors.Join(control.writeState(requestedSuffix, false), control.writeState(appliedSuffix, false))
}

// launch starts the member's process and waits until it is ready or ctx ends.
// listener is nil for a mount. If the process exits, then or later, onExit
// receives an error that quotes its log; onExit must end ctx.
func (m Daemon) launch(ctx context.Context, listener *net.TCPListener, onExit func(error)) error {
	if err := m.prepareFiles(); err != nil {
		return err
	}
	readinessReader, readinessWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	defer readinessReader.Close()
	err = m.spawn(readinessWriter, listener, onExit)
	if err := errors.Join(err, readinessWriter.Close()); err != nil {
		return fmt.Errorf("start %s: %w", m, err)
	}

	defer context.AfterFunc(ctx, func() { _ = readinessReader.Close() })()
	debugAddress, err := bufio.NewReader(readinessReader).ReadString('\n')
	if err != nil {
		<-ctx.Done()
		return fmt.Errorf("%s is not ready: %w", m, context.Cause(ctx))
	}
	if debugAddress == "\n" {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(m.getDebugPath()), 0o755); err != nil {
		return err
	}
	return os.WriteFile(m.getDebugPath(), []byte(debugAddress), 0o644)
}

func (m Daemon) spawn(readiness *os.File, listener *net.TCPListener, onExit func(error)) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(m.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	logOffset, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}

	command := exec.Command(executable, m.getArguments()...)
	command.Dir = m.cluster.directory
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.ExtraFiles = []*os.File{readiness}
	if listener != nil {
		socket, err := listener.File()
		if err != nil {
			return err
		}
		defer socket.Close()
		command.ExtraFiles = append(command.ExtraFiles, socket)
	}
	// A background process must not keep the locks and pipes that this command
	// inherited. Kernels before 5.11 lack the call, which costs only that protection.
	_ = unix.CloseRange(readinessDescriptor, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC)
	if err := command.Start(); err != nil {
		return err
	}
	if err := os.WriteFile(m.getPIDPath(), fmt.Appendln(nil, command.Process.Pid), 0o644); err != nil {
		return errors.Join(err, command.Process.Kill())
	}
	go func() {
		_ = command.Wait() // ProcessState describes the exit
		onExit(fmt.Errorf("%s ended with %v; the end of %s:\n%s", m, command.ProcessState, m.getLogPath(), m.readLogTail(logOffset)))
	}()
	return nil
}

// readLogTail returns the last lines that the member logged after offset.
func (m Daemon) readLogTail(offset int64) string {
	log, err := os.Open(m.getLogPath())
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	size, _ := log.Seek(0, io.SeekEnd)
	start := max(offset, size-quotedLogBytes)
	content, _ := io.ReadAll(io.NewSectionReader(log, start, quotedLogBytes))
	tail := strings.TrimSpace(string(content))
	if _, wholeLines, isFound := strings.Cut(tail, "\n"); isFound && start > offset {
		return wholeLines
	}
	return tail
}
