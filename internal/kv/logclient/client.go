package logclient

import (
	"context"
	"errors"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/flowcontrol"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The methods of the nodes of a delegation's log.
var (
	MethodAppendLogs   = rpc.Method{ID: 40, Name: "append logs", Class: rpc.ClassRecord, MinimumRole: certificate.RoleWorker}
	MethodReadLogTails = rpc.Method{ID: 41, Name: "read log tails", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode}
	MethodFenceLog     = rpc.Method{ID: 42, Name: "fence log", Class: rpc.ClassBulk, MinimumRole: certificate.RoleNode}
)

var (
	// ErrNoLogRange reports that no range can hold a new log.
	ErrNoLogRange = errors.New("no range accepts a log")
	// ErrLogFenced reports a log that accepts no more records. Only the delegation's outcome says which took effect.
	ErrLogFenced = errors.New("log is fenced")
	// ErrLogUnavailable reports a log without a quorum. A revocation may still recover its unacknowledged records.
	ErrLogUnavailable = errors.New("log is unavailable")
	// ErrLogTruncated reports that a committed checkpoint covers more records than the caller knows.
	ErrLogTruncated = errors.New("log is truncated")
)

// maxOpenAttemptCount limits the ranges that OpenLog tries, of which stale routes hide a move.
const maxOpenAttemptCount = 3

// Client opens, writes and reads logs. It is safe for concurrent use, and its background work ends with its kvclient.Client.
type Client struct {
	kv        *kvclient.Client
	router    kvclient.Router
	transport *logTransport
}

// New returns a Client that uses the routes and connections of kv.
func New(kv *kvclient.Client) *Client {
	c := &Client{kv: kv, router: kvclient.NewRouter(kv)}
	c.transport = &logTransport{
		client: c, credits: flowcontrol.NewSender(c.router.RPC, c.router.Pressures),
		nodes: map[uint64]*logNode{}, writersByGroup: map[uint64][]*Writer{},
	}
	return c
}

// OpenLog commits the key of a new log for the delegation id, which will be anchored at anchorGroup.
// The nodes close a log that is left unused.
func (c *Client) OpenLog(ctx context.Context, anchorGroup uint64, id *wire.RequestID) (*wire.LogDescriptor, error) {
	return c.openLog(ctx, anchorGroup, id, false)
}

// OpenLogForShortRecords is OpenLog for a writer whose records will probably have at most MaxShortRecordBytes.
// It prefers the nodes of the client's other such logs.
func (c *Client) OpenLogForShortRecords(ctx context.Context, anchorGroup uint64, id *wire.RequestID) (*wire.LogDescriptor, error) {
	return c.openLog(ctx, anchorGroup, id, true)
}

func (c *Client) openLog(ctx context.Context, anchorGroup uint64, id *wire.RequestID, hasShortRecords bool) (*wire.LogDescriptor, error) {
	ctx, cancel := context.WithTimeout(ctx, c.kv.GetTimeout())
	defer cancel()
	var refusedGroups []uint64
	for range maxOpenAttemptCount {
		group, err := c.chooseLogGroup(ctx, refusedGroups, hasShortRecords)
		if err != nil {
			return nil, err
		}
		log, err := c.executeLogKey(ctx, wire.LogKeyRequest_OPEN, &wire.LogDescriptor{DelegationId: id, AnchorGroup: anchorGroup, Group: group})
		if err != nil {
			return nil, err
		}
		cached := c.router.Routes.Find(group)
		if log == nil || cached == nil || slices.ContainsFunc(log.NodeIds, func(nodeID uint64) bool { return cached.Range.FindReplica(nodeID) == nil }) {
			c.router.RefreshRouteInBackground(group)
		}
		if log != nil {
			return log, nil
		}
		refusedGroups = append(refusedGroups, group)
	}
	return nil, ErrNoLogRange
}

// CloseLog deletes the key of log, and with it the records. The anchor must have ended or refused the delegation.
func (c *Client) CloseLog(ctx context.Context, log *wire.LogDescriptor) error {
	_, err := c.executeLogKey(ctx, wire.LogKeyRequest_CLOSE, log)
	return err
}

// FindLog returns log with only the nodes that are still members of its range, or nil if it is closed.
func (c *Client) FindLog(ctx context.Context, log *wire.LogDescriptor) (*wire.LogDescriptor, error) {
	return c.executeLogKey(ctx, wire.LogKeyRequest_FIND, log)
}

func (c *Client) executeLogKey(ctx context.Context, action wire.LogKeyRequest_Action, log *wire.LogDescriptor) (*wire.LogDescriptor, error) {
	body := &wire.RangeRequest_LogKey{LogKey: &wire.LogKeyRequest{Action: action, DelegationId: log.DelegationId, AnchorGroup: log.AnchorGroup}}
	response, err := c.router.ExecuteRequest(ctx, &wire.RangeRequest{Group: log.Group, Body: body})
	return response.GetLog(), err
}

// HasUnreachableNode reports whether the failure detector suspects a node of log.
func (c *Client) HasUnreachableNode(log *wire.LogDescriptor) bool {
	return slices.ContainsFunc(log.NodeIds, func(nodeID uint64) bool { return !c.router.IsReachable(nodeID) })
}
