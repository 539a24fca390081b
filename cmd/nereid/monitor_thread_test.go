package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// While a goroutine runs, the monitor is nearly always in nanosleep, and no other thread stays there.
func TestMonitorThreadHasItsAssumedIndex(t *testing.T) {
	const requiredSampleCount = 100
	threadIDs, err := listThreadIDs()
	require.NoError(t, err)
	deadline := time.Now().Add(time.Minute)
	for consecutiveCount := 0; consecutiveCount < requiredSampleCount; {
		systemCall, err := os.ReadFile("/proc/self/task/" + threadIDs[monitorThreadIndex] + "/syscall")
		require.NoError(t, err)
		if consecutiveCount++; !strings.HasPrefix(string(systemCall), fmt.Sprint(unix.SYS_NANOSLEEP, " ")) {
			consecutiveCount = 0
		}
		require.True(t, time.Now().Before(deadline), "the thread's last system call was %s", systemCall)
	}
}
