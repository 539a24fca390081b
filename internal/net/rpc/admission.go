package rpc

import (
	"crypto/tls"
	"fmt"

	"github.com/nereidfs/nereid/internal/net/certificate"
)

// admitClient records the client of a completed TLS handshake, or returns the cause of its refusal.
func (c *serverConnection) admitClient(state tls.ConnectionState) error {
	peer, err := c.server.credential.VerifyClient(state)
	if err != nil {
		return err
	}
	// This precedes the check, so that a concurrent RecheckClients does not miss the connection.
	c.peer.Store(&peer)
	if err := c.server.admitPeer(peer); err != nil {
		return err
	}
	if !peer.IsEnrolling {
		c.server.anonymous.removeConnection(c)
	}
	return c.restrictClient(peer)
}

// RecheckClients closes the connections whose client ServerConfig.AdmitPeer now refuses.
func (s *Server) RecheckClients() {
	for _, connection := range s.listConnections() {
		if peer := connection.peer.Load(); peer != nil {
			if err := s.admitPeer(*peer); err != nil {
				connection.cancel(err)
			}
		}
	}
}

// checkFrameSize refuses a large frame on an enrollment connection.
func (c *serverConnection) checkFrameSize(header frameHeader) error {
	if peer := c.peer.Load(); peer != nil && peer.IsEnrolling && (header.messageBytes > maxEnrollmentMessageBytes || header.attachmentBytes > 0) {
		return fmt.Errorf("%w: an enrollment connection accepts messages of up to %d bytes and no attachment", errMalformedFrame, maxEnrollmentMessageBytes)
	}
	return nil
}

// checkPermission returns an error unless peer may use method. peer is nil without TLS.
func checkPermission(peer *certificate.Peer, method Method) error {
	switch {
	case peer == nil:
	case peer.IsEnrolling && !method.IsEnrollment:
		return fmt.Errorf("%w: %v requires a valid certificate, but this is an enrollment connection", ErrAccessDenied, method)
	case !peer.Role.Includes(method.MinimumRole):
		return fmt.Errorf("%w: %v requires the %s role, but the certificate has the %s role", ErrAccessDenied, method, method.MinimumRole, peer.Role)
	}
	return nil
}
