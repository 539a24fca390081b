package monitor

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

const (
	// A node is full when less than fullThresholdBytes, one stripe, is available. It refuses a chunk
	// that does not fit and a failed write frees its other chunks, so large writes never reach zero.
	fullThresholdBytes = 16 << 20
	// A node is nearly full when less than 1/nearlyFullDivisor of its capacity is available.
	nearlyFullDivisor = 10
	// maxSummaryNameCount bounds the addresses or domains in the text of a Problem.
	maxSummaryNameCount = 4
)

// Severity says how a problem affects the Health.
type Severity string

// The values of Severity.
const (
	// SeverityCritical makes a cluster unavailable.
	SeverityCritical Severity = "critical"
	// SeverityError makes it degraded.
	SeverityError Severity = "error"
	// SeverityWarning leaves it healthy.
	SeverityWarning Severity = "warning"
)

var severityOrder = []Severity{SeverityCritical, SeverityError, SeverityWarning}

func (s Severity) getHealth() Health {
	return []Health{Unavailable, Degraded, Healthy}[slices.Index(severityOrder, s)]
}

// Problem is one finding, on any number of nodes.
type Problem struct {
	// Kind is stable, for scripts. Summary and Action are for people.
	Kind     string   `json:"kind"`
	Severity Severity `json:"severity"`
	Summary  string   `json:"summary"`
	Action   string   `json:"action"`
	// Addresses names every affected node.
	Addresses []string `json:"addresses"`
}

// nodeCheck finds one kind of problem. Its action may contain the placeholders ADDRESS and REBUILD.
type nodeCheck struct {
	kind                string
	severity            Severity
	description, action string
	isAffected          func(NodeStatus) bool
}

