package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// findProgramPath returns the path by which the process was started, without following a symbolic link. It
// must run at the start, because /proc/self/exe follows the running file when an upgrade renames it.
func findProgramPath() (string, error) {
	// The parent chooses os.Args[0], so it may name another file.
	if path, err := exec.LookPath(os.Args[0]); err == nil {
		named, _ := os.Stat(path)
		if running, _ := os.Stat("/proc/self/exe"); os.SameFile(named, running) {
			return filepath.Abs(path)
		}
	}
	return os.Executable()
}

// restartProcess replaces the program with the file that is now at its path,
// which may be a newer version. The process ID stays, so a supervisor sees no exit.
func (d *daemon) restartProcess() error {
	var err error
	path, environment := d.programPath, os.Environ()
	if d.child != nil {
		environment, err = d.child.PrepareExec()
	}
	if err == nil {
		d.logger.Info("restarting", "path", path)
		err = syscall.Exec(path, os.Args, environment)
	}
	return fmt.Errorf("restart %s: %w", path, err)
}
