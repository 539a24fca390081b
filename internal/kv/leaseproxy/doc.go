// Package leaseproxy lets any node grant leases on hot keys, so that the load of their leader does not grow with the clients.
//
// A leader reports a key as hot when many clients hold it. Each of those clients then
// reads it through one node of its choice, the proxy. That node is an ordinary
// holder at the leader, and an ordinary grantor to its clients. Two rules make that safe:
//
//  1. A lease that the proxy grants ends no later than its own.
//  2. The proxy acknowledges a recall only after its clients have, or their leases have ended.
//
// A failed client or proxy therefore delays a writer by one lease, as a direct holder does.
// A client that gets no answer asks the leader.
//
// The proxy has one request in flight to each range, which renews all active keys of that
// range. A key that is being written gets no lease. The reads of such a key share the
// first request that is sent after their arrival, and so remain linearizable.
//
// Subscriptions follow the same rules (subscription.go). The proxy registers in place of its
// clients, and acknowledges a change once they all have.
//
// Lock order: Proxy.mutex, then that of a kvclient.Subscription or those of readlease.Table.
package leaseproxy
