package fusedev

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// requiredCapabilities permit mounts, backing files and fanotify; the inspection of callers; and opening nodes by handle.
var requiredCapabilities = []struct {
	number int
	name   string
}{{unix.CAP_SYS_ADMIN, "CAP_SYS_ADMIN"}, {unix.CAP_SYS_PTRACE, "CAP_SYS_PTRACE"}, {unix.CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"}}

// HasCapability reports whether the calling thread has a CAP_* capability in its effective set.
func HasCapability(capability int) bool {
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var sets [2]unix.CapUserData
	return unix.Capget(&header, &sets[0]) == nil && sets[capability/32].Effective&(1<<(capability%32)) != 0
}

// CheckPrivileges returns an error that names what the calling thread lacks to serve a mount.
func CheckPrivileges() error {
	var requiredNames, missingNames []string
	for _, capability := range requiredCapabilities {
		requiredNames = append(requiredNames, capability.name)
		if !HasCapability(capability.number) {
			missingNames = append(missingNames, capability.name)
		}
	}
	if len(missingNames) > 0 {
		return fmt.Errorf("this process lacks %s: run the mount as root, or with the capabilities %s",
			strings.Join(missingNames, ", "), strings.Join(requiredNames, ", "))
	}
	if err := checkUserNamespace(); err != nil {
		return err
	}
	descriptor, err := openDevice()
	if err == nil {
		closeDevice(descriptor)
	}
	return err
}

// checkUserNamespace fails where the capabilities would permit a mount, but no file handle, backing file or fanotify group.
func checkUserNamespace() error {
	const initialNamespaceInode = 0xeffffffd // PROC_USER_INIT_INO
	var status unix.Stat_t
	// A kernel without user namespaces lacks the file.
	if unix.Stat("/proc/self/ns/user", &status) == nil && status.Ino != initialNamespaceInode {
		return errors.New("this process has its capabilities only in a user namespace, as in a rootless container: run the mount as root on the host, and bind it into the container")
	}
	return nil
}

// RaiseSysctl raises the integer sysctl name, such as "fs.fuse.max_pages_limit", to minimum, and logs the change. It never lowers one.
func RaiseSysctl(name string, minimum int, logger *slog.Logger) error {
	path := "/proc/sys/" + strings.ReplaceAll(name, ".", "/")
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	value, err := strconv.Atoi(strings.TrimSpace(string(content)))
	if err != nil || value >= minimum {
		return err
	}
	if err := os.WriteFile(path, []byte(strconv.Itoa(minimum)), 0); err != nil {
		return fmt.Errorf("raise %s from %d to %d: %w", name, value, minimum, err)
	}
	logger.Info("raised a sysctl", "name", name, "old_value", value, "new_value", minimum)
	return nil
}
