package monitor

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// MaxActivityDuration bounds one measurement.
const MaxActivityDuration = time.Minute

// Activity is the work of a cluster during one interval.
type Activity struct {
	// Time is the end of the interval.
	Time time.Time `json:"time"`
	// NodeCount counts the live nodes that answered, and UnresponsiveNodeCount the live nodes that did not.
	NodeCount             int `json:"node_count"`
	UnresponsiveNodeCount int `json:"silent_node_count"`
	// OmitsErrors says that requests can fail without reaching a node that has answered.
	// The error rates of the cluster and of its operations are then lower bounds, and 0 means unknown.
	OmitsErrors bool `json:"omits_errors"`
	// Overloads describes the start of the interval.
	Overloads []Overload `json:"overloads"`
	Rates
	Operations []OperationActivity `json:"operations"`
	// The lists hold the busiest entries first.
	Nodes   []NodeActivity   `json:"nodes"`
	Ranges  []RangeActivity  `json:"ranges"`
	Clients []ClientActivity `json:"clients"`
}

// RequestRates describes store requests. The latencies are measured inside the nodes.
type RequestRates struct {
	RequestsPerSecond float64 `json:"requests_per_second"`
	ErrorsPerSecond   float64 `json:"errors_per_second"`
	P50Seconds        float64 `json:"p50_seconds"`
	P99Seconds        float64 `json:"p99_seconds"`

	distribution metrics.Distribution
}

// Rates adds the bytes of files, which count once whatever the number of replicas.
type Rates struct {
	RequestRates
	ReadBytesPerSecond    float64 `json:"read_bytes_per_second"`
	WrittenBytesPerSecond float64 `json:"written_bytes_per_second"`
}

// OperationActivity describes one store.RequestKind.
type OperationActivity struct {
	Name string `json:"name"`
	RequestRates
}

// NodeActivity describes one node.
type NodeActivity struct {
	ID      ID     `json:"id"`
	Address string `json:"address"`
	Rates
}

// RangeActivity sums the requests to the replicas of one range.
type RangeActivity struct {
	ID                ID      `json:"id"`
	Space             string  `json:"space"`
	LeaderAddress     string  `json:"leader_address"`
	RequestsPerSecond float64 `json:"requests_per_second"`
}

// ClientActivity describes the network traffic of one client, so its uploads include the copies for each replica.
type ClientActivity struct {
	Name                     string  `json:"name"`
	Host                     string  `json:"host"`
	RequestsPerSecond        float64 `json:"requests_per_second"`
	UploadedBytesPerSecond   float64 `json:"uploaded_bytes_per_second"`
	DownloadedBytesPerSecond float64 `json:"downloaded_bytes_per_second"`
}

// bytesPerRequest weighs requests against bytes in the order of the clients.
const bytesPerRequest = 64 << 10

func (c ClientActivity) getLoad() float64 {
	return c.RequestsPerSecond*bytesPerRequest + c.UploadedBytesPerSecond + c.DownloadedBytesPerSecond
}

// MeasureActivity observes the cluster for interval. It lists every node that answers, and at most rowLimit ranges and clients.
func MeasureActivity(ctx context.Context, client *rpc.Client, addresses []string, interval time.Duration, rowLimit int) (*Activity, error) {
	view, err := FetchBestView(ctx, client, addresses, &wire.ClusterStatusRequest{OmitsRoutes: true})
	if err != nil {
		return nil, err
	}
	liveNodes, liveAddresses := ListLiveNodes(view)
	request := &wire.ActivityRequest{DurationNanoseconds: int64(interval)}
	responses := callNodes[wire.ActivityResponse](ctx, client, liveAddresses, MethodMeasureActivity, request, interval+reportTimeout)
	activity := SumActivity(liveNodes, responses, rowLimit)
	activity.OmitsErrors = view.HasRangeWithoutMajority || activity.UnresponsiveNodeCount > 0
	if activity.NodeCount == 0 {
		return nil, fmt.Errorf("none of %d live nodes reported its activity", len(liveNodes))
	}
	return activity, nil
}

