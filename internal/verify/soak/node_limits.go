package soak

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const (
	controlGroupRoot = "/sys/fs/cgroup"
	// quotaPeriodMicroseconds is far below every timeout of a node.
	quotaPeriodMicroseconds = 20_000
	// unlimitedCoreCount is a quota that no node reaches.
	unlimitedCoreCount = 1000
	// A link queues 1/linkQueuesPerSecond seconds of packets, and drops the rest.
	linkQueuesPerSecond = 10
)

// nodeLimits has the processor time and the inbound rate of each node in an overloaded run.
// Two nodes have a slow processor, and two others a slow link.
var nodeLimits = [maxNodeCount]struct {
	coreCount          float64
	linkBytesPerSecond int
}{
	{0.6, 12 * mebibyte}, {0.2, 12 * mebibyte}, {0.6, 4 * mebibyte}, {0.6, 12 * mebibyte},
	{0.6, 12 * mebibyte}, {0.2, 12 * mebibyte}, {0.6, 4 * mebibyte}, {0.6, 12 * mebibyte},
}

// limitNodes applies nodeLimits. The process must have its own network namespace.
func (c *cluster) limitNodes() error {
	addresses, err := c.ListNodeAddresses()
	if err != nil {
		return err
	}
	var script strings.Builder
	script.WriteString("qdisc add dev lo root handle 1: htb\n")
	for index, limit := range nodeLimits {
		address, err := netip.ParseAddrPort(addresses[index])
		if err != nil {
			return err
		}
		fmt.Fprintf(&script, "class add dev lo parent 1: classid 1:%d htb rate %dbps burst 256k cburst 256k quantum 65536\n", index+1, limit.linkBytesPerSecond)
		fmt.Fprintf(&script, "qdisc add dev lo parent 1:%d bfifo limit %d\n", index+1, limit.linkBytesPerSecond/linkQueuesPerSecond)
		fmt.Fprintf(&script, "filter add dev lo parent 1: protocol ip prio 1 u32 match ip dport %d 0xffff flowid 1:%d\n", address.Port(), index+1)
		group := getControlGroup(index)
		if err := errors.Join(os.Mkdir(group.directory, 0o755), group.setQuota(limit.coreCount), c.assignControlGroup(index)); err != nil {
			return err
		}
	}
	return c.runTrafficControl(script.String())
}

// removeNodeLimits leaves the control groups, which removeControlGroups deletes once the nodes have stopped.
func (c *cluster) removeNodeLimits() (err error) {
	for index := range nodeLimits {
		err = errors.Join(err, getControlGroup(index).setQuota(unlimitedCoreCount))
	}
	return errors.Join(err, c.runTrafficControl("qdisc del dev lo root\n"))
}

func (c *cluster) assignControlGroup(nodeIndex int) error {
	processID, err := c.GetProcessID(fmt.Sprint("node-", nodeIndex))
	if err != nil {
		return err
	}
	return getControlGroup(nodeIndex).writeSetting("cgroup.procs", processID)
}

func removeControlGroups() (err error) {
	for index := range nodeLimits {
		if removeErr := os.Remove(getControlGroup(index).directory); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

func (c *cluster) runTrafficControl(script string) error {
	command := exec.Command("tc", "-batch", "-")
	command.Stdin = strings.NewReader(script)
	_, err := c.Launcher.CollectOutput(command)
	return err
}

// controlGroup limits the processor time of one node.
type controlGroup struct {
	directory  string
	isVersion2 bool
}

func getControlGroup(nodeIndex int) controlGroup {
	name := fmt.Sprintf("nereid-soak-%d-%d", os.Getpid(), nodeIndex)
	if _, err := os.Stat(filepath.Join(controlGroupRoot, "cgroup.controllers")); err == nil {
		return controlGroup{directory: filepath.Join(controlGroupRoot, name), isVersion2: true}
	}
	return controlGroup{directory: filepath.Join(controlGroupRoot, "cpu", name)}
}

func (g controlGroup) setQuota(coreCount float64) error {
	quotaMicroseconds := int(coreCount * quotaPeriodMicroseconds)
	if g.isVersion2 {
		return g.writeSetting("cpu.max", quotaMicroseconds, quotaPeriodMicroseconds)
	}
	return errors.Join(g.writeSetting("cpu.cfs_period_us", quotaPeriodMicroseconds), g.writeSetting("cpu.cfs_quota_us", quotaMicroseconds))
}

func (g controlGroup) writeSetting(name string, values ...any) error {
	return os.WriteFile(filepath.Join(g.directory, name), fmt.Appendln(nil, values...), 0)
}
