package rpc

import (
	"errors"
	"fmt"
	"strings"
)

var (
	// ErrNotSent means that the request certainly did not reach a handler.
	ErrNotSent = errors.New("request not sent")
	// ErrUnreachable means that the connection failed, and that the request may
	// have reached a handler or may still reach one.
	ErrUnreachable = errors.New("peer unreachable")

	// ErrTooLarge is a cause of ErrNotSent: the request exceeds MaxMessageBytes or MaxAttachmentBytes.
	ErrTooLarge = errors.New("frame too large")
	// ErrOverloaded is a cause of ErrNotSent: the server has too many calls of this class in progress.
	ErrOverloaded = errors.New("server overloaded")
	// ErrClosed is a cause of ErrNotSent or ErrUnreachable: the Client was closed.
	ErrClosed = errors.New("rpc client closed")
	// ErrHandshake is a cause of ErrNotSent that a retry does not remove: one side
	// rejected the other's certificate, protocol, wire version or cluster ID.
	ErrHandshake = errors.New("handshake rejected")
	// ErrRevoked is a cause of ErrHandshake that every node will repeat: the client's credential is revoked.
	ErrRevoked = errors.New("credential is revoked")
	// ErrStateLost is a cause of ErrHandshake with which every later call fails: a restore has replaced the client's cluster.
	ErrStateLost = errors.New("the cluster has been restored to an earlier state than this client has seen: mount it again")
	// ErrNoListener is a cause of ErrNotSent: the host refused the connection, or its name does not exist.
	ErrNoListener = errors.New("no node listens at this address")
	// ErrReceiveTimeout is a cause of ErrNotSent or ErrUnreachable: the peer is suspected or has failed, because expected bytes did not arrive.
	ErrReceiveTimeout = errors.New("no bytes received")

	// ErrAccessDenied matches the RemoteError of a request that the caller's role does not permit.
	ErrAccessDenied = errors.New("access denied")

	errMalformedFrame = errors.New("malformed frame")
)

// RemoteError is an error that the server returned. Only its text is transmitted.
type RemoteError struct {
	Address string
	Method  Method
	Text    string
}

// Error implements error.
func (e *RemoteError) Error() string {
	return fmt.Sprintf("%s at %s: %s", e.Method.Name, e.Address, e.Text)
}

// Is reports whether the server's error began with ErrAccessDenied.
func (e *RemoteError) Is(target error) bool {
	return target == ErrAccessDenied && strings.HasPrefix(e.Text, ErrAccessDenied.Error())
}

// wrapCallError adds the method, the address and the outcome, which is ErrNotSent or ErrUnreachable, to cause.
func wrapCallError(address string, method Method, outcome, cause error) error {
	return fmt.Errorf("%s at %s: %w: %w", method.Name, address, outcome, cause)
}
