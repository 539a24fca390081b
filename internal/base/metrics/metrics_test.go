package metrics

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestHistogramIsExportedWithInclusiveBounds(t *testing.T) {
	var operation, unusedOperation Operation
	for _, duration := range []time.Duration{0, 16 * time.Microsecond, 16*time.Microsecond + 1, 32 * time.Microsecond, time.Hour} {
		operation.Durations.RecordDuration(duration)
	}
	operation.ErrorCount.Add(2)
	response := httptest.NewRecorder()
	NewHandler(func(w Writer) {
		w.WriteOperation("call", "calls", "read", &operation)
		w.WriteOperation("call", "calls", "unused", &unusedOperation)
	}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))

	for _, expectedLine := range []string{
		`nereid_call_duration_seconds_bucket{operation="read",le="1.6e-05"} 2`,
		`nereid_call_duration_seconds_bucket{operation="read",le="3.2e-05"} 4`,
		`nereid_call_duration_seconds_bucket{operation="read",le="33.554432"} 4`,
		`nereid_call_duration_seconds_count{operation="read"} 5`,
		`nereid_call_errors_total{operation="read"} 2`,
	} {
		assert.Contains(t, response.Body.String(), expectedLine+"\n")
	}
	assert.NotContains(t, response.Body.String(), `"unused"`)
}

func TestQuantileInterpolatesWithinItsBucket(t *testing.T) {
	assert.Zero(t, new(Distribution).GetQuantile(0.5))
	distribution := Distribution{1: 80, 4: 10, BucketCount - 1: 10}
	assert.Equal(t, 26*time.Microsecond, distribution.GetQuantile(0.5))
	assert.Equal(t, 192*time.Microsecond, distribution.GetQuantile(0.85))
	assert.Equal(t, getUpperBound(BucketCount-2), distribution.GetQuantile(0.99))
}

func BenchmarkRecordCall(b *testing.B) {
	var operation Operation
	for b.Loop() {
		operation.RecordCall(time.Now(), false)
	}
}
