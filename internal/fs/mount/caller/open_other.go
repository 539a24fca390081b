//go:build !amd64

package caller

// These match no thread: newer architectures have only openat(2) and renameat(2).
const (
	systemCallOpen   = -2
	systemCallRename = -3
	systemCallStat   = -4
	systemCallLstat  = -5
	systemCallAccess = -6
	systemCallDup2   = -7
)

var legacyPermissionOnlyCalls, legacyUncheckedTargetCalls, legacyOtherPathCalls []int64
