package soak

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	initialNodeCount = 5
	maxNodeCount     = 7
	mountCount       = 4
	commandTimeout   = 5 * time.Minute
)

// nodeFlags make ranges split at a small size, and move after a fault of a few seconds.
var nodeFlags = []string{"--split-size=8MiB", "--repair-delay=5s", "--cache-size=32MiB"}

// crashPattern includes a corrupt engine: no fault damages one, and the node would hide it by rebuilding itself.
var crashPattern = regexp.MustCompile(`^panic: |^fatal error: |WARNING: DATA RACE|stopping after a fatal error|engine is corrupt`)

// cluster drives a cluster through the nereid command.
type cluster struct {
	binaryPath, directory string
	// rootDescriptors holds the root of each mount. Paths start there and not at
	// the mount point, which is an ordinary empty directory while a mount restarts.
	rootDescriptors []int
}

type clusterStatus struct {
	Nodes []struct {
		ID       string `json:"id"`
		Liveness string `json:"liveness"`
	} `json:"nodes"`
	Ranges []struct {
		ID     string   `json:"id"`
		Voters []string `json:"voters"`
	} `json:"ranges"`
	UsedBytes                 int64 `json:"used_bytes"`
	UnavailableRangeCount     int   `json:"unavailable_range_count"`
	UnderReplicatedRangeCount int   `json:"under_replicated_range_count"`
}

func (c *cluster) start() error {
	arguments := []string{"--nodes", strconv.Itoa(initialNodeCount), "--mounts", strconv.Itoa(mountCount), "--debug"}
	for _, flag := range nodeFlags {
		arguments = append(arguments, "--node-flag="+flag)
	}
	if err := c.control("start", arguments...); err != nil {
		return err
	}
	for index := range mountCount {
		descriptor, err := c.openRoot(index)
		if err != nil {
			return err
		}
		c.rootDescriptors = append(c.rootDescriptors, descriptor)
	}
	return nil
}

func (c *cluster) stop() error {
	return c.control("stop")
}

func (c *cluster) openRoot(mountIndex int) (int, error) {
	path := filepath.Join(c.directory, "mnt", strconv.Itoa(mountIndex))
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w", path, err)
	}
	return descriptor, nil
}

// restartMount starts a killed mount, and atomically redirects its root descriptor.
func (c *cluster) restartMount(index int) error {
	if err := c.controlMembers("start-mount", index); err != nil {
		return err
	}
	descriptor, err := c.openRoot(index)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	return unix.Dup3(descriptor, c.rootDescriptors[index], unix.O_CLOEXEC)
}

func getDescriptorPath(descriptor int) string { return "/proc/self/fd/" + strconv.Itoa(descriptor) }

func (c *cluster) getPath(mountIndex int, path string) string {
	return getDescriptorPath(c.rootDescriptors[mountIndex]) + "/" + path
}

// runCommand returns the standard output of nereid, also if it fails.
func (c *cluster) runCommand(input io.Reader, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, c.binaryPath, arguments...)
	command.Env = append(os.Environ(), "NEREID_CONFIG="+filepath.Join(c.directory, "client.toml"))
	var standardError bytes.Buffer
	command.Stdin, command.Stderr = input, &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("nereid %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(standardError.Bytes()))
	}
	return output, err
}

func (c *cluster) control(verb string, arguments ...string) error {
	_, err := c.runCommand(nil, append([]string{"cluster", verb, c.directory}, arguments...)...)
	return err
}

// controlMembers runs `nereid cluster VERB DIR INDEX` for all indexes at once.
func (c *cluster) controlMembers(verb string, indexes ...int) error {
	errs := make([]error, len(indexes))
	runConcurrently(len(indexes), func(position int) { errs[position] = c.control(verb, strconv.Itoa(indexes[position])) })
	return errors.Join(errs...)
}

func (c *cluster) getStatus() (status clusterStatus, err error) {
	output, err := c.runCommand(nil, "status", "--json")
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal(output, &status)
}

// getProcessID returns the process of a member, such as node-0.
func (c *cluster) getProcessID(memberName string) (int, error) {
	content, err := os.ReadFile(filepath.Join(c.directory, "pid", memberName))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(content)))
}

// findCrashes returns the first line of each log that reports a crash.
func (c *cluster) findCrashes() (crashes []string, err error) {
	paths, err := filepath.Glob(filepath.Join(c.directory, "log", "*.log"))
	for _, path := range paths {
		file, openErr := os.Open(path)
		if openErr != nil {
			return nil, openErr
		}
		scanner := bufio.NewScanner(file)
		for scanner.Scan() {
			if crashPattern.Match(scanner.Bytes()) {
				crashes = append(crashes, path+": "+scanner.Text())
				break
			}
		}
		err = errors.Join(err, scanner.Err(), file.Close())
	}
	return crashes, err
}
