package mapping

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSelectExpiryMargin(t *testing.T) {
	toDuration := func(milliseconds int) time.Duration { return time.Duration(milliseconds) * time.Millisecond }
	for name, milliseconds := range map[string]struct{ current, duration, writableDuration, expected int }{
		"small writable file beside many libraries": {0, 700, 10, 0},
		"medium writable file":                      {0, 300, 300, 200},
		"large writable file":                       {0, 1000, 1000, 3200},
		"large read-only file":                      {0, 1000, 0, 800},
		"slightly below a step":                     {800, 290, 290, 800},
		"far below a step":                          {800, 50, 50, 0},
	} {
		actual := selectExpiryMargin(toDuration(milliseconds.current), toDuration(milliseconds.duration), toDuration(milliseconds.writableDuration))
		require.Equal(t, toDuration(milliseconds.expected), actual, name)
	}
}
