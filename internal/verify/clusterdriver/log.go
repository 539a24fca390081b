package clusterdriver

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
)

// quotedCrashBytes covers the stack of the goroutine that crashed.
const quotedCrashBytes = 4000

// VisitLogs passes the log of each member to visit.
func (c Cluster) VisitLogs(visit func(path string, content []byte)) error {
	paths, err := filepath.Glob(c.GetPath("log", "*"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		visit(path, content)
	}
	return err
}

// FindCrashes quotes each log from its first panic, fatal error and data race, and from the first of each of extraMarkers.
func (c Cluster) FindCrashes(extraMarkers ...string) (crashes []string, err error) {
	markers := append([]string{"WARNING: DATA RACE", "panic: ", "panic in FS handler", "fatal error: "}, extraMarkers...)
	err = c.VisitLogs(func(path string, content []byte) {
		for _, marker := range markers {
			if index := bytes.Index(content, []byte(marker)); index >= 0 {
				lineStart := bytes.LastIndexByte(content[:index], '\n') + 1
				crashes = append(crashes, fmt.Sprintf("%s: %s", path, content[lineStart:min(len(content), index+quotedCrashBytes)]))
			}
		}
	})
	return crashes, err
}
