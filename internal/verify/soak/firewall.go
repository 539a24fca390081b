package soak

import (
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
)

// firewallTable drops a packet at its arrival, so that its sender gets no error.
const firewallTable = `table ip soak {
	chain dials { type filter hook output priority 0; }
	chain cuts { type filter hook input priority 0; }
}`

var dropCountPattern = regexp.MustCompile(`counter packets ([0-9]{1,18}) `)

// endpoint identifies the packets of one member. A mount has port 0, which matches no packet.
type endpoint struct {
	groupID uint32
	port    uint16
}

// link is one direction between two members, on the connections that either has dialed.
type link struct{ sender, receiver endpoint }

// startLoopback starts the loopback interface of a new network namespace, and refuses any other namespace.
func startLoopback(settings ...string) error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(interfaces, func(device net.Interface) bool { return device.Flags&net.FlagUp != 0 }); index >= 0 {
		return fmt.Errorf("link faults need a new network namespace (unshare --net), but the interface %s is up", interfaces[index].Name)
	}
	_, err = clusterdriver.CollectOutput(exec.Command("ip", append([]string{"link", "set", "lo", "up"}, settings...)...))
	return err
}

// createFirewall prepares a new network namespace for cutLinks.
func createFirewall() error {
	if err := startLoopback(); err != nil {
		return err
	}
	// All members have one IP address, so each connection is marked with the group ID of the process that dials it.
	commands := []string{firewallTable}
	for index := range maxNodeCount + mountCount {
		commands = append(commands, fmt.Sprintf("add rule ip soak dials ct state new meta skgid %d ct mark set %[1]d", firstGroupID+index))
	}
	_, err := runNftables(strings.Join(commands, "\n"))
	return err
}

// cutLinks drops every packet of links until restoreLinks.
func cutLinks(links ...link) error {
	var script strings.Builder
	for _, l := range links {
		fmt.Fprintf(&script, "add rule ip soak cuts ct mark %d tcp dport %d counter drop\n", l.sender.groupID, l.receiver.port)
		fmt.Fprintf(&script, "add rule ip soak cuts ct mark %d tcp sport %d counter drop\n", l.receiver.groupID, l.sender.port)
	}
	_, err := runNftables(script.String())
	return err
}

// restoreLinks ends every cut, and returns the number of packets that they have dropped.
func restoreLinks() (dropCount int, err error) {
	rules, err := runNftables("list chain ip soak cuts")
	if err != nil {
		return 0, err
	}
	for _, match := range dropCountPattern.FindAllSubmatch(rules, -1) {
		count, _ := strconv.Atoi(string(match[1])) // The pattern admits only numbers.
		dropCount += count
	}
	_, err = runNftables("flush chain ip soak cuts")
	return dropCount, err
}

func runNftables(script string) ([]byte, error) {
	command := exec.Command("nft", "--file", "-")
	command.Stdin = strings.NewReader(script + "\n")
	return clusterdriver.CollectOutput(command)
}
