package rpc

import (
	"context"
	"fmt"
)

// CallNode is Call for a method without attachments. Its error names address.
func (c *Client) CallNode(ctx context.Context, address string, method Method, request, response Message) error {
	attachment, err := c.Call(ctx, address, method, request, response, nil)
	if attachment.Release(); err != nil {
		return fmt.Errorf("node %s: %w", address, err)
	}
	return nil
}
