package fusedev

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/metrics"
)

// operationNames is indexed by FUSE opcode. An opcode without a name counts as opcode 0.
var operationNames = [...]string{
	0: "other", 1: "lookup", 3: "getattr", 4: "setattr", 5: "readlink", 6: "symlink", 8: "mknod", 9: "mkdir", 10: "unlink",
	11: "rmdir", 12: "rename", 13: "link", 14: "open", opcodeRead: "read", opcodeWrite: "write", 17: "statfs", 18: "release", 20: "fsync",
	21: "setxattr", 22: "getxattr", 23: "listxattr", 24: "removexattr", 25: "flush", 27: "opendir", 28: "readdir", 29: "releasedir",
	30: "fsyncdir", 31: "getlk", 32: "setlk", 33: "setlkw", 34: "access", 35: "create", 39: "ioctl", 43: "fallocate", 45: "rename2", 46: "lseek",
	47: "copy_file_range", 51: "tmpfile", 52: "statx",
}

// GetOperationName returns the name of opcode in metrics and logs.
func GetOperationName(opcode uint32) string { return operationNames[getOperationIndex(opcode)] }

func getOperationIndex(opcode uint32) uint32 {
	if int(opcode) >= len(operationNames) || operationNames[opcode] == "" {
		return 0
	}
	return opcode
}

// faultErrnos are the results that indicate a fault of the cluster, unlike ENOENT or EEXIST.
var faultErrnos = [...]syscall.Errno{syscall.EIO, syscall.ENOSPC}

// requestMetrics measures the FUSE requests of a connection.
type requestMetrics struct {
	operations              [len(operationNames)]metrics.Operation
	faultCounts             [len(faultErrnos)]atomic.Uint64
	readBytes, writtenBytes atomic.Uint64
}

// recordRequest takes the encoded reply, which is empty if the request has none.
func (m *requestMetrics) recordRequest(startTime time.Time, opcode uint32, reply []byte) {
	const headerLength = int(unsafe.Sizeof(fuse.OutHeader{}))
	if len(reply) < headerLength {
		return
	}
	errno := syscall.Errno(-(*fuse.OutHeader)(unsafe.Pointer(&reply[0])).Status)
	m.operations[getOperationIndex(opcode)].RecordCall(startTime, errno != 0)
	switch {
	case errno != 0:
		for index, faultErrno := range faultErrnos {
			if errno == faultErrno {
				m.faultCounts[index].Add(1)
			}
		}
	case opcode == opcodeRead:
		m.readBytes.Add(uint64(len(reply) - headerLength))
	case opcode == opcodeWrite:
		m.writtenBytes.Add(uint64((*fuse.WriteOut)(unsafe.Pointer(&reply[headerLength])).Size))
	}
}

// WriteMetrics writes the metrics of the FUSE requests.
func (c *Connection) WriteMetrics(w metrics.Writer) {
	measured := &c.metrics
	for opcode, name := range operationNames {
		w.WriteOperation("mount_request", "FUSE requests", name, &measured.operations[opcode])
	}
	for index, errno := range faultErrnos {
		w.WriteCounter("mount_faults_total", "FUSE requests that failed because of the cluster.", float64(measured.faultCounts[index].Load()), "errno", unix.ErrnoName(errno))
	}
	w.WriteCounter("mount_read_bytes_total", "Bytes that applications have read.", float64(measured.readBytes.Load()))
	w.WriteCounter("mount_written_bytes_total", "Bytes that applications have written.", float64(measured.writtenBytes.Load()))
}
