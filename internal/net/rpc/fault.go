package rpc

import (
	"context"
	"errors"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
)

// Fault is what happens to one request or one-way message. The zero value is no fault.
//
// A Call whose request or response is dropped returns ErrUnreachable. With
// DropsRequest and DuplicateDelay together, the request therefore takes effect
// after its caller has received an error.
type Fault struct {
	DropsRequest  bool
	DropsResponse bool
	// Delay postpones the transmission, so that later messages overtake this one.
	Delay time.Duration
	// DuplicateDelay, if positive, transmits a copy after that time and discards its response.
	DuplicateDelay time.Duration
}

// FaultInjector is an optional interface of a Network. It lets a simulation
// apply faults to whole messages, which a byte stream cannot express.
type FaultInjector interface {
	DrawFault(address string, method Method) Fault
}

var errInjectedFault = errors.New("injected fault")

func findFaultInjector(network Network) FaultInjector {
	if wrapper, ok := network.(*IsolatingNetwork); ok {
		network = wrapper.network
	}
	injector, _ := network.(FaultInjector)
	return injector
}

func (c *Client) drawFault(address string, method Method) Fault {
	if c.faultInjector == nil {
		return Fault{}
	}
	return c.faultInjector.DrawFault(address, method)
}

func (c *Client) exchangeFramesWithFault(ctx context.Context, address string, method Method, request outgoingFrame, fault Fault) (frameBody, error) {
	if fault.DuplicateDelay > 0 {
		c.transmitLater(fault.DuplicateDelay, c.duplicateFrame(request), func(duplicate outgoingFrame) {
			body, _ := c.exchangeFrames(c.ctx, address, method, duplicate)
			body.release()
		})
	}
	if fault.Delay > 0 && !clock.Sleep(ctx, fault.Delay) {
		request.release()
		return frameBody{}, ctx.Err()
	}
	if fault.DropsRequest {
		request.release()
		return frameBody{}, wrapCallError(address, method, ErrUnreachable, errInjectedFault)
	}
	body, err := c.exchangeFrames(ctx, address, method, request)
	// The duplicate may be delivered, so the original must not report ErrNotSent.
	if fault.DropsResponse || fault.DuplicateDelay > 0 && errors.Is(err, ErrNotSent) {
		body.release()
		return frameBody{}, wrapCallError(address, method, ErrUnreachable, errInjectedFault)
	}
	return body, err
}

func (c *Client) sendFrameWithFault(address string, method Method, frame outgoingFrame) bool {
	fault := c.faultInjector.DrawFault(address, method)
	transmit := func(frame outgoingFrame) { c.sendFrame(address, method, frame, (*frameWriter).flush) }
	if fault.DuplicateDelay > 0 {
		c.transmitLater(fault.DuplicateDelay, c.duplicateFrame(frame), transmit)
	}
	switch {
	case fault.DropsRequest:
		frame.release()
	case fault.Delay > 0:
		c.transmitLater(fault.Delay, frame, transmit)
	default:
		return c.sendFrame(address, method, frame, (*frameWriter).flush) || fault.DuplicateDelay > 0
	}
	return true
}

// duplicateFrame gives a request a new call ID. It copies the attachment, which
// the caller may overwrite once the original has its response.
func (c *Client) duplicateFrame(frame outgoingFrame) outgoingFrame {
	header, _ := decodeHeader((*[headerBytes]byte)(frame.encoded.Bytes()))
	if header.kind == kindRequest {
		header.callID = c.lastCallID.Add(1)
	}
	duplicate := allocateFrame(header)
	copy(duplicate.encoded.Bytes()[headerBytes:], frame.encoded.Bytes()[headerBytes:])
	if frame.attachment != nil {
		duplicate.attachment = buffer.Allocate(len(frame.attachment.Bytes()))
		copy(duplicate.attachment.Bytes(), frame.attachment.Bytes())
	}
	return duplicate
}

// transmitLater passes frame to transmit after delay, unless the Client closes first.
func (c *Client) transmitLater(delay time.Duration, frame outgoingFrame, transmit func(outgoingFrame)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() == nil {
		c.goroutines.Go(func() {
			if clock.Sleep(c.ctx, delay) {
				transmit(frame)
			}
		})
	}
}
