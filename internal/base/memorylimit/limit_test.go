package memorylimit

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

// makeRoot returns the root of a machine with 4,096 bytes that has the files of contents.
func makeRoot(contents map[string]string) fstest.MapFS {
	root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal:   4 kB\nMemFree:  1 kB\nMemAvailable:   3 kB\n")}}
	for path, content := range contents {
		root[path] = &fstest.MapFile{Data: []byte(content + "\n")}
	}
	return root
}

func TestMemoryLimitIsTheLowestOfTheControlGroups(t *testing.T) {
	assert.Positive(t, ReadTotalBytes(os.DirFS("/")))
	assert.EqualValues(t, 4096, ReadTotalBytes(makeRoot(nil)))
	assert.EqualValues(t, 100, ReadTotalBytes(makeRoot(map[string]string{
		"proc/self/cgroup":               "0::/a/b/c",
		"sys/fs/cgroup/a/memory.max":     "100",
		"sys/fs/cgroup/a/b/memory.max":   "200",
		"sys/fs/cgroup/a/b/c/memory.max": "max",
	})))
	assert.EqualValues(t, 50, ReadTotalBytes(makeRoot(map[string]string{
		"proc/self/cgroup":            "0::/a",
		"sys/fs/cgroup/a/memory.max":  "100",
		"sys/fs/cgroup/a/memory.high": "50",
	})))
	assert.EqualValues(t, 300, ReadTotalBytes(makeRoot(map[string]string{
		"proc/self/cgroup":                           "5:cpu:/other\n4:memory:/container",
		"sys/fs/cgroup/memory/memory.limit_in_bytes": "300",
	})))
}

func TestPageCacheOfAControlGroupIsAvailable(t *testing.T) {
	expected := []Limit{{TotalBytes: 4096, AvailableBytes: 3072}, {TotalBytes: 1000, AvailableBytes: 130}}
	assert.Equal(t, expected, ListLimits(makeRoot(map[string]string{
		"proc/self/cgroup":               "0::/a",
		"sys/fs/cgroup/a/memory.max":     "1000",
		"sys/fs/cgroup/a/memory.current": "900",
		"sys/fs/cgroup/a/memory.stat":    "file 500\ninactive_file 10\nactive_file 20",
	})))
	assert.Equal(t, expected, ListLimits(makeRoot(map[string]string{
		"proc/self/cgroup":                             "4:memory:/a",
		"sys/fs/cgroup/memory/memory.limit_in_bytes":   "9223372036854771712",
		"sys/fs/cgroup/memory/a/memory.limit_in_bytes": "1000",
		"sys/fs/cgroup/memory/a/memory.usage_in_bytes": "900",
		"sys/fs/cgroup/memory/a/memory.stat":           "inactive_file 1\ntotal_inactive_file 10\ntotal_active_file 20",
	})))
}
