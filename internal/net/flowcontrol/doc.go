// Package flowcontrol carries the credits of package credit between the senders of bytes and the nodes that receive them.
//
// # A transfer
//
//  1. Sender.Acquire returns at once if the sender's allowance at the node covers the bytes. Otherwise it asks
//     the node, which answers when it grants the credit, and meanwhile reports that its queue advances.
//  2. The request with the bytes carries Transfer.Claim. Its handler calls Receiver.BeginDelivery,
//     stores the bytes, and responds with the receipt from Delivery.Finish.
//  3. Transfer.Finish takes that receipt, which has the next allowance and the node's pressure.
//
// Work that a node starts itself takes its credit without a message: Receiver.AdmitBackfill for the bytes
// that it fetches, and Receiver.AdmitRead for those that it reads. Reads have their own window, because
// a saturated inbound link must not delay them.
//
// # Slow or stuck
//
// A node whose work waits is saturated, and its senders wait too. A node whose disk has work and
// completes none is stalled, which its senders treat as a failure. wire.Pressure reports both.
//
// The mutexes of this package are leaves.
package flowcontrol
