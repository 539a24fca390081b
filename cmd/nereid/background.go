package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
)

// backgroundVariable is set in the environment of a process that startInBackground has started.
const backgroundVariable = "NEREID_BACKGROUND"

// leaveStartingSession detaches a process of startInBackground. It follows the mount, because an automounter
// blocks every access to the mount point from outside its own process group until that mount exists.
func leaveStartingSession() error {
	if os.Getenv(backgroundVariable) == "" {
		return nil
	}
	_, err := syscall.Setsid()
	return os.NewSyscallError("setsid", err)
}

// startInBackground runs nereid with arguments, and returns when it has reported its readiness as it would to systemd.
func startInBackground(arguments []string, logPath string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(logPath), 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(logPath, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return err
	}
	defer log.Close()
	logOffset, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	socketDirectory, err := os.MkdirTemp("", "nereid-mount")
	if err != nil {
		return err
	}
	defer os.RemoveAll(socketDirectory)
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: filepath.Join(socketDirectory, "notify")})
	if err != nil {
		return err
	}
	defer socket.Close()

	command := exec.Command(executable, arguments...)
	command.Args[0] = "nereid"
	command.Env = append(os.Environ(), "NOTIFY_SOCKET="+socket.LocalAddr().String(), backgroundVariable+"=1")
	command.Stdout, command.Stderr = log, log
	command.Dir = "/"
	if err := command.Start(); err != nil {
		return err
	}
	go func() {
		_ = command.Wait() // The log gives the cause.
		_ = socket.Close()
	}()
	if _, err := socket.Read(make([]byte, 1)); err != nil {
		output, _ := io.ReadAll(io.NewSectionReader(log, logOffset, 1<<16))
		return fmt.Errorf("the process ended; %s has:\n%s", logPath, strings.TrimSpace(string(output)))
	}
	return nil
}
