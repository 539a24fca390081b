//go:build !amd64

package caller

// systemCallOpen matches no thread: newer architectures have only openat(2).
const systemCallOpen = -2
