// Package payloadclient is the half of the payload layer that runs in every client. It links no storage code.
package payloadclient

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The request of each method is a wire.PayloadReference.
var (
	MethodStage    = rpc.Method{ID: 32, Name: "StagePayload", Class: rpc.ClassBulk, MinimumRole: certificate.RoleWorker}
	MethodFetch    = rpc.Method{ID: 33, Name: "FetchPayload", Class: rpc.ClassBulk, MinimumRole: certificate.RoleNode}
	MethodAnnounce = rpc.Method{ID: 34, Name: "AnnouncePayload", Class: rpc.ClassRequest, MinimumRole: certificate.RoleWorker}
)

// ErrNoSpace reports that a node refused a payload because its disk is full.
var ErrNoSpace = errors.New("no space for the payload")

const (
	// firstAnnouncementDelay spares a prompt transfer the extra message.
	firstAnnouncementDelay = 20 * time.Millisecond
	AnnouncementInterval   = 50 * time.Millisecond
)

// Send stages a payload on the node at address, and borrows data. It returns
// ErrNoSpace if that node is full.
//
// While the transfer is outstanding, Send announces it on another connection,
// so that the node waits for this copy instead of pulling a second one.
func Send(ctx context.Context, client *rpc.Client, address string, reference *wire.PayloadReference, data *buffer.Buffer) error {
	defer StartAnnouncements(client, address, reference)()
	var response wire.StagePayloadResponse
	attachment, err := client.Call(ctx, address, MethodStage, reference, &response, data)
	attachment.Release()
	if err == nil && response.IsFull {
		return fmt.Errorf("node %s: %w", address, ErrNoSpace)
	}
	return err
}

func StartAnnouncements(client *rpc.Client, address string, reference *wire.PayloadReference) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer // It is nil after stop.
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(firstAnnouncementDelay, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer != nil {
			client.Send(address, MethodAnnounce, &wire.PayloadReference{IdHigh: reference.IdHigh, IdLow: reference.IdLow})
			timer.Reset(AnnouncementInterval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}
