//go:build !amd64

package caller

// translateCompatCall changes nothing, so the arguments of a 32-bit call stay unknown.
func translateCompatCall(call systemCall) systemCall { return call }
