package fusedev

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	devicePath = "/dev/fuse"
	// FilesystemSubtype makes the type of a mount "fuse.nereid".
	FilesystemSubtype = "nereid"
)

// Flags restrict a mount. They are passed to the call that creates it, because a
// remount does not reach the copies that have propagated to other mount namespaces.
type Flags struct {
	IsReadOnly       bool
	ForbidsExecution bool
}

// Options describe a connection.
type Options struct {
	// Subtype defaults to FilesystemSubtype.
	Subtype string
	Flags   Flags
	// MaxRequestLength bounds the data of a READ or WRITE request. It is required.
	MaxRequestLength int
	// MaxPageCount bounds the pages that such a request spans, and defaults to those of
	// MaxRequestLength. The kernel silently lowers it to the sysctl fs.fuse.max_pages_limit.
	MaxPageCount int
	// ReadaheadLength, if not 0, replaces the kernel's default of 128 KiB for the page cache.
	ReadaheadLength int
	// SkipsPermissionChecks is for a detached mount, whose files no other process can open.
	SkipsPermissionChecks bool
	// HasHandover lets the guard answer the WRITE requests of a detached mount, which must be writebacks of up to 1 MiB (handover.go).
	HasHandover bool
	// Logger may be nil.
	Logger *slog.Logger
}

// Connection is one mounted FUSE connection. Calls on its files block until it is served.
type Connection struct {
	// Device is valid until Serve returns.
	Device
	options Options
	// mountPoint is empty if the mount is detached.
	mountPoint string
	// device is st_dev of the mount's files.
	device uint64
	// coveredDevice is st_dev of the stale mount beneath this one, or 0.
	coveredDevice uint64
	// detachedRoot is an O_PATH descriptor of a detached mount, and otherwise -1, because it would prevent the unmount.
	detachedRoot int
	// abortFile is opened at once, because the kernel gives the device number of an ended connection to the next one.
	abortFile      *os.File
	buffers        *requestBuffers
	metrics        requestMetrics
	retrievals     retrievalTable
	deferredCopies deferredCopyTable
	// handover is nil without Options.HasHandover.
	handover *handover
	// ended is closed when Serve finds that the kernel has ended the connection.
	ended      chan struct{}
	isRefusing atomic.Bool

	// mutex protects isClosed, and serializes the unmounts.
	mutex    sync.Mutex
	isClosed bool
}

// MountDetached creates a connection whose mount is in no namespace. Only OpenRoot, OpenPath and OpenNode reach it.
func MountDetached(options Options) (*Connection, error) {
	options.Subtype = cmp.Or(options.Subtype, FilesystemSubtype)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	descriptor, err := openDevice()
	if err != nil {
		return nil, err
	}
	c := &Connection{options: options, Device: Device{descriptor}, buffers: newRequestBuffers(options.MaxRequestLength), ended: make(chan struct{})}
	if c.detachedRoot, err = createFUSEMount(descriptor, options); err != nil {
		closeDevice(descriptor)
		return nil, err
	}
	if c.device, err = getDevice(c.detachedRoot, ""); err == nil {
		c.abortFile, err = OpenControlFile(c.device, "abort")
	}
	if err == nil && options.HasHandover {
		c.handover, err = newHandover(c.detachedRoot)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	if options.ReadaheadLength != 0 {
		c.setReadaheadLength()
	}
	return c, nil
}

// setReadaheadLength precedes INIT, which can only lower the length. A container may have a read-only sysfs.
func (c *Connection) setReadaheadLength() {
	path := fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", unix.Major(c.device), unix.Minor(c.device))
	if err := os.WriteFile(path, []byte(strconv.Itoa(c.options.ReadaheadLength>>10)), 0); err != nil {
		c.options.Logger.Info("the kernel keeps its default readahead", "error", err)
	}
}

func createFUSEMount(descriptor int, options Options) (root int, _ error) {
	parameters := map[string]string{
		"source": options.Subtype, "subtype": options.Subtype,
		"fd": strconv.Itoa(descriptor), "rootmode": strconv.FormatInt(unix.S_IFDIR, 8),
		"user_id": strconv.Itoa(os.Geteuid()), "group_id": strconv.Itoa(os.Getegid()),
		"max_read": strconv.Itoa(options.MaxRequestLength), "allow_other": "",
	}
	if !options.SkipsPermissionChecks {
		parameters["default_permissions"] = ""
	}
	// No read updates an access time. Programs that purge files by age look for noatime to learn that.
	attributes := unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV | unix.MOUNT_ATTR_NOATIME
	if options.Flags.IsReadOnly {
		parameters["ro"] = ""
		attributes |= unix.MOUNT_ATTR_RDONLY
	}
	if options.Flags.ForbidsExecution {
		attributes |= unix.MOUNT_ATTR_NOEXEC
	}
	return createMount("fuse", parameters, attributes)
}

// createMount returns an O_PATH descriptor of a new mount that is in no namespace. A parameter with an empty value is a flag.
func createMount(filesystemType string, parameters map[string]string, attributes int) (root int, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("mount a filesystem of type %s: %w", filesystemType, err)
		}
	}()
	configuration, err := unix.Fsopen(filesystemType, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(configuration)
	for name, value := range parameters {
		if value == "" {
			err = unix.FsconfigSetFlag(configuration, name)
		} else {
			err = unix.FsconfigSetString(configuration, name, value)
		}
		if err != nil {
			return -1, fmt.Errorf("parameter %s: %w", name, err)
		}
	}
	if err := unix.FsconfigCreate(configuration); err != nil {
		return -1, err
	}
	return unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, attributes)
}

