package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const overloadAdvice = "Calls wait in a queue and become slower. Lower the load, or add nodes."

// Overload describes the nodes on which one resource is saturated.
type Overload struct {
	// Resource is "processor", "disk" or "network".
	Resource string `json:"resource"`
	// Addresses begins with the node that has MaxQueueDelaySeconds.
	Addresses            []string `json:"addresses"`
	MaxQueueDelaySeconds float64  `json:"max_queue_delay_seconds"`
}

// String names the resource and the most delayed nodes.
func (o Overload) String() string {
	delay := time.Duration(o.MaxQueueDelaySeconds * float64(time.Second)).Round(time.Millisecond)
	return fmt.Sprintf("%s overloaded, with a saturated %s and queues of up to %v: %s", FormatCount(len(o.Addresses), "node"), o.Resource, delay, formatNames(o.Addresses))
}

// findOverloads returns one entry for each saturated resource, the longest queue first.
func findOverloads(nodes []NodeStatus) []Overload {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(m NodeStatus) bool { return !m.IsOverloaded() })
	slices.SortStableFunc(nodes, func(a, b NodeStatus) int { return cmp.Compare(b.QueueDelaySeconds, a.QueueDelaySeconds) })
	overloads := []Overload{}
	for _, node := range nodes {
		index := slices.IndexFunc(overloads, func(o Overload) bool { return o.Resource == node.SaturatedResource })
		if index < 0 {
			index, overloads = len(overloads), append(overloads, Overload{Resource: node.SaturatedResource, MaxQueueDelaySeconds: node.QueueDelaySeconds})
		}
		overloads[index].Addresses = append(overloads[index].Addresses, node.Address)
	}
	return overloads
}

func findOverloadedNodes(status *Status) (problems []Problem) {
	for _, overload := range status.Overloads {
		problems = append(problems, Problem{"node_overloaded", SeverityWarning, overload.String(), overloadAdvice, overload.Addresses})
	}
	return problems
}
