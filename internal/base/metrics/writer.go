package metrics

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const namePrefix = "nereid_"

// Writer receives the metrics of one scrape. Its methods add namePrefix to
// the name, and take labels as alternating names and values.
type Writer struct {
	output chan<- prometheus.Metric
}

func buildDescription(name, help string, labels []string) *prometheus.Desc {
	labelValues := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		labelValues[labels[index]] = labels[index+1]
	}
	return prometheus.NewDesc(namePrefix+name, help, nil, labelValues)
}

// WriteCounter writes a value that only rises.
func (w Writer) WriteCounter(name, help string, value float64, labels ...string) {
	w.output <- prometheus.MustNewConstMetric(buildDescription(name, help, labels), prometheus.CounterValue, value)
}

// WriteGauge writes a value that rises and falls.
func (w Writer) WriteGauge(name, help string, value float64, labels ...string) {
	w.output <- prometheus.MustNewConstMetric(buildDescription(name, help, labels), prometheus.GaugeValue, value)
}

// WriteBool writes a gauge that is 1 or 0.
func (w Writer) WriteBool(name, help string, isTrue bool, labels ...string) {
	value := 0.0
	if isTrue {
		value = 1
	}
	w.WriteGauge(name, help, value, labels...)
}

// WriteHistogram writes histogram in seconds.
func (w Writer) WriteHistogram(name, help string, histogram *Histogram, labels ...string) {
	distribution := histogram.GetDistribution()
	cumulativeCounts, count := map[float64]uint64{}, uint64(0)
	for index, bucketCount := range distribution[:BucketCount-1] {
		count += bucketCount
		cumulativeCounts[getUpperBound(index).Seconds()] = count
	}
	total := time.Duration(histogram.totalNanoseconds.Load())
	w.output <- prometheus.MustNewConstHistogram(buildDescription(name, help, labels), distribution.GetCount(), total.Seconds(), cumulativeCounts)
}

// WriteOperation writes FAMILY_duration_seconds and FAMILY_errors_total, unless
// operation has had no call. subject names the calls in the help text.
func (w Writer) WriteOperation(family, subject, operationName string, operation *Operation) {
	if distribution := operation.Durations.GetDistribution(); distribution.GetCount() == 0 {
		return
	}
	w.WriteHistogram(family+"_duration_seconds", "Duration of "+subject+".", &operation.Durations, "operation", operationName)
	w.WriteCounter(family+"_errors_total", "Failed "+subject+".", float64(operation.ErrorCount.Load()), "operation", operationName)
}

// collector describes no metric in advance, because the set of operations grows.
type collector func(Writer)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) { c(Writer{output}) }

// NewHandler serves the metrics of writeMetrics, of the Go runtime and of the process.
func NewHandler(writeMetrics func(Writer)) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector(writeMetrics), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}
