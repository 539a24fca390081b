//go:build !amd64

package caller

var compatCheckingCalls map[int64]checkingCall

// translateCompatCall changes nothing, so the arguments of a 32-bit call stay unknown.
func translateCompatCall(call systemCall) systemCall { return call }
