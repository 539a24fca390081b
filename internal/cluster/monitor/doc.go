// Package monitor observes a cluster from outside, for 'nereid status', 'top',
// 'info' and the status page. It changes nothing.
//
// GetStatus and MeasureActivity ask the nodes directly and read no key, so they
// work while ranges are unavailable. Each asks all live nodes at once, and a node
// that does not answer delays it by a fixed timeout.
//
// Every name in a result has passed through QuoteName.
package monitor
