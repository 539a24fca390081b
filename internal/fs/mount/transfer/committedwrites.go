package transfer

// The guard of a killed mount acknowledges the remaining requests of each long write that has been committed.

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

const opcodeWrite = 16

// CreateGuardFile returns the argument of NewFinisher, which the Service closes. It must precede the first request.
func (s *Service) CreateGuardFile() (*os.File, error) {
	descriptor, err := unix.MemfdCreate("committed writes", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the memfd of the committed writes: %w", err)
	}
	s.longWrites.guardFile = os.NewFile(uintptr(descriptor), "committed writes")
	return s.longWrites.guardFile, nil
}

// recordCommit precedes the reply to the first request of the long write of threadID.
func (t *longWriteTable) recordCommit(threadID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if write := t.calls[threadID]; write != nil {
		write.isCommitted = true
		t.writeGuardFileLocked()
	}
}

// writeGuardFileLocked can be interrupted, because the ID of a call that has returned matches no other.
func (t *longWriteTable) writeGuardFileLocked() {
	var ids []caller.WriteID
	for _, write := range t.calls {
		if write.isCommitted {
			ids = append(ids, write.call.GetWriteID())
		}
	}
	content, _ := binary.Append(nil, binary.NativeEndian, ids) // Their size is fixed.
	// A failure affects only a later kill.
	_, _ = t.guardFile.WriteAt(content, 0)
	_ = t.guardFile.Truncate(int64(len(content)))
}

// finisher implements fusedev.CallFinisher.
type finisher struct {
	inspector *caller.Inspector
	writes    []caller.WriteID
}

// NewFinisher returns the part of a guard that lets the committed writes return their length. file is the result of CreateGuardFile.
func NewFinisher(file *os.File) fusedev.CallFinisher {
	f := &finisher{inspector: caller.NewInspector(caller.RequestLimits{})}
	for reader := io.NewSectionReader(file, 0, math.MaxInt64); ; {
		var id caller.WriteID
		if binary.Read(reader, binary.NativeEndian, &id) != nil {
			return f
		}
		f.writes = append(f.writes, id)
	}
}

func (f *finisher) TakeRequest(device fusedev.Device, header *fuse.InHeader, request []byte) bool {
	isCommitted := header.Opcode == opcodeWrite && slices.ContainsFunc(f.writes, func(id caller.WriteID) bool {
		return id.ThreadID == header.Pid && f.inspector.IsWriteInProgress(id)
	})
	if isCommitted {
		_ = device.AnswerWrite((*fuse.WriteIn)(unsafe.Pointer(&request[0]))) // After a resend, the request arrives again.
	}
	return isCommitted
}

func (f *finisher) FinishCalls(func() func()) {
	for slices.ContainsFunc(f.writes, f.inspector.IsWriteInProgress) {
		time.Sleep(longWritePollInterval)
	}
}
