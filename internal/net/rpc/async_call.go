package rpc

import "github.com/nereidfs/nereid/internal/base/buffer"

// StartCall is Call without a waiting goroutine, for a method whose response has no attachment. It never waits
// for the network, and the call cannot be canceled.
//
// Unless StartCall fails, onResult runs once, with the error that Call would return. It runs on
// the goroutine that reads the connection, so it must not block. It may start further calls.
func (c *Client) StartCall(address string, method Method, request, response Message, attachment *buffer.Buffer, onResult func(error)) error {
	frame, err := c.encodeRequest(address, method, request, attachment)
	if err != nil {
		return err
	}
	finishCall := func(body frameBody, err error) {
		if err == nil {
			body.attachment, err = decodeResponse(address, method, body, response)
			body.attachment.Release()
		}
		onResult(err)
	}
	if fault := c.drawFault(address, method); fault != (Fault{}) {
		go func() { finishCall(c.exchangeFramesWithFault(c.ctx, address, method, frame, fault)) }()
		return nil
	}
	_, err = c.sendRequest(address, method, frame, outstandingCall{ctx: c.ctx, onResult: func(result callResult) {
		finishCall(result.getBody(address, method))
	}})
	return err
}
