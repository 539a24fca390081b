package caller

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const yamaScopePath = "/proc/sys/kernel/yama/ptrace_scope"

// HasCapability reports whether this process has a CAP_* capability in its effective set.
func HasCapability(capability int) bool {
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var sets [2]unix.CapUserData
	return unix.Capget(&header, &sets[0]) == nil && sets[capability/32].Effective&(1<<(capability%32)) != 0
}

// CheckPrivileges returns an error if this process may not inspect other
// processes of its own user or, with includesOtherUsers, of every user. A test
// cannot show this, because a process may always inspect its own threads.
func CheckPrivileges(includesOtherUsers bool) error {
	content, err := os.ReadFile(yamaScopePath)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	switch scope := strings.TrimSpace(string(content)); {
	case scope == "3":
		return fmt.Errorf("%s is 3, which forbids all inspection", yamaScopePath)
	case (scope == "1" || scope == "2") && !HasCapability(unix.CAP_SYS_PTRACE):
		return fmt.Errorf("%s is %s and the process lacks CAP_SYS_PTRACE", yamaScopePath, scope)
	case includesOtherUsers && !HasCapability(unix.CAP_SYS_PTRACE):
		return errors.New("the process lacks CAP_SYS_PTRACE")
	case includesOtherUsers && !HasCapability(unix.CAP_DAC_READ_SEARCH) && !HasCapability(unix.CAP_DAC_OVERRIDE):
		return errors.New("the process lacks CAP_DAC_READ_SEARCH")
	}
	return nil
}