var nodeChecks = []nodeCheck{
	{
		"node_down", SeverityError, "down",
		"Start the node process, or check the machine and its network.REBUILD",
		func(m NodeStatus) bool { return !m.IsLive() && m.Mode == "serving" },
	},
	{
		"node_silent", SeverityError, "live but not answering this machine",
		"Repeat the command, because a failure takes a few seconds to spread. If this persists, check the network from here to the node.",
		func(m NodeStatus) bool {
			return m.IsLive() && !m.HasAnswered && !m.IsOverloaded() && m.MarkerFailure == ""
		},
	},
	{
		"replicas_stopped", SeverityError, "with replicas that do not vote",
		"A node waits for its peers to confirm its disk: for a moment after a start, and for all of them if its data directory is a copy. " +
			"Start the other nodes, or read its log. Stop no other node.",
		func(m NodeStatus) bool { return m.IsWaitingForPeers },
	},
	{
		"node_disconnected", SeverityError, "live but not reached by the leader of some ranges",
		"Its replicas of those ranges fall behind. Check the network between the nodes, and stop no other node.",
		func(m NodeStatus) bool { return m.IsDisconnected && !m.IsOverloaded() },
	},
	{
		"node_disconnected", SeverityError, "too overloaded to answer the leader of some ranges",
		"Its replicas of those ranges fall behind. Lower the load or add nodes, and stop no other node.",
		func(m NodeStatus) bool { return m.IsDisconnected && m.IsOverloaded() },
	},
	{
		"replicas_lack_space", SeverityError, "with replicas that lack the space to catch up",
		"They count toward no majority. Delete files, free space on its disk, or add a node, and stop no other node.",
		func(m NodeStatus) bool { return m.LacksReplicaSpace },
	},
	{
		"node_full", SeverityError, "full",
		"Large writes to its ranges fail with ENOSPC. Delete files, free space on its disk, or add a node.",
		func(m NodeStatus) bool {
			return m.IsLive() && isFull(m.CapacityBytes, m.AvailableBytes)
		},
	},
	{
		"engine_device_full", SeverityError, "with a full engine device",
		"Writes to its ranges fail with ENOSPC. Delete files, free space on the device of --engine-directory, or add a node.",
		func(m NodeStatus) bool {
			return m.IsLive() && isFull(m.EngineCapacityBytes, m.EngineAvailableBytes)
		},
	},
	{
		"writes_refused", SeverityError, "reporting large writes that fail for lack of space",
		"They exceed the available space, and get ENOSPC. Delete files, or add a node.",
		// node_full says the same of a full node.
		func(m NodeStatus) bool { return m.HasRefusedWrite && !isFull(m.CapacityBytes, m.AvailableBytes) },
	},
	{
		"drive_stalled", SeverityError, "with a stalled data drive",
		"Its copies of file bytes can be neither read nor written. Check the drive, and stop no other node.",
		func(m NodeStatus) bool { return m.IsDriveStalled },
	},
	{
		"disk_slow", SeverityError, "with a slow disk",
		"Its syncs are far slower than those of its peers, so it leads no range. Check the disk, or run 'nereid node decommission ADDRESS'.",
		// Syncs also wait for a saturated processor. A saturated disk is no excuse, because a faulty one saturates first.
		func(m NodeStatus) bool {
			return m.IsDiskSlow && m.SaturatedResource != "processor" && m.MarkerFailure == ""
		},
	},
	{
		"clock_skewed", SeverityError, "with a skewed clock",
		"It leads no range until its clock agrees with those of its peers. Synchronize the clock with NTP.",
		func(m NodeStatus) bool { return m.IsClockSkewed },
	},
	{
		"node_nearly_full", SeverityWarning, "with under 10% of the space available",
		"Delete files, free space on its disk, or add a node.",
		func(m NodeStatus) bool {
			return m.IsLive() && isNearlyFull(m.CapacityBytes, m.AvailableBytes)
		},
	},
	{
		"engine_device_nearly_full", SeverityWarning, "with under 10% of the engine device available",
		"Delete small files, free space on the device of --engine-directory, or add a node.",
		func(m NodeStatus) bool {
			return m.IsLive() && isNearlyFull(m.EngineCapacityBytes, m.EngineAvailableBytes)
		},
	},
	{
		"replicas_incomplete", SeverityError, "with replicas that have lost rows",
		"The rows are being copied from other replicas. Check the disk. If this lasts while all nodes run, no complete replica remains: see 'nereid node recover'.",
		func(m NodeStatus) bool { return m.IncompleteReplicaCount > 0 },
	},
	{
		"chunks_damaged", SeverityError, "with chunks that the disk has lost or corrupted",
		"They are being restored from other nodes. Check the disk, and stop no other node.",
		func(m NodeStatus) bool { return m.HasDamagedChunks },
	},
	{
		"links_relayed", SeverityWarning, "reaching some peers only through another node",
		"The failure of that node could cut them off. Check the network and the MTU between them; the log names the peers.",
		func(m NodeStatus) bool { return m.RelayedPeerCount > 0 && !m.IsOverloaded() },
	},
	{
		"checksum_failures", SeverityWarning, "with checksum failures since the last start",
		"Corrupt bytes are replaced from other replicas. Check the disk, and run 'nereid fsck' to verify every file.",
		func(m NodeStatus) bool { return m.ChecksumFailureCount > 0 },
	},
	{
		"stale_store_kept", SeverityWarning, "with a stale-ID store that may hold writes which the cluster lacks",
		"An earlier release has retired them. To continue from them, see 'Stores that an earlier release retired' in docs/backups.md. " +
			"If the cluster serves the files that you expect, delete them to free their space.",
		func(m NodeStatus) bool { return m.HasDivergedStore },
	},
	{
		"node_drained", SeverityWarning, "drained",
		"After the maintenance, start the node if it is down and run 'nereid node resume ADDRESS'.",
		// A lost node cannot be resumed if a new disk has replaced it, and its replicas are being rebuilt in any case.
		func(m NodeStatus) bool { return m.Mode == "drained" && m.Liveness != "lost" },
	},
	{
		"node_decommissioning", SeverityWarning, "being decommissioned",
		"Keep it running until its replicas have moved. 'nereid node decommission ADDRESS' shows the progress.",
		func(m NodeStatus) bool { return m.Mode == "decommissioned" && m.ReplicaCount > 0 },
	},
	{
		"node_decommissioned", SeverityWarning, "decommissioned and empty",
		"Stop the node process once 'nereid node decommission ADDRESS' has succeeded. It then leaves this list.",
		func(m NodeStatus) bool { return m.Mode == "decommissioned" && m.ReplicaCount == 0 },
	},
}

var lostNodeCheck = nodeCheck{
	kind: "node_lost", severity: SeverityWarning, description: "lost, with every replica rebuilt elsewhere",
	action: "Start it again to restore the capacity, or remove it with 'nereid node decommission ADDRESS'.",
}

func (c nodeCheck) buildProblems(status *Status, addresses []string) []Problem {
	if len(addresses) == 0 {
		return nil
	}
	action := strings.ReplaceAll(c.action, "REBUILD", status.describeRebuild())
	if len(addresses) == 1 {
		action = strings.ReplaceAll(action, "ADDRESS", addresses[0])
	}
	summary := fmt.Sprintf("%s %s: %s", FormatCount(len(addresses), "node"), c.description, formatNames(addresses))
	return []Problem{{c.kind, c.severity, summary, action, addresses}}
}

