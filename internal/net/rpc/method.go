package rpc

import (
	"fmt"

	"github.com/nereidfs/nereid/internal/net/certificate"
)

// Message is a protobuf message with the methods that vtprotobuf generates.
// UnmarshalVT must not retain its argument.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// messagePointer constrains a type parameter to *T, where *T is a Message.
type messagePointer[T any] interface {
	*T
	Message
}

// Class selects the connections of a method. Classes share no connection, so
// one never queues behind another.
type Class uint8

const (
	// ClassControl is for small, urgent messages such as heartbeats and votes.
	ClassControl Class = iota
	// ClassRequest is for ordinary requests.
	ClassRequest
	// ClassRecord is for the records of delegated writes, which are urgent and many.
	ClassRecord
	// ClassBulk is for large transfers. Its calls are spread over several connections.
	ClassBulk
	classCount
)

// Method identifies a remote procedure. Only ID is transmitted.
type Method struct {
	ID    uint8
	Name  string
	Class Class
	// MinimumRole is the least privileged role that the server accepts for this
	// method. The zero value accepts every role, as does a server without TLS.
	MinimumRole certificate.Role
	// IsEnrollment also accepts a client whose certificate is absent or expired, so the handler must authenticate it.
	IsEnrollment bool
	// IsLongPoll marks a call that waits for an event, possibly for hours. While a
	// connection has only such calls, it is pinged once per longPollPingInterval or queuedTransferPingInterval.
	IsLongPoll bool
	// IsOnePerClient exempts a long poll from the server's limit of long polls, which the watches of one client can reach.
	IsOnePerClient bool
	// IsTransfer keeps a call outstanding while its peer is suspected, because a repetition would send its bytes again.
	// The call fails only after detector.FailureTimeout, so a caller that has an alternative must check Client.IsReachable.
	IsTransfer bool
	// IsUploadControl sends a call of ClassBulk on the first connection for uploads, although it has no attachment.
	IsUploadControl bool
	// MaxRequestBytes, if not 0, replaces MaxMessageBytes for the requests of this method.
	MaxRequestBytes uint32
	// CallWeight, if not 0, is the number of calls that one counts as in the quota of a
	// read-only credential. It suits a call whose memory grows with the cluster.
	CallWeight int64
}

// String returns the name and the ID.
func (m Method) String() string {
	return fmt.Sprintf("%s (method %d)", m.Name, m.ID)
}

const (
	// MaxMessageBytes is the limit on an encoded request, response or one-way message.
	MaxMessageBytes = 64 << 20
	// MaxAttachmentBytes is the limit on an attachment. An empty attachment arrives as nil.
	MaxAttachmentBytes = 16 << 20
	// ReportCallWeight is the CallWeight of a call that describes all ranges or clients.
	ReportCallWeight = 128
)
