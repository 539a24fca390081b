// Package monitor observes a cluster from outside, for 'nereid status', 'top',
// 'info' and the status page. It changes nothing.
//
// GetStatus and MeasureActivity ask the nodes directly and read no key, so they
// work while ranges are unavailable. Each asks all live nodes at once, and a node
// that does not answer delays it by a fixed timeout.
//
// An Observation is what the nodes report (observer.go). Diagnose turns it into a Status
// with problems and actions, without any I/O (problem.go). Package node serves the methods
// in call.go, and uses AssessRange for its metrics, so that both agree with the status.
//
// Every name in a result has passed through QuoteName.
package monitor
