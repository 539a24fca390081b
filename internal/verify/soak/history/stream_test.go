package history

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestStreamHistories(t *testing.T) {
	makeCall := func(start, end time.Duration, size, modifyTime int64) StreamCall {
		return StreamCall{Call{Start: start, End: end}, size, modifyTime}
	}
	writes := []StreamCall{makeCall(10, 20, 100, 0), makeCall(30, 40, 200, 0)}
	writes[1].Err = syscall.EIO
	assert.NoError(t, CheckStream(writes, []StreamCall{makeCall(11, 12, 0, 1), makeCall(13, 14, 100, 2), makeCall(41, 42, 100, 2), makeCall(43, 44, 200, 3)}))
	for expectedMessage, observations := range map[string][]StreamCall{
		"size 0 after":          {makeCall(21, 22, 0, 0)},
		"size 100 after":        {makeCall(31, 32, 200, 0), makeCall(33, 34, 100, 0)},
		"size 150, at which no": {makeCall(31, 32, 150, 0)},
		"size 200, at which no": {makeCall(21, 22, 200, 0)},
		"size 100 and mtime 3":  {makeCall(21, 22, 100, 2), makeCall(23, 24, 100, 3)},
		"size 200 and mtime 2":  {makeCall(21, 22, 100, 2), makeCall(31, 32, 200, 2)},
	} {
		assert.ErrorContains(t, CheckStream(writes, observations), expectedMessage)
	}
}
