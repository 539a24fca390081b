// Package modelcheck holds Promela models of the commit protocols, of write delegations
// and of the replacement of fenced stores, and a test that verifies them exhaustively with Spin.
//
// In each model a message, once sent, may be delivered at any later time and any
// number of times, or never. Each step is one log entry, so a leader change is
// only a loss of messages. Each model has switches that remove one mechanism, and
// the test also requires a counterexample for every switch.
package modelcheck
