package soak

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
)

const (
	initialNodeCount = 6
	maxNodeCount     = 8
	mountCount       = 4
)

// The kinds of members, as the verbs of `nereid cluster` end.
const (
	kindNode  = "node"
	kindMount = "mount"
)

// firstGroupID is arbitrary. No such group needs to exist.
const firstGroupID = 50000

var metricsFlags = []string{"--debug", "--mount-flag=--metrics-address=127.0.0.1:0", "--node-flag=--metrics-address=127.0.0.1:0"}

// churnFlags make ranges split at a small size, and move after a fault of a few seconds.
var churnFlags = []string{"--node-flag=--split-size=8MiB", "--node-flag=--repair-delay=5s", "--node-flag=--cache-size=32MiB"}

// failureMarkers includes a corrupt engine: no fault damages one, and the node would hide it by rebuilding itself.
var failureMarkers = []string{"stopping after a fatal error", "engine is corrupt"}

// cluster adds paths that stay valid across the restart of a mount.
type cluster struct {
	clusterdriver.Cluster
	// rootDescriptors holds the root of each mount. Paths start there and not at
	// the mount point, which is an ordinary empty directory while a mount restarts.
	rootDescriptors []int
	// hasFirewall gives each member a group ID of its own, by which cutLinks finds its packets.
	hasFirewall bool
}

func (c *cluster) startAndOpenMounts(nodeCount int, flags []string) error {
	if err := c.Start(nodeCount, mountCount, slices.Concat(metricsFlags, flags)...); err != nil {
		return err
	}
	if c.hasFirewall {
		if err := errors.Join(c.assignGroupIDs(kindNode, nodeCount), c.assignGroupIDs(kindMount, mountCount)); err != nil {
			return err
		}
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

func (c *cluster) openRoot(mountIndex int) (int, error) {
	path := c.GetMountPath(mountIndex, "")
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

// controlMembers runs `nereid cluster VERB DIR INDEX` for all indexes at once.
func (c *cluster) controlMembers(verb string, indexes ...int) error {
	_, kind, _ := strings.Cut(verb, "-")
	errs := make([]error, len(indexes))
	runConcurrently(len(indexes), func(position int) {
		errs[position] = c.getDriver(kind, indexes[position]).RunControl(verb, strconv.Itoa(indexes[position]))
	})
	return errors.Join(errs...)
}

// getDriver returns the driver for the commands that may start a member.
func (c *cluster) getDriver(kind string, index int) clusterdriver.Cluster {
	driver := c.Cluster
	if c.hasFirewall {
		driver.GroupID = getGroupID(kind, index)
	}
	return driver
}

func getGroupID(kind string, index int) uint32 {
	if kind == kindMount {
		index += maxNodeCount
	}
	return firstGroupID + uint32(index)
}
