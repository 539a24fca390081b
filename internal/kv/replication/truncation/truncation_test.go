package truncation

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestChooseIndex(t *testing.T) {
	const appliedIndex = 100
	healthy := Member{Index: 90, SuffixBytes: 1 << 20}
	cases := map[string]struct {
		members         []Member
		expectedIndex   uint64
		expectedIsFinal bool
	}{
		"sole voter":                    {nil, appliedIndex, true},
		"members at or after applied":   {[]Member{{Index: 100}, {Index: 120}}, appliedIndex, true},
		"healthy member":                {[]Member{healthy}, 90, false},
		"slowest of two":                {[]Member{healthy, {Index: 50, SuffixBytes: 2 << 20, StallDuration: StallTimeout - 1}}, 50, false},
		"stalled member":                {[]Member{{Index: 50, SuffixBytes: 2 << 20, StallDuration: StallTimeout}}, appliedIndex, true},
		"stalled member beside healthy": {[]Member{healthy, {Index: 50, SuffixBytes: 2 << 20, StallDuration: StallTimeout}}, 90, false},
		"small suffix":                  {[]Member{{Index: 99, SuffixBytes: SmallSuffixBytes, StallDuration: 100 * StallTimeout}}, 99, true},
		"too many entry bytes":          {[]Member{healthy, {Index: 1, SuffixBytes: MaxSuffixBytes + 1}}, 90, false},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			index, isFinal := ChooseIndex(appliedIndex, testCase.members)
			assert.Equal(t, testCase.expectedIndex, index)
			assert.Equal(t, testCase.expectedIsFinal, isFinal)
		})
	}
}
