// Package statuspage serves a read-only web page about a cluster.
//
// A Page polls the cluster by itself, so the load on the nodes does not depend on
// the number of browsers, and a new browser sees the recent history. The page is
// static files without a build step. Its script fetches /state, and inserts
// every value as a text node.
package statuspage
