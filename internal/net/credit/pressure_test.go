package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestPressureNamesTheSaturatedResource(t *testing.T) {
	queue := Statistics{QueueDelay: time.Second, WaitingSenderCount: 10, AverageDeliveryTime: time.Second}
	singleSender := queue
	singleSender.WaitingSenderCount = 1
	for name, test := range map[string]struct {
		sample   Sample
		expected wire.Pressure_Resource
	}{
		"idle":                 {Sample{}, wire.Pressure_NONE},
		"busy without a queue": {Sample{SchedulerDelay: 20 * time.Millisecond}, wire.Pressure_NONE},
		"one slow sender":      {Sample{Writes: singleSender}, wire.Pressure_NONE},
		"slow link":            {Sample{Writes: queue, AverageStoreTime: time.Millisecond}, wire.Pressure_NETWORK},
		"slow writes":          {Sample{Writes: singleSender, AverageStoreTime: 900 * time.Millisecond}, wire.Pressure_DISK},
		"slow reads":           {Sample{Reads: queue}, wire.Pressure_DISK},
		"long run queue":       {Sample{RunQueueDelay: 300 * time.Millisecond}, wire.Pressure_PROCESSOR},
		"slow processor":       {Sample{Writes: queue, SchedulerDelay: 20 * time.Millisecond, AverageStoreTime: time.Second}, wire.Pressure_PROCESSOR},
	} {
		t.Run(name, func(t *testing.T) {
			var meter PressureMeter
			addSamples := func(sample Sample, count int) (pressure *wire.Pressure) {
				for range count {
					pressure = meter.AddSample(sample)
				}
				return pressure
			}
			assert.Nil(t, addSamples(test.sample, sampleCount/2), "a burst is no pressure")
			assert.Equal(t, test.expected, addSamples(test.sample, 1).GetResource())
			assert.Nil(t, addSamples(Sample{}, sampleCount))
		})
	}
}
