package testcluster

// GetSentBytes returns the bytes that the client has written to its connections.
func (c *Client) GetSentBytes() int64 { return c.endpoint.GetSentBytes() }
