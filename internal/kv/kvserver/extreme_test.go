package kvserver_test

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nereidfs/nereid/internal/cluster/access"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	// callerID owns every small ID, so a read-only caller's requests pass authorization.
	callerID = 1
	// maxMessageDepth exceeds the nesting of every field that a node evaluates.
	maxMessageDepth = 8
)

// requestGenerator fills any message. Most fields are absent or ordinary, so that the extreme ones pass validation.
type requestGenerator struct {
	*rand.Rand
	group uint64
}

func drawElement[T any](g requestGenerator, elements ...T) T { return elements[g.IntN(len(elements))] }

func (g requestGenerator) drawInteger(field protoreflect.FieldDescriptor) int64 {
	now, name := time.Now().UnixNano(), []byte(field.Name())
	switch {
	case g.IntN(8) == 0:
		return drawElement[int64](g, -1, math.MinInt64, math.MaxInt64, math.MaxInt64-1, math.MaxInt32, math.MaxUint32, 3<<61, now+int64(time.Hour))
	case bytes.HasSuffix(name, []byte("group")):
		return int64(drawElement(g, g.group, g.group, g.group, g.group, getGroup(1)))
	case bytes.HasSuffix(name, []byte("timestamp")):
		return now
	}
	return g.Int64N(4)
}

func (g requestGenerator) drawScalar(field protoreflect.FieldDescriptor) protoreflect.Value {
	switch integer := g.drawInteger(field); field.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(g.IntN(4) == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(field.Enum().Values().Get(g.IntN(field.Enum().Values().Len())).Number())
	case protoreflect.BytesKind:
		extentKey := wire.AppendOffset(append(wire.ExtentPrefix(testKey), drawElement[byte](g, 'i', 's')), integer)
		return protoreflect.ValueOfBytes(drawElement(g, testKey, testKey, testKey, testKey[:1], nil, extentKey, bytes.Repeat([]byte{0xff}, wire.MaxKeySize)))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(string(testKey))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOfUint32(uint32(integer))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOfUint64(uint64(integer))
	default:
		return protoreflect.ValueOfInt64(integer)
	}
}

func (g requestGenerator) fillMessage(message protoreflect.Message, depth int) {
	fields := message.Descriptor().Fields()
	for _, index := range g.Perm(fields.Len()) {
		field := fields.Get(index)
		isOptional := field.IsList() || field.Message() != nil
		switch oneof := field.ContainingOneof(); {
		case depth == maxMessageDepth || isOptional && g.IntN(2) == 0 || oneof != nil && message.WhichOneof(oneof) != nil:
		case field.IsList():
			for list := message.Mutable(field).List(); list.Len() == 0 || g.IntN(3) == 0; {
				if field.Message() != nil {
					g.fillMessage(list.AppendMutable().Message(), depth+1)
				} else {
					list.Append(g.drawScalar(field))
				}
			}
		case field.Message() != nil:
			g.fillMessage(message.Mutable(field).Message(), depth+1)
		default:
			message.Set(field, g.drawScalar(field))
		}
	}
}

type generatedRequest interface {
	rpc.Message
	ProtoReflect() protoreflect.Message
}

func (g requestGenerator) generateRequest() (rpc.Method, rpc.Message) {
	type call struct {
		method  rpc.Method
		request generatedRequest
	}
	drawn := call{kvclient.MethodExecute, &wire.RangeRequest{}}
	switch g.IntN(6) {
	case 0:
		drawn = drawElement(g,
			call{kvclient.MethodLocate, &wire.LocateRequest{}}, call{kvclient.MethodPollRecalls, &wire.RecallRequest{}},
			call{payloadclient.MethodFetch, &wire.FetchPayloadRequest{}}, call{payloadclient.MethodInventory, &wire.PayloadInventoryRequest{}},
			call{logclient.MethodAppendLogs, &wire.AppendLogsRequest{}}, call{logclient.MethodFenceLog, &wire.ReadLogsRequest{}})
	case 1, 2:
		// A whole random transaction is rarely valid.
		operation := &wire.Operation{}
		g.fillMessage(operation.ProtoReflect(), 0)
		operation.Group, operation.Conditions, operation.Guards = g.group, nil, nil
		return drawn.method, &wire.RangeRequest{Group: g.group, Body: &wire.RangeRequest_Transaction{Transaction: &wire.Transaction{AnchorGroup: g.group, Operations: []*wire.Operation{operation}}}}
	}
	g.fillMessage(drawn.request.ProtoReflect(), 0)
	if request, isRangeRequest := drawn.request.(*wire.RangeRequest); isRangeRequest {
		request.ObservedCommand = nil // The node would refuse the request for that alone.
	}
	return drawn.method, drawn.request
}

// FuzzExtremeRequests sends every node the well-formed requests that a role may send, and expects that the cluster still serves.
func FuzzExtremeRequests(f *testing.F) {
	roles := []certificate.Role{certificate.RoleReadOnly, certificate.RoleWorker, certificate.RoleAdmin, certificate.RoleNode}
	for seed := range uint64(2 * len(roles)) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
			generator, caller := requestGenerator{rand.New(rand.NewPCG(seed, 0)), getGroup(0)}, certificate.Identity{ID: callerID, Role: roles[seed%uint64(len(roles))]}
			client := cluster.NewClient()
			requireCommit(t, client, newAddition(0, 7), kvclient.WriteExtent(getGroup(0), testKey, &wire.WriteExtent{Extent: &wire.Extent{Length: 3, Data: testKey}}))
			acceptedCount := 0
			// Every new field of a message changes the draws, and with them the share of valid requests.
			for requestCount := 0; requestCount < 400 || acceptedCount <= 20 && requestCount < 2000; requestCount++ {
				method, request := generator.generateRequest()
				if !caller.Role.Includes(method.MinimumRole) || access.AuthorizeCall(caller, request) != nil {
					continue
				}
				for _, address := range cluster.ListAddresses() {
					ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
					response := &wire.RangeResponse{}
					if _, err := cluster.Admin.Call(ctx, address, method, request, response, nil); err == nil && method == kvclient.MethodExecute && response.Error == nil {
						acceptedCount++
					}
					cancel()
				}
			}
			require.Greater(t, acceptedCount, 20, "valid requests of the role %s", caller.Role)
			if caller.Role == certificate.RoleReadOnly {
				require.EqualValues(t, 8, requireCommit(t, client, newAddition(0, 1).WithReturnedValue()).Values[0].GetField(0))
			}
			// Other roles may damage the groups that they name, but no other.
			for _, group := range []uint64{getGroup(0) + 1, getGroup(1) + 1} {
				outcome := requireCommit(t, cluster.NewClient(), kvclient.Update(group, testKey, kvclient.SetFieldToTimestamp(0)))
				require.WithinDuration(t, time.Now(), time.Unix(0, outcome.Timestamp), maxTimeError)
			}
		})
	})
}
