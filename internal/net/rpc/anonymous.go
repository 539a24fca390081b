package rpc

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	// maxAnonymousCount limits the connections that are in their handshake, or are enrollment connections.
	maxAnonymousCount = 512
	// minAnonymousLifetime is the age from which such a connection is closed to admit another.
	minAnonymousLifetime = 2 * time.Second
	anonymousPollDelay   = 2 * time.Millisecond
)

// anonymousSet holds the connections without a valid certificate, oldest first. At its limit, new ones wait
// in the kernel's backlog. Refusing them would let anyone lock out all clients with idle connections.
type anonymousSet struct {
	mutex       sync.Mutex
	connections list.List
}

// addConnection waits until the set has room for connection, or ctx ends.
func (s *anonymousSet) addConnection(ctx context.Context, connection *serverConnection) {
	for !s.tryAddConnection(connection) && clock.Sleep(ctx, anonymousPollDelay) {
	}
}

func (s *anonymousSet) tryAddConnection(connection *serverConnection) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connections.Len() == maxAnonymousCount {
		oldest := s.connections.Front().Value.(*serverConnection)
		if time.Since(oldest.acceptTime) < minAnonymousLifetime {
			return false
		}
		s.connections.Remove(oldest.anonymousElement)
		oldest.cancel(fmt.Errorf("%w: the server has %d connections without a valid certificate", errTransport, maxAnonymousCount))
	}
	connection.acceptTime, connection.anonymousElement = time.Now(), s.connections.PushBack(connection)
	return true
}

// removeConnection is idempotent.
func (s *anonymousSet) removeConnection(connection *serverConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if connection.anonymousElement != nil {
		s.connections.Remove(connection.anonymousElement)
	}
}
