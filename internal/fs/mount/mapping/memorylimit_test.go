package mapping

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

func TestMemoryLimitIsTheLowestOfTheControlGroups(t *testing.T) {
	assert.Equal(t, uint64(math.MaxUint64), readMemoryLimit(fstest.MapFS{}))
	assert.EqualValues(t, 100, readMemoryLimit(fstest.MapFS{
		"proc/self/cgroup":               {Data: []byte("0::/a/b/c\n")},
		"sys/fs/cgroup/a/memory.max":     {Data: []byte("100\n")},
		"sys/fs/cgroup/a/b/memory.max":   {Data: []byte("200\n")},
		"sys/fs/cgroup/a/b/c/memory.max": {Data: []byte("max\n")},
	}))
	assert.EqualValues(t, 50, readMemoryLimit(fstest.MapFS{
		"proc/self/cgroup":            {Data: []byte("0::/a\n")},
		"sys/fs/cgroup/a/memory.max":  {Data: []byte("100\n")},
		"sys/fs/cgroup/a/memory.high": {Data: []byte("50\n")},
	}))
	assert.EqualValues(t, 300, readMemoryLimit(fstest.MapFS{
		"proc/self/cgroup":                           {Data: []byte("5:cpu:/other\n4:memory:/container\n")},
		"sys/fs/cgroup/memory/memory.limit_in_bytes": {Data: []byte("300\n")},
	}))
}
