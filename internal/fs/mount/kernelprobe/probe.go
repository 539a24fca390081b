package kernelprobe

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/mapping"
)

// Behavior describes the running kernel.
type Behavior struct {
	// MaxPageCount is the part of the argument of Run that the kernel grants as max_pages.
	MaxPageCount int
	// AdvancesRingOffset reports that an io_uring call advances its offset, and so the file position.
	// AdvancesDirectRingOffset reports the same with O_DIRECT. Both are false if this process may not use io_uring.
	AdvancesRingOffset, AdvancesDirectRingOffset bool
	// RaisesSize reports that Connection.RaiseSize works.
	RaisesSize bool
	// MarksPrivilegeRemoval reports that a request says whether it must clear the set-ID bits (FUSE_HANDLE_KILLPRIV_V2).
	MarksPrivilegeRemoval bool
	// HasMappingInodes reports that package mapping works.
	HasMappingInodes bool
	// DetachesOnLookupError reports that a failed lookup detaches a cached name.
	DetachesOnLookupError bool
}

// CheckRequirements names what a mount needs and the kernel lacks. A version number would not tell, because distributions backport.
func (b Behavior) CheckRequirements() error {
	switch {
	case !b.RaisesSize:
		return errors.New("this kernel does not raise a cached file size on FUSE_NOTIFY_STORE, so sendfile and asynchronous reads would end early")
	case !b.MarksPrivilegeRemoval:
		return errors.New("this kernel lacks FUSE_HANDLE_KILLPRIV_V2, so a truncation would keep the set-user-ID bit")
	default:
		return nil
	}
}

// Run probes the kernel with a connection that asks for maxPageCount pages in a request.
func Run(maxPageCount int, logger *slog.Logger) (behavior Behavior, _ error) {
	// fusedev.RunIsolated depends on this call, and so do the probes.
	if err := unix.CloseRange(math.MaxUint32, math.MaxUint32, 0); err != nil {
		return behavior, fmt.Errorf("a mount needs close_range: %w", err)
	}
	limits := caller.RequestLimits{MaxLength: maxPageCount * os.Getpagesize(), MaxPageCount: maxPageCount}
	connection, err := fusedev.MountDetached(fusedev.Options{
		Subtype: fusedev.FilesystemSubtype + "-self-test", MaxRequestLength: limits.MaxLength, MaxPageCount: maxPageCount, Logger: logger,
	})
	if err != nil {
		return behavior, err
	}
	caller.RecordMount(connection.GetDevice())
	served := newFileSystem(connection, caller.NewInspector(limits))
	var serving sync.WaitGroup
	serving.Go(func() {
		protocol := fuse.MountOptions{ExtraCapabilities: fuse.CAP_HANDLE_KILLPRIV_V2, MaxStackDepth: 1}
		connection.Serve(served, protocol, func() {}, served.inspector.Close)
	})
	probeError := fusedev.RunIsolated(func() error { return runProbes(served, &behavior) })
	if probeError == nil {
		behavior.HasMappingInodes, probeError = mapping.ProbeSupport(connection)
	}
	if err := connection.Unmount(); err != nil {
		return behavior, errors.Join(probeError, err)
	}
	serving.Wait()
	if probeError != nil {
		return behavior, fmt.Errorf("self-test: %w", probeError)
	}
	return behavior, nil
}

// prober makes the system calls of the probes, each of which sets a part of behavior.
type prober struct {
	served     *fileSystem
	descriptor int
	behavior   *Behavior
}

func runProbes(served *fileSystem, behavior *Behavior) error {
	descriptor, err := served.connection.OpenPath(fileName, unix.O_RDWR)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	p := prober{served, descriptor, behavior}
	// probeRingOffsets needs the cached size that probeSizes leaves, and probeLookupError can remove the name.
	for _, probe := range []func() error{p.probePrivilegeRemoval, p.probeInspection, p.probePageCount, p.probeSizes, p.probeRingOffsets, p.probeLookupError} {
		if err := probe(); err != nil {
			return err
		}
	}
	return nil
}

func (p prober) probePrivilegeRemoval() error {
	err := unix.Fchown(p.descriptor, os.Geteuid(), -1)
	p.behavior.MarksPrivilegeRemoval = p.served.lastChangeFlags.Load()&fuse.FATTR_KILL_SUIDGID != 0
	return err
}

func (p prober) probeInspection() error {
	if _, err := unix.Write(p.descriptor, []byte(writtenData)); err != nil {
		return err
	}
	if err := *p.served.inspectionError.Load(); err != nil {
		return fmt.Errorf("cannot inspect callers, which needs the /proc of this PID namespace and process_vm_readv: %w", err)
	}
	return nil
}

// probePageCount repeats one short segment, because the kernel allocates every page of the buffer.
func (p prober) probePageCount() error {
	const segmentCount = 1024
	pageCount := p.served.inspector.GetLimits().MaxPageCount/segmentCount + 1
	segment, err := unix.Mmap(-1, 0, pageCount*os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	_, err = unix.Preadv(p.descriptor, slices.Repeat([][]byte{segment}, segmentCount), 0)
	p.behavior.MaxPageCount = int(p.served.lastReadLength.Load()) / os.Getpagesize()
	return errors.Join(err, unix.Munmap(segment))
}

func (p prober) probeSizes() error {
	var status unix.Statx_t
	err := errors.Join(unix.Fsync(p.descriptor), unix.Statx(p.descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status))
	p.behavior.RaisesSize = status.Size == raisedSize
	return err
}

func (p prober) probeRingOffsets() error {
	p.behavior.AdvancesRingOffset = p.advancesPosition()
	if _, err := unix.FcntlInt(uintptr(p.descriptor), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return err
	}
	p.behavior.AdvancesDirectRingOffset = p.advancesPosition()
	return nil
}

func (p prober) advancesPosition() bool {
	if _, err := unix.Seek(p.descriptor, 0, unix.SEEK_SET); err != nil || readByteThroughRing(p.descriptor) != nil {
		return false
	}
	position, _ := unix.Seek(p.descriptor, 0, unix.SEEK_CUR)
	return position == 1
}

func (p prober) probeLookupError() error {
	p.served.failsLookups.Store(true)
	_, _ = p.served.connection.OpenPath(fileName, unix.O_PATH) // It fails.
	path, err := os.Readlink(fmt.Sprintf("/proc/thread-self/fd/%d", p.descriptor))
	p.behavior.DetachesOnLookupError = strings.HasSuffix(path, " (deleted)")
	return err
}
