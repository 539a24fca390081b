package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// newCall returns a call of its own client and mount.
func newCall(start, end time.Duration, err error) Call {
	return Call{Client: int(start), Mount: int(start), Start: start, End: end, Err: err}
}

// assertVerdict expects err to be nil if expectedMessage is empty, and otherwise to contain it.
func assertVerdict(t *testing.T, expectedMessage string, err error) {
	t.Helper()
	if expectedMessage == "" {
		assert.NoError(t, err)
	} else {
		assert.ErrorContains(t, err, expectedMessage)
	}
}