// SumActivity takes the response of each of nodes, or nil.
func SumActivity(nodes []*wire.NodeRecord, responses []*wire.ActivityResponse, rowLimit int) *Activity {
	activity := &Activity{Time: time.Now()}
	addresses := map[uint64]string{}
	var nodesByID []NodeStatus
	for _, record := range nodes {
		addresses[record.NodeId] = QuoteName(record.Address)
		nodesByID = append(nodesByID, NodeStatus{Address: addresses[record.NodeId], Load: buildLoad(record.Pressure)})
	}
	activity.Overloads = findOverloads(nodesByID)
	ranges, clients := map[uint64]RangeActivity{}, map[rpc.ClientID]ClientActivity{}
	for index, response := range responses {
		seconds := time.Duration(response.GetDurationNanoseconds()).Seconds()
		if seconds <= 0 {
			activity.UnresponsiveNodeCount++
			continue
		}
		activity.addNode(NodeActivity{ID: ID(nodes[index].NodeId), Address: addresses[nodes[index].NodeId]}, response, seconds)
		for _, r := range response.Ranges {
			sum := ranges[r.RangeId]
			sum.ID, sum.Space, sum.LeaderAddress = ID(r.RangeId), getSpaceName(r.FirstGroup), cmp.Or(sum.LeaderAddress, addresses[r.LeaderNodeId])
			sum.RequestsPerSecond += float64(r.RequestCount) / seconds
			ranges[r.RangeId] = sum
		}
		for _, c := range response.Clients {
			clientID := rpc.ClientID{Name: c.Name, Host: c.Host}
			sum, isKnown := clients[clientID]
			if !isKnown {
				sum.Name, sum.Host = QuoteName(c.Name), QuoteName(c.Host)
			}
			sum.RequestsPerSecond += float64(c.RequestCount) / seconds
			sum.UploadedBytesPerSecond += float64(c.UploadedBytes) / seconds
			sum.DownloadedBytesPerSecond += float64(c.DownloadedBytes) / seconds
			clients[clientID] = sum
		}
	}
	activity.computeQuantiles()
	for index := range activity.Operations {
		activity.Operations[index].computeQuantiles()
	}
	slices.SortStableFunc(activity.Nodes, func(a, b NodeActivity) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
	activity.Ranges = listBusiest(ranges, rowLimit, func(r RangeActivity) float64 { return r.RequestsPerSecond })
	activity.Clients = listBusiest(clients, rowLimit, ClientActivity.getLoad)
	return activity
}

func (a *Activity) addNode(added NodeActivity, response *wire.ActivityResponse, seconds float64) {
	for _, operation := range response.Operations {
		name := QuoteName(operation.Name)
		index := slices.IndexFunc(a.Operations, func(known OperationActivity) bool { return known.Name == name })
		if index < 0 {
			index, a.Operations = len(a.Operations), append(a.Operations, OperationActivity{Name: name})
		}
		for _, rates := range []*RequestRates{&a.RequestRates, &a.Operations[index].RequestRates, &added.RequestRates} {
			rates.addOperation(operation, seconds)
		}
	}
	added.computeQuantiles()
	added.ReadBytesPerSecond, added.WrittenBytesPerSecond = float64(response.ReadBytes)/seconds, float64(response.WrittenBytes)/seconds
	a.ReadBytesPerSecond += added.ReadBytesPerSecond
	a.WrittenBytesPerSecond += added.WrittenBytesPerSecond
	a.NodeCount, a.Nodes = a.NodeCount+1, append(a.Nodes, added)
}

func (r *RequestRates) addOperation(operation *wire.ActivityResponse_Operation, seconds float64) {
	for index, count := range operation.BucketCounts {
		r.distribution[min(index, metrics.BucketCount-1)] += count
		r.RequestsPerSecond += float64(count) / seconds
	}
	r.ErrorsPerSecond += float64(operation.ErrorCount) / seconds
}

func (r *RequestRates) computeQuantiles() {
	r.P50Seconds, r.P99Seconds = r.distribution.GetQuantile(0.5).Seconds(), r.distribution.GetQuantile(0.99).Seconds()
}

func listBusiest[K comparable, V any](entries map[K]V, limit int, getLoad func(V) float64) []V {
	list := make([]V, 0, len(entries))
	for _, entry := range entries {
		list = append(list, entry)
	}
	slices.SortFunc(list, func(a, b V) int { return cmp.Compare(getLoad(b), getLoad(a)) })
	return list[:min(len(list), limit)]
}
