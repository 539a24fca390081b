package rpc

import (
	"net"
	"sync/atomic"
)

// maxClientNameBytes bounds the name that a client gives itself.
const maxClientNameBytes = 256

// SetName makes servers attribute the client's calls to name, which is truncated
// to maxClientNameBytes. It must precede the first call. Nothing verifies the name.
func (c *Client) SetName(name string) { c.name = name[:min(len(name), maxClientNameBytes)] }

// ClientID identifies the connections of one named client.
type ClientID struct {
	Name, Host string
}

// Traffic counts completed calls and the bytes of their frames.
type Traffic struct {
	CallCount, ReceivedBytes, SentBytes uint64
}

// trafficMeter counts the calls of one connection.
type trafficMeter struct {
	// clientID is nil unless the client has sent its name.
	clientID                            atomic.Pointer[ClientID]
	callCount, receivedBytes, sentBytes atomic.Uint64
}

func (m *trafficMeter) getTraffic() Traffic {
	return Traffic{m.callCount.Load(), m.receivedBytes.Load(), m.sentBytes.Load()}
}

func (c *serverConnection) receiveClientName(header frameHeader) error {
	body, err := c.reader.readBody(header)
	defer body.release()
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	c.traffic.clientID.Store(&ClientID{Name: string(body.message.Bytes()), Host: host})
	return err
}

// MeasureClients calls wait, and returns the traffic of each named client during
// it. It misses a connection that both opens and closes meanwhile.
func (s *Server) MeasureClients(wait func()) map[ClientID]Traffic {
	startTraffic := map[*trafficMeter]Traffic{}
	for _, connection := range s.listConnections() {
		startTraffic[&connection.traffic] = connection.traffic.getTraffic()
	}
	wait()
	for _, connection := range s.listConnections() {
		if _, isKnown := startTraffic[&connection.traffic]; !isKnown {
			startTraffic[&connection.traffic] = Traffic{}
		}
	}
	totals := map[ClientID]Traffic{}
	for meter, start := range startTraffic {
		if clientID, end := meter.clientID.Load(), meter.getTraffic(); clientID != nil && end.CallCount > start.CallCount {
			total := totals[*clientID]
			total.CallCount += end.CallCount - start.CallCount
			total.ReceivedBytes += end.ReceivedBytes - start.ReceivedBytes
			total.SentBytes += end.SentBytes - start.SentBytes
			totals[*clientID] = total
		}
	}
	return totals
}
