package mapping

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// storeBuffer holds one page for FUSE_NOTIFY_STORE, which reads it only once it has the lock of the cached page.
// Until then, the truncation of the buffer cancels the notification. Unlike mprotect, that needs no mmap_lock.
type storeBuffer struct {
	descriptor int
	// memory is only for the kernel, which gets EFAULT where this process would get SIGBUS.
	memory []byte
}

var idleStoreBuffers = make(chan *storeBuffer, maxScanCount)

func acquireStoreBuffer() (*storeBuffer, error) {
	select {
	case buffer := <-idleStoreBuffers:
		return buffer, nil
	default:
	}
	descriptor, err := unix.MemfdCreate("page update", unix.MFD_CLOEXEC|unix.MFD_NOEXEC_SEAL)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	memory, err := unix.Mmap(descriptor, 0, int(pageLength), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), unix.Close(descriptor))
	}
	return &storeBuffer{descriptor, memory}, nil
}

func (b *storeBuffer) setContent(page []byte) error {
	_, err := unix.Pwrite(b.descriptor, page, 0)
	return os.NewSyscallError("pwrite", err)
}

// cancelStores makes memory unreadable until the next setContent.
func (b *storeBuffer) cancelStores() error {
	return os.NewSyscallError("ftruncate", unix.Ftruncate(b.descriptor, 0))
}

func (b *storeBuffer) release() {
	select {
	case idleStoreBuffers <- b:
	default:
		_, _ = unix.Munmap(b.memory), unix.Close(b.descriptor) // Only wrong arguments fail.
	}
}