func findProblems(status *Status) []Problem {
	problems := append(findUnavailableRanges(status), findFailedDomains(status)...)
	problems = append(problems, findFencedStores(status)...)
	problems = append(problems, findMarkerFailures(status)...)
	problems = append(problems, findOverloadedNodes(status)...)
	for _, check := range nodeChecks {
		isAffected := func(m NodeStatus) bool { return check.isAffected(m) && !status.isFenced(m.ID) }
		problems = append(problems, check.buildProblems(status, listAddresses(status, isAffected))...)
	}
	problems = append(problems, findUnderReplicatedRanges(status)...)
	problems = append(problems, findDegradedChunks(status)...)
	problems = append(problems, findSealedRanges(status)...)
	problems = append(problems, findSnapshotProblems(status)...)
	problems = append(problems, findStalledClients(status)...)
	problems = append(problems, findSharedDomains(status)...)
	problems = append(problems, lostNodeCheck.buildProblems(status, status.LostAddresses)...)
	slices.SortStableFunc(problems, func(a, b Problem) int {
		return slices.Index(severityOrder, a.Severity) - slices.Index(severityOrder, b.Severity)
	})
	return problems
}

func findMarkerFailures(status *Status) []Problem {
	hasFailure := func(m NodeStatus) bool { return m.MarkerFailure != "" }
	index := slices.IndexFunc(status.Nodes, hasFailure)
	if index < 0 {
		return nil
	}
	action := fmt.Sprintf("It acknowledges no write, and continues by itself once it can write there. %s reports %q. "+
		"Check that disk, or start the node with another --marker-directory, and stop no other node.", status.Nodes[index].Address, status.Nodes[index].MarkerFailure)
	check := nodeCheck{kind: "marker_failed", severity: SeverityError, description: "with a stalled or failing marker directory"}
	problems := check.buildProblems(status, listAddresses(status, hasFailure))
	problems[0].Action = action // The path in action must not be searched for placeholders.
	return problems
}

func findStalledClients(status *Status) []Problem {
	if len(status.StalledClients) == 0 {
		return nil
	}
	summary := fmt.Sprintf("%s unable to register open files: %s", FormatCount(len(status.StalledClients), "client"), formatNames(status.StalledClients))
	action := "If those files or their neighbors are deleted, their space returns late. The log of the client has the cause."
	return []Problem{{"reclamation_delayed", SeverityWarning, summary, action, []string{}}}
}

func findUnavailableRanges(status *Status) []Problem {
	if status.UnavailableRangeCount == 0 {
		return []Problem{}
	}
	nodes, isNeeded := status.indexNodes(), map[ID]bool{}
	for _, r := range status.Ranges {
		if r.Leader == 0 && !r.HasMajority(func(voter ID) bool { return nodes[voter].IsVoting() }) {
			for _, voter := range r.Voters {
				isNeeded[voter] = !nodes[voter].IsVoting()
			}
		}
	}
	addresses := listAddresses(status, func(m NodeStatus) bool { return isNeeded[m.ID] })
	action := "An election takes a few seconds. If this persists, check the network between the nodes, and their logs."
	if len(status.Overloads) > 0 {
		action = "Elections take longer on overloaded nodes. Lower the load, or add nodes."
	}
	if fenced := findFencedStores(status); len(fenced) > 0 {
		action = "Start the nodes that are down, and follow the advice on the fenced stores. Keep all data directories."
		addresses = slices.Compact(slices.Sorted(slices.Values(append(addresses, fenced[0].Addresses...))))
	} else if len(addresses) > 0 {
		action = fmt.Sprintf("Start or reconnect %s. Keep their data directories. If their data is lost for good, 'nereid node recover NODE...' shows the last resort.", formatNames(addresses))
	}
	summary := FormatCount(status.UnavailableRangeCount, "range") + " without a leader or a majority: calls that need them fail with EIO"
	return []Problem{{"ranges_unavailable", SeverityCritical, summary, action, addresses}}
}

func countVoters(r RangeStatus, nodes map[ID]NodeStatus, isCounted func(NodeStatus) bool) (count int) {
	for _, voter := range r.Voters {
		if isCounted(nodes[voter]) {
			count++
		}
	}
	return count
}

func countLiveVoters(r RangeStatus, nodes map[ID]NodeStatus) int {
	return countVoters(r, nodes, NodeStatus.IsVoting)
}

func listAddresses(status *Status, isListed func(NodeStatus) bool) []string {
	addresses := []string{}
	for _, node := range status.Nodes {
		if isListed(node) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func formatNames(names []string) string {
	if len(names) <= maxSummaryNameCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxSummaryNameCount], ", "), len(names)-maxSummaryNameCount)
}

// FormatCount returns a text such as "1 node" or "1,000 nodes".
func FormatCount(count int, noun string) string {
	return humanize.Comma(int64(count)) + " " + english.PluralWord(count, noun, "")
}

// isFull is false if capacityBytes is 0, which means that the device is unknown or absent.
func isFull(capacityBytes, availableBytes uint64) bool {
	return capacityBytes > 0 && availableBytes < fullThresholdBytes
}

func isNearlyFull(capacityBytes, availableBytes uint64) bool {
	return availableBytes >= fullThresholdBytes && availableBytes < capacityBytes/nearlyFullDivisor
}
