package namedsnapshot

import (
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

// maxStepRequestBytes admits an interval for each of 200,000 ranges.
const maxStepRequestBytes = 4 << 20

// The methods that every node serves for the coordinator.
var (
	MethodRunStep = rpc.Method{ID: 112, Name: "run snapshot step", Class: rpc.ClassRequest, MinimumRole: certificate.RoleNode, MaxRequestBytes: maxStepRequestBytes}
	// MethodControlBarrier must not queue behind the requests that its barrier delays.
	MethodControlBarrier = rpc.Method{ID: 113, Name: "control snapshot barrier", Class: rpc.ClassControl, MinimumRole: certificate.RoleNode}
)