// Serve passes requests to handler until the connection ends. It then calls
// cancelRequests, waits for the requests, and calls stopUsers, after which no
// goroutine may use the connection except to unmount it. protocol selects the
// capabilities. Its MaxWrite and Logger come from the Options.
func (c *Connection) Serve(handler fuse.RawFileSystem, protocol fuse.MountOptions, cancelRequests, stopUsers func()) {
	newTransport(c, handler, protocol, cancelRequests).serve()
	if err := c.detachCoveredMount(); err != nil {
		c.options.Logger.Warn("cannot remove a stale mount", "error", err)
	}
	stopUsers()
	c.close()
}

func (c *Connection) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	closeDevice(c.descriptor)
	_ = c.abortFile.Close()
	c.handover.close()
	if c.detachedRoot >= 0 {
		_ = unix.Close(c.detachedRoot)
	}
}

// GetDevice returns st_dev of the mount's files.
func (c *Connection) GetDevice() uint64 { return c.device }

// GetMountPoint returns the canonical path at which Mount has attached the connection.
func (c *Connection) GetMountPoint() string { return c.mountPoint }

// GetMaxRequestLength returns Options.MaxRequestLength.
func (c *Connection) GetMaxRequestLength() int { return c.options.MaxRequestLength }

// IsConnected reports whether the kernel has yet to end the connection.
func (c *Connection) IsConnected() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.isClosed {
		if count, err := unix.Poll([]unix.PollFd{{Fd: int32(c.descriptor)}}, 0); !errors.Is(err, unix.EINTR) {
			return count == 0
		}
	}
	return false
}

// RefuseRequests makes every request fail with ENOTCONN, also those in progress. Unlike after Unmount, notifications still work.
func (c *Connection) RefuseRequests() { c.isRefusing.Store(true) }

// Unmount ends the connection, also if it is in use. It fails if the mount point of a live connection no longer leads to it.
func (c *Connection) Unmount() error {
	if err := c.end(); err != nil && c.IsConnected() {
		return err
	}
	// MNT_FORCE ends the connection before it detaches the mount, so Serve may have found that still attached.
	return c.detachCoveredMount()
}

func (c *Connection) end() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.mountPoint == "" {
		return abortConnection(c.abortFile)
	}
	device, err := getDevice(unix.AT_FDCWD, c.mountPoint)
	if err != nil {
		return err
	}
	if device != c.device {
		return fmt.Errorf("mount point %q no longer holds this mount", c.mountPoint)
	}
	return Detach(c.mountPoint)
}

// Abort ends the connection, and leaves its mount stale.
func (c *Connection) Abort() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = abortConnection(c.abortFile) // It fails only if Serve has returned.
}
