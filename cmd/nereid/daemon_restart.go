package main

import (
	"fmt"
	"os"
	"syscall"
)

// restartProcess replaces the program with the file that is now at its path,
// which may be a newer version. The process ID stays, so a supervisor sees no exit.
func (d *daemon) restartProcess() error {
	path, err := os.Executable()
	environment := os.Environ()
	if err == nil && d.child != nil {
		environment, err = d.child.PrepareExec()
	}
	if err == nil {
		d.logger.Info("restarting", "path", path)
		err = syscall.Exec(path, os.Args, environment)
	}
	return fmt.Errorf("restart %s: %w", path, err)
}
