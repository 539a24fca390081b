// Package metrics measures a process and exports the results to Prometheus.
//
// A component keeps its measurements in its own fields, as atomic counters and as
// the Histogram and Operation of this package, whose zero values are ready for use.
// Its WriteMetrics method names them, and runs only during a scrape. Nothing is
// global, so one process can run many nodes.
//
// A label value comes from a fixed set in the code, and never from a request.
// docs/monitoring.md lists every metric.
package metrics
