package flowcontrol

import (
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

// The methods of a Receiver.
var (
	MethodRequestCredit = rpc.Method{ID: 37, Name: "request credit", Class: rpc.ClassRequest, IsTransfer: true, MinimumRole: certificate.RoleWorker}
	methodReturnCredit  = rpc.Method{ID: 38, Name: "return credit", Class: rpc.ClassRequest, MinimumRole: certificate.RoleWorker}
	methodGetPressure   = rpc.Method{ID: 39, Name: "get pressure", Class: rpc.ClassRequest}
)
