package rpc

import "slices"

// ListConnectedAddresses returns, in sorted order, the reachable peers to which the Client has a connection.
func (c *Client) ListConnectedAddresses() (addresses []string) {
	for _, value := range c.peers.Range {
		peer := value.(*peer)
		peer.mutex.Lock()
		if peer.failure == nil && peer.slots != [slotCount]*clientConnection{} {
			addresses = append(addresses, peer.address)
		}
		peer.mutex.Unlock()
	}
	slices.Sort(addresses)
	return addresses
}
