// Package clusterdriver operates a local cluster as a user does, through the nereid
// command and the documented files of its directory. It imports no package of the system.
package clusterdriver

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/BurntSushi/toml"
)

const commandTimeout = 5 * time.Minute

// BuildBinary compiles nereid into directory and returns its path. The working directory must be inside the module.
func BuildBinary(directory string) (string, error) {
	binaryPath := filepath.Join(directory, "nereid")
	_, err := CollectOutput(exec.Command("go", "build", "-buildvcs=false", "-o", binaryPath, "github.com/nereidfs/nereid/cmd/nereid"))
	return binaryPath, err
}

// CollectOutput runs command and returns its standard output, also if it fails. The error quotes its standard error.
func CollectOutput(command *exec.Cmd) ([]byte, error) {
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(standardError.Bytes()))
	}
	return output, err
}

// Cluster is a directory for `nereid cluster start`.
type Cluster struct {
	BinaryPath, Directory string
	// GroupID, unless it is 0, is the group of each command, and so of the members that it starts.
	GroupID uint32
	// Launcher, unless it is nil, starts the commands of RunCommand. GroupID must then be 0.
	Launcher *Launcher
}

// GetPath returns a path in the cluster's directory.
func (c Cluster) GetPath(elements ...string) string {
	return filepath.Join(c.Directory, filepath.Join(elements...))
}

// GetMountPath returns the path of name in a mount.
func (c Cluster) GetMountPath(mountIndex int, name string) string {
	return c.GetPath("mnt", strconv.Itoa(mountIndex), name)
}

// NewCommand returns a nereid command that finds the cluster through NEREID_CONFIG.
func (c Cluster) NewCommand(ctx context.Context, input io.Reader, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.BinaryPath, arguments...)
	command.Env, command.Stdin = append(os.Environ(), "NEREID_CONFIG="+c.GetPath("client.toml")), input
	if c.GroupID != 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(os.Getuid()), Gid: c.GroupID}}
	}
	return command
}

// RunCommand is CollectOutput of NewCommand, with a timeout.
func (c Cluster) RunCommand(input io.Reader, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	command := c.NewCommand(ctx, input, arguments...)
	if c.Launcher != nil {
		return c.Launcher.CollectOutput(command)
	}
	return CollectOutput(command)
}

// RunControl runs `nereid cluster VERB DIR ARGUMENTS`.
func (c Cluster) RunControl(verb string, arguments ...string) error {
	_, err := c.RunCommand(nil, append([]string{"cluster", verb, c.Directory}, arguments...)...)
	return err
}

// Start returns when the cluster is usable.
func (c Cluster) Start(nodeCount, mountCount int, flags ...string) error {
	return c.RunControl("start", append([]string{"--nodes", strconv.Itoa(nodeCount), "--mounts", strconv.Itoa(mountCount)}, flags...)...)
}

// Stop ends every process of the cluster.
func (c Cluster) Stop() error { return c.RunControl("stop") }

// ListNodeAddresses returns the address of each node, by index.
func (c Cluster) ListNodeAddresses() ([]string, error) {
	var state struct {
		NodeAddresses []string `toml:"node_addresses"`
	}
	_, err := toml.DecodeFile(c.GetPath("cluster.toml"), &state)
	return state.NodeAddresses, err
}

// GetProcessID returns the process of a member, such as node-0.
func (c Cluster) GetProcessID(memberName string) (int, error) {
	content, err := os.ReadFile(c.GetPath("pid", memberName))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSuffix(string(content), "\n"))
}
