package memnet

// IsConnected reports whether neither direction between the endpoints first and second is blocked.
func (n *Network) IsConnected(first, second string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	firstEndpoint, secondEndpoint := &Endpoint{name: first}, &Endpoint{name: second}
	return !n.isBlockedLocked(firstEndpoint, secondEndpoint) && !n.isBlockedLocked(secondEndpoint, firstEndpoint)
}
