package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	acceptRetryInterval = 100 * time.Millisecond
	// maxIdleWorkerCount bounds the goroutines that wait for another call. Reusing
	// them avoids growing a new stack in each call.
	maxIdleWorkerCount = 128
)

// ServerConfig configures a Server.
type ServerConfig struct {
	Network Network
	Address string
	// Credential is nil only for an in-memory network, which has no TLS.
	Credential *certificate.Credential
	// AdmitPeer is optional, and may refuse a client whose certificate is valid. The client
	// receives the text of the error, and whether it wraps ErrRevoked.
	AdmitPeer func(certificate.Peer) error
	// AnswerGreeting is optional, and answers each greeting of a handshake. Without it, the server accepts every cluster ID.
	AnswerGreeting func(*wire.Greeting) *wire.Greeting
	// AuthorizeCall is optional, and may refuse a call of a client with a certificate before its handler runs.
	AuthorizeCall func(caller certificate.Identity, request Message) error
	// IsStalled is optional. While it returns true, each frame ends its connection, so that
	// callers turn to other servers instead of waiting for handlers that cannot return.
	IsStalled func() bool
	// Relay is nil for a server that opens no tunnels.
	Relay *RelayConfig
	// Logger may be nil.
	Logger *slog.Logger
}

// Server dispatches requests to the handlers that Handle and HandleOneWay registered.
type Server struct {
	listener       net.Listener
	credential     *certificate.Credential
	admitPeer      func(certificate.Peer) error
	answerGreeting func(*wire.Greeting) *wire.Greeting
	authorizeCall  func(certificate.Identity, Message) error
	isStalled      func() bool
	relay          *RelayConfig
	tlsConfig      *tls.Config
	logger         *slog.Logger
	handlers       [math.MaxUint8 + 1]atomic.Pointer[methodHandler]
	// budgets serves the clients that no quota restricts.
	budgets, readerBudgets, enrollmentBudgets [classCount]*classBudget
	readerQuotas                              quotaTable
	anonymous                                 anonymousSet
	handshakes                                *handshakeQueue
	handshakeCount, transferredBytes          atomic.Uint64

	ctx        context.Context // ends in Close
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// idleWorkers is unbuffered, so a send succeeds only if a worker waits. It is closed in Close.
	idleWorkers     chan func()
	idleWorkerCount atomic.Int32
	workers         sync.WaitGroup
	closeOnce       sync.Once

	mutex       sync.Mutex
	connections map[*serverConnection]struct{}
}

// NewServer listens on config.Address. Clients get no answer until Start.
func NewServer(config ServerConfig) (*Server, error) {
	listener, err := config.Network.Listen(config.Address)
	if err != nil {
		return nil, fmt.Errorf("start RPC server: %w", err)
	}
	server := &Server{
		listener:          listener,
		credential:        config.Credential,
		admitPeer:         config.AdmitPeer,
		answerGreeting:    config.AnswerGreeting,
		authorizeCall:     config.AuthorizeCall,
		isStalled:         config.IsStalled,
		relay:             config.Relay,
		logger:            cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		budgets:           newClassBudgets(maxInProgressMessageBytes),
		readerBudgets:     newClassBudgets(restrictedMessageBytes),
		enrollmentBudgets: newClassBudgets(restrictedMessageBytes),
		readerQuotas:      quotaTable{quotas: map[certificate.ID]*clientQuota{}},
		handshakes:        newHandshakeQueue(),
		idleWorkers:       make(chan func()),
		connections:       map[*serverConnection]struct{}{},
	}
	if config.Credential != nil {
		server.tlsConfig = config.Credential.NewServerTLS()
	}
	if config.AdmitPeer == nil {
		server.admitPeer = func(certificate.Peer) error { return nil }
	}
	server.ctx, server.cancel = context.WithCancel(context.Background())
	return server, nil
}

// Start begins to serve in the background. It must be called at most once, before Close.
func (s *Server) Start() {
	s.goroutines.Go(s.acceptConnections)
	s.goroutines.Go(s.monitorConnections)
}

// Address returns the address of the listener, with the assigned port if the configured one was 0.
func (s *Server) Address() string {
	return s.listener.Addr().String()
}

// Close closes the listener and every connection, cancels the contexts of the
// running handlers and waits for them to return. It is idempotent.
func (s *Server) Close() {
	s.closeOnce.Do(func() {
		s.cancel()
		_ = s.listener.Close()
		s.goroutines.Wait()
		close(s.idleWorkers)
	})
	s.workers.Wait()
}

func (s *Server) acceptConnections() {
	for {
		networkConnection, err := s.listener.Accept()
		if err == nil {
			connection := newServerConnection(s, networkConnection)
			if s.tlsConfig != nil {
				s.anonymous.addConnection(s.ctx, connection)
			}
			s.goroutines.Go(func() { s.serveConnection(connection) })
			continue
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
		s.logger.Warn("failed to accept a connection", "address", s.Address(), "error", err)
		if !clock.Sleep(s.ctx, acceptRetryInterval) {
			return
		}
	}
}

func (s *Server) serveConnection(connection *serverConnection) {
	s.mutex.Lock()
	s.connections[connection] = struct{}{}
	s.mutex.Unlock()

	connection.run()
	connection.releaseQuota()
	s.anonymous.removeConnection(connection)

	s.mutex.Lock()
	delete(s.connections, connection)
	s.mutex.Unlock()
}

func (s *Server) monitorConnections() {
	for clock.Sleep(s.ctx, serverTickInterval) {
		yieldToReaders()
		for _, connection := range s.listConnections() {
			connection.checkLiveness()
		}
	}
}

func (s *Server) listConnections() []*serverConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}

// startTask runs task on an idle worker, or on a new one. It never waits. The caller must be counted in s.goroutines.
func (s *Server) startTask(task func()) {
	select {
	case s.idleWorkers <- task:
	default:
		s.workers.Go(func() { s.runWorker(task) })
	}
}

func (s *Server) runWorker(task func()) {
	for task != nil {
		task()
		task = nil
		if s.idleWorkerCount.Add(1) <= maxIdleWorkerCount {
			task = <-s.idleWorkers
		}
		s.idleWorkerCount.Add(-1)
	}
}
