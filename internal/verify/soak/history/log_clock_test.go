package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// checkTwoMachines checks the histories of two machines on the clock of the first.
func checkTwoMachines(machines [2]LogHistory, arrivalTime time.Duration) error {
	remote := TranslateLog(machines[0], machines[1], arrivalTime)
	return CheckLog(slices.Concat(machines[0].Appends, remote.Appends), slices.Concat(machines[0].Reads, remote.Reads))
}

func TestCorrectLogPassesAtAnyClockOffset(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(name string, limit time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, int64(limit)).Draw(t, name))
		}
		offsets := [2]time.Duration{0, drawDuration("offset", 2*time.Hour) - time.Hour}
		var machines [2]LogHistory
		var log []uint32
		var now time.Duration
		for index := range rapid.IntRange(1, 30).Draw(t, "callCount") {
			now += 1 + drawDuration("gap", 100*time.Millisecond)
			machine := rapid.IntRange(0, 1).Draw(t, "machine")
			effectTime := now + offsets[machine]
			call := Call{Client: index, Start: effectTime - drawDuration("before", time.Second), End: effectTime + drawDuration("after", time.Second)}
			if rapid.Bool().Draw(t, "isAppend") {
				log = append(log, uint32(index+1))
				machines[machine].Appends = append(machines[machine].Appends, Append{Call: call, WriteID: uint32(index + 1)})
			} else {
				machines[machine].Reads = append(machines[machine].Reads, LogRead{Call: call, WriteIDs: slices.Clip(log)})
			}
		}
		require.NoError(t, checkTwoMachines(machines, now+time.Second))
	})
}

func TestStaleReadOnAnotherMachineIsFoundAtAnyClockOffset(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 0, time.Hour} {
		makeCall := func(client, startMilliseconds int) Call {
			start := time.Duration(startMilliseconds)*time.Millisecond + time.Duration(client)*offset
			return Call{Client: client, Start: start, End: start + 10*time.Millisecond}
		}
		machines := [2]LogHistory{
			{Appends: []Append{{makeCall(0, 0), 1}, {makeCall(0, 100), 2}}},
			{Reads: []LogRead{{makeCall(1, 10), []uint32{1}}, {makeCall(1, 150), []uint32{1}}}},
		}
		assert.ErrorContains(t, checkTwoMachines(machines, time.Second), "lacks record 2")
	}
}
