package caller

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// maxCachedFileCount bounds the /proc descriptors that an Inspector keeps open.
const maxCachedFileCount = 512

// ErrNotInspectable reports that the system call behind a request cannot be
// determined, and that no later request of that call will be inspectable either.
var ErrNotInspectable = errors.New("caller is not inspectable")

func ignoreNotInspectable(err error) error {
	if errors.Is(err, ErrNotInspectable) {
		return nil
	}
	return err
}

// threadFile names a file in the /proc directory of one thread.
type threadFile struct {
	threadID uint32
	name     string
}

func (f threadFile) getPath() string {
	// /proc/TID/io sums the whole process; only the task directory is per thread.
	return fmt.Sprintf("/proc/%d/task/%d/%s", f.threadID, f.threadID, f.name)
}

// Inspector reads the state of blocked threads. It is safe for concurrent use.
type Inspector struct {
	limits RequestLimits

	mutex sync.Mutex
	// descriptors holds the open /proc files that no goroutine is reading.
	descriptors map[threadFile]int
}

// NewInspector returns an Inspector for the requests of a connection with limits. It must be closed.
func NewInspector(limits RequestLimits) *Inspector {
	return &Inspector{limits: limits, descriptors: make(map[threadFile]int)}
}

// GetLimits returns the argument of NewInspector.
func (i *Inspector) GetLimits() RequestLimits { return i.limits }

// Close closes the cached descriptors. No other call may be in progress.
func (i *Inspector) Close() {
	for _, descriptor := range i.descriptors {
		_ = unix.Close(descriptor)
	}
	clear(i.descriptors)
}

// readCachedFile reads file into buffer through a cached descriptor, which costs
// a fraction of an open in /proc.
func (i *Inspector) readCachedFile(file threadFile, buffer []byte) ([]byte, error) {
	if descriptor, isCached := i.takeDescriptor(file); isCached {
		// A descriptor stays bound to the thread that it was opened for, so it
		// fails if that thread has exited and its ID has been reused.
		if content, err := i.readAndCache(file, descriptor, buffer); err == nil {
			return content, nil
		}
	}
	descriptor, err := unix.Open(file.getPath(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, classifyError(file.getPath(), err)
	}
	return i.readAndCache(file, descriptor, buffer)
}

func (i *Inspector) takeDescriptor(file threadFile) (int, bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	descriptor, isCached := i.descriptors[file]
	delete(i.descriptors, file)
	return descriptor, isCached
}

func (i *Inspector) readAndCache(file threadFile, descriptor int, buffer []byte) ([]byte, error) {
	length, err := unix.Pread(descriptor, buffer, 0)
	if err != nil {
		_ = unix.Close(descriptor)
		return nil, classifyError(file.getPath(), err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if duplicate, isCached := i.descriptors[file]; isCached {
		_ = unix.Close(duplicate)
	} else if len(i.descriptors) >= maxCachedFileCount {
		for evictedFile, evictedDescriptor := range i.descriptors {
			_ = unix.Close(evictedDescriptor)
			delete(i.descriptors, evictedFile)
			break
		}
	}
	i.descriptors[file] = descriptor
	return buffer[:length], nil
}

func readFile(file threadFile) ([]byte, error) {
	content, err := os.ReadFile(file.getPath())
	if err != nil {
		return nil, classifyError(file.getPath(), err)
	}
	return content, nil
}

// classifyError marks the errors that persist for the rest of a call. Any other
// error, such as EMFILE, must fail the call: if a later request of it could be
// inspected, that request would be mistaken for the first.
func classifyError(subject string, err error) error {
	if errors.Is(err, os.ErrPermission) || errors.Is(err, ErrNotInspectable) || errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("%w: %s: %v", ErrNotInspectable, subject, err) //nolint:errorlint // The errno must not reach the caller.
	}
	return fmt.Errorf("inspect %s: %v", subject, err) //nolint:errorlint // The errno must not reach the caller.
}

// findFields returns the fields that follow label on its line of content.
func findFields(content []byte, label string) [][]byte {
	for line := range bytes.Lines(content) {
		if values, hasLabel := bytes.CutPrefix(line, []byte(label)); hasLabel {
			return bytes.Fields(values)
		}
	}
	return nil
}

// findNumber returns the decimal number that follows label in content.
func findNumber(content []byte, label string) (int64, error) {
	fields := findFields(content, label)
	if len(fields) == 0 {
		return 0, fmt.Errorf("no line starts with %q in %q", label, content)
	}
	return strconv.ParseInt(string(fields[0]), 10, 64)
}
