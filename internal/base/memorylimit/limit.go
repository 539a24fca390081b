// Package memorylimit reads how much memory the machine and the control groups of this process have, and how much of it is available.
package memorylimit

import (
	"io/fs"
	"path"
	"strconv"
	"strings"
)

// Limit is the memory of the machine or of one control group.
type Limit struct {
	TotalBytes int64
	// AvailableBytes includes the page cache, which the kernel reclaims.
	AvailableBytes int64
}

// hierarchy names the files of one version of the memory controller.
type hierarchy struct {
	directory  string
	limitNames []string
	usageName  string
	// statisticPrefix selects the lines of memory.stat that include the descendants.
	statisticPrefix string
}

// hierarchies is keyed by the controller list in /proc/self/cgroup. memory.high is a
// limit, because above it the kernel throttles a mount until it misses its renewals.
var hierarchies = map[string]hierarchy{
	"":       {"sys/fs/cgroup", []string{"memory.max", "memory.high"}, "memory.current", ""},
	"memory": {"sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}, "memory.usage_in_bytes", "total_"},
}

// ListLimits returns the limit of the machine, followed by each lower one of a control group of the process. root is "/".
func ListLimits(root fs.FS) []Limit {
	machine := readText(root, "proc/meminfo")
	limits := []Limit{{findNumber(machine, "MemTotal:") << 10, findNumber(machine, "MemAvailable:") << 10}}
	for line := range strings.Lines(readText(root, "proc/self/cgroup")) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		files := hierarchies[controllers]
		for previous := ""; group != previous; previous, group = group, path.Dir(group) {
			for _, name := range files.limitNames {
				totalBytes, err := strconv.ParseInt(readText(root, files.directory, group, name), 10, 64)
				if err == nil && totalBytes < limits[0].TotalBytes {
					limits = append(limits, Limit{totalBytes, totalBytes - files.readUnreclaimableBytes(root, group)})
				}
			}
		}
	}
	return limits
}

// ReadTotalBytes returns the lowest TotalBytes of ListLimits.
func ReadTotalBytes(root fs.FS) int64 {
	limits := ListLimits(root)
	totalBytes := limits[0].TotalBytes
	for _, limit := range limits {
		totalBytes = min(totalBytes, limit.TotalBytes)
	}
	return totalBytes
}

func (h hierarchy) readUnreclaimableBytes(root fs.FS, group string) int64 {
	statistics := readText(root, h.directory, group, "memory.stat")
	pageCacheBytes := findNumber(statistics, h.statisticPrefix+"active_file") + findNumber(statistics, h.statisticPrefix+"inactive_file")
	usedBytes, _ := strconv.ParseInt(readText(root, h.directory, group, h.usageName), 10, 64) // Each group with a limit has this file.
	return usedBytes - pageCacheBytes
}

// readText returns "" for an unreadable file.
func readText(root fs.FS, pathElements ...string) string {
	content, _ := fs.ReadFile(root, path.Join(pathElements...))
	return strings.TrimSpace(string(content))
}

// findNumber returns the second field of the line of text whose first field is label, or 0.
func findNumber(text, label string) int64 {
	for line := range strings.Lines(text) {
		if values, hasLabel := strings.CutPrefix(line, label+" "); hasLabel {
			field, _, _ := strings.Cut(strings.TrimSpace(values), " ")
			number, _ := strconv.ParseInt(field, 10, 64)
			return number
		}
	}
	return 0
}
