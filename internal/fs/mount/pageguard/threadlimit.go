package pageguard

// The Go runtime exits if it gets no thread. That would end the guard, and then the mount, which shares its limits.

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// pidsDirectories is keyed by the controller list in /proc/self/cgroup.
var pidsDirectories = map[string]string{"": "sys/fs/cgroup", "pids": "sys/fs/cgroup/pids"}

// countAvailableThreads returns how many more threads the machine, the user and the control groups of this process may have. root is "/".
func countAvailableThreads(root fs.FS) int {
	readText := func(pathElements ...string) string {
		content, _ := fs.ReadFile(root, path.Join(pathElements...)) // An absent file sets no limit.
		return strings.TrimSpace(string(content))
	}
	availableCount := math.MaxInt32
	applyLimit := func(limitText, usedText string) {
		usedCount, _ := strconv.Atoi(usedText)
		if limit, err := strconv.Atoi(limitText); err == nil {
			availableCount = min(availableCount, limit-usedCount)
		}
	}
	_, rest, _ := strings.Cut(readText("proc/loadavg"), "/")
	machineCount, _, _ := strings.Cut(rest, " ")
	applyLimit(readText("proc/sys/kernel/pid_max"), machineCount)
	applyLimit(readText("proc/sys/kernel/threads-max"), machineCount)
	// Root is exempt from this limit. The threads of the machine include those of the user.
	var userLimit unix.Rlimit
	if unix.Getuid() != 0 && unix.Getrlimit(unix.RLIMIT_NPROC, &userLimit) == nil {
		applyLimit(strconv.FormatUint(userLimit.Cur, 10), machineCount)
	}
	for line := range strings.Lines(readText("proc/self/cgroup")) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		directory, hasLimits := pidsDirectories[controllers]
		for previous := ""; hasLimits && group != previous; previous, group = group, path.Dir(group) {
			applyLimit(readText(directory, group, "pids.max"), readText(directory, group, "pids.current"))
		}
	}
	return availableCount
}
