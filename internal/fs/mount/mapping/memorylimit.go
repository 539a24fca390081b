package mapping

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// readMemoryLimit returns the lowest memory limit in bytes of the process's control groups, or math.MaxUint64. root is "/".
// memory.high counts, because above it the kernel throttles the process until it misses its renewals.
func readMemoryLimit(root fs.FS) uint64 {
	limit := uint64(math.MaxUint64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		hierarchy, names := "sys/fs/cgroup", []string{"memory.max", "memory.high"}
		if controllers == "memory" {
			hierarchy, names = "sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}
		} else if controllers != "" {
			continue
		}
		for previous := ""; group != previous; previous, group = group, path.Dir(group) {
			for _, name := range names {
				content, _ := fs.ReadFile(root, path.Join(hierarchy, group, name))
				if value, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64); err == nil {
					limit = min(limit, value)
				}
			}
		}
	}
	return limit
}
