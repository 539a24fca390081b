package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"
)

const (
	// monitorTimerSlack is how much the kernel may lengthen each sleep of the Go runtime's monitor thread.
	monitorTimerSlack = time.Millisecond
	// defaultTimerSlack is the default of the kernel.
	defaultTimerSlack = 50 * time.Microsecond
	// timerSlackInterval bounds the time for which a thread that the monitor has created keeps the monitor's slack.
	timerSlackInterval = 2 * time.Second
)

// relaxMonitorThread lowers the wakeup rate of the runtime's monitor thread, for the life of the process.
//
// That thread polls every 20 µs while other threads block in system calls, which on a node were half of all
// context switches. A goroutine can now wait 2 ms instead of 0.14 while all GOMAXPROCS threads wait for the disk.
// A mount must not call this, because its idle readers block in system calls. See journal/design/large-write-cpu.md.
func relaxMonitorThread() {
	go func() {
		// The kernel requires CAP_SYS_NICE. Any other error is the error of a thread that has exited.
		for !errors.Is(assignTimerSlacks(), fs.ErrPermission) {
			time.Sleep(timerSlackInterval)
		}
	}()
}

// monitorThreadIndex is the monitor's index in listThreadIDs: the runtime creates it first after the main thread.
const monitorThreadIndex = 1

func assignTimerSlacks() error {
	threadIDs, err := listThreadIDs()
	for index, threadID := range threadIDs {
		slack := defaultTimerSlack
		if index == monitorThreadIndex {
			slack = monitorTimerSlack
		}
		err = errors.Join(err, os.WriteFile("/proc/"+threadID+"/timerslack_ns", fmt.Append(nil, slack.Nanoseconds()), 0))
	}
	return err
}

// listThreadIDs returns the threads of the process in order of creation, which os.ReadDir would not keep.
func listThreadIDs() ([]string, error) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdirnames(0)
}
