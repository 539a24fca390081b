package fusedev

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCapabilitiesOfUserNamespaceAreRefused(t *testing.T) {
	const childVariable = "NEREID_TEST_IN_USER_NAMESPACE"
	if os.Getenv(childVariable) != "" {
		require.ErrorContains(t, CheckPrivileges(), "only in a user namespace")
		return
	}
	requirePrivileges(t)
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stdout = append(os.Environ(), childVariable+"=1"), t.Output()
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}}
	if err := child.Start(); err != nil {
		t.Skip("needs a user namespace: ", err)
	}
	require.NoError(t, child.Wait())
}
