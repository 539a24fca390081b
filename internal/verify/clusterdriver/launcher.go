package clusterdriver

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// Launcher starts commands from a separate process, so that they inherit no descriptor that this process
// opens later. A direct child closes each inherited descriptor at its exec. On a mount, each of those closes is a
// FLUSH, which returns the file's delegation and waits for that. Launcher is safe for concurrent use.
type Launcher struct {
	process *exec.Cmd
	// scripts takes NUL-terminated shell commands, which run in parallel.
	scripts io.WriteCloser
}

// StartLauncher returns a Launcher. The caller must Close it.
func StartLauncher() (*Launcher, error) {
	process := exec.Command("xargs", "--null", "--no-run-if-empty", "--max-args=1", "--max-procs=0", "sh", "-c")
	// An interrupt from the terminal must not end the launcher, which still has to stop the cluster.
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	scripts, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	return &Launcher{process, scripts}, process.Start()
}

// Close waits for the commands in progress.
func (l *Launcher) Close() error {
	return errors.Join(l.scripts.Close(), l.process.Wait())
}

// CollectOutput is the function CollectOutput with commandTimeout. It uses only the Args, Env and Stdin of command.
func (l *Launcher) CollectOutput(command *exec.Cmd) (_ []byte, err error) {
	directory, err := os.MkdirTemp("", "nereid-command")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	inputPath, outputPath, errorPath := filepath.Join(directory, "stdin"), filepath.Join(directory, "stdout"), filepath.Join(directory, "stderr")
	var input []byte
	if command.Stdin != nil {
		input, err = io.ReadAll(command.Stdin)
	}
	if err := errors.Join(err, os.WriteFile(inputPath, input, 0o600)); err != nil {
		return nil, err
	}
	exitErr := l.runScript(fmt.Sprintf("timeout --foreground --signal=KILL %.0f env %s %s <%s >%s 2>%s", commandTimeout.Seconds(),
		quoteWords(command.Env...), quoteWords(command.Args...), quoteWords(inputPath), quoteWords(outputPath), quoteWords(errorPath)))
	output, err := os.ReadFile(outputPath)
	if exitErr != nil {
		standardError, _ := os.ReadFile(errorPath) // exitErr is the cause to report.
		return output, fmt.Errorf("%s: %w: %s", command, exitErr, bytes.TrimSpace(standardError))
	}
	return output, err
}

// runScript returns an error unless the exit status of script is 0.
func (l *Launcher) runScript(script string) error {
	statusReader, statusWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	defer statusReader.Close()
	defer statusWriter.Close()
	_, err = fmt.Fprintf(l.scripts, "%s; echo $? >/proc/%d/fd/%d\x00", script, os.Getpid(), statusWriter.Fd())
	if err := errors.Join(err, statusReader.SetReadDeadline(time.Now().Add(2*commandTimeout))); err != nil {
		return err
	}
	status, err := bufio.NewReader(statusReader).ReadString('\n')
	if err == nil && status != "0\n" {
		return fmt.Errorf("exit status %s", strings.TrimSpace(status))
	}
	return err
}

// quoteWords joins words so that a shell expands none of them.
func quoteWords(words ...string) string {
	quoted := make([]string, len(words))
	for index, word := range words {
		quoted[index] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	return strings.Join(quoted, " ")
}
