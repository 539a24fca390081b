package soak

import (
	"fmt"
	"net/netip"
)

const droppedPacketEvent = "packets dropped on cut links"

// listLinkFaults returns a cut of each kind. None excuses an error or a stall, because every member still reaches a majority.
func (n *nemesis) listLinkFaults() []func() error {
	cutBoth := func(peer, node endpoint) []link { return []link{{peer, node}, {node, peer}} }
	cutInbound := func(peer, node endpoint) []link { return []link{{peer, node}} }
	cutOutbound := func(peer, node endpoint) []link { return []link{{node, peer}} }
	return []func() error{
		func() error { return n.disruptLink("cut between nodes", kindNode, cutBoth) },
		func() error { return n.disruptLink("cut from node to node", kindNode, cutInbound) },
		func() error { return n.disruptLink("cut between mount and node", kindMount, cutBoth) },
		func() error { return n.disruptLink("cut from mount to node", kindMount, cutInbound) },
		func() error { return n.disruptLink("cut from node to mount", kindMount, cutOutbound) },
	}
}

// disruptLink separates a node and a member of peerKind, sometimes for longer than the request timeout.
func (n *nemesis) disruptLink(name, peerKind string, listLinks func(peer, node endpoint) []link) error {
	order := n.random.Perm(n.nodeCount)
	nodeIndex, peerIndex := order[0], order[1]
	if peerKind == kindMount {
		peerIndex = n.random.IntN(mountCount)
	}
	peer, err := n.cluster.getEndpoint(peerKind, peerIndex)
	if err != nil {
		return err
	}
	node, err := n.cluster.getEndpoint(kindNode, nodeIndex)
	if err != nil {
		return err
	}
	wait := n.drawLongWait()
	return n.applyFault(faultInterval{name: name, mountIndex: noMount}, []int{peerIndex, nodeIndex}, func() error {
		if err := cutLinks(listLinks(peer, node)...); err != nil {
			return err
		}
		wait()
		dropCount, err := restoreLinks()
		n.report.addCount(droppedPacketEvent, dropCount)
		return err
	})
}

func (c *cluster) getEndpoint(kind string, index int) (endpoint, error) {
	if kind == kindMount {
		return endpoint{groupID: getGroupID(kind, index)}, nil
	}
	addresses, err := c.ListNodeAddresses()
	if err != nil {
		return endpoint{}, err
	}
	address, err := netip.ParseAddrPort(addresses[index])
	return endpoint{getGroupID(kind, index), address.Port()}, err
}

// assignGroupIDs restarts the members, to which `nereid cluster start` has given one group ID.
func (c *cluster) assignGroupIDs(kind string, memberCount int) error {
	for index := range memberCount {
		for _, verb := range []string{"kill-", "start-"} {
			if err := c.controlMembers(verb+kind, index); err != nil {
				return fmt.Errorf("assign a group ID to %s %d: %w", kind, index, err)
			}
		}
	}
	return nil
}
