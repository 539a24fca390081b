package caller

import (
	"errors"
	"fmt"
	"os"
	"strings"
)

const yamaScopePath = "/proc/sys/kernel/yama/ptrace_scope"

// CheckPtraceScope returns an error if even CAP_SYS_PTRACE does not permit the inspection of
// other processes. A self-test cannot show this, because a process may always inspect its own threads.
func CheckPtraceScope() error {
	content, err := os.ReadFile(yamaScopePath)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if strings.TrimSpace(string(content)) == "3" {
		return fmt.Errorf("%s is 3, which forbids the inspection of callers: a mount needs 2 or less", yamaScopePath)
	}
	return nil
}
