package mount_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/kernelprobe"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// These tests make the same calls on a mount and in a local directory, and compare the results. They
// follow the machine's fs.protected_* settings, all of which scripts/test-kernel.sh turns on.

const (
	// identityVariable passes an identity to the subprocess that makes the calls.
	identityVariable = "NEREID_TEST_IDENTITY"
	// servedPathVariable passes a mount point to the subprocess that serves it.
	servedPathVariable = "NEREID_TEST_SERVED_PATH"
	otherUserID        = 4003
)

// identity describes a caller, whose primary group ID equals its user ID.
type identity struct {
	UserID       int
	GroupIDs     []int
	Capabilities uint32
	// MappedIDCount, unless it is 0, puts the caller in a user namespace that maps that many IDs from testUserID to those from 0.
	MappedIDCount int
}

const fileCapabilities = 1<<unix.CAP_CHOWN | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_DAC_READ_SEARCH | 1<<unix.CAP_FOWNER |
	1<<unix.CAP_FSETID | 1<<unix.CAP_MKNOD | 1<<unix.CAP_SYS_ADMIN

var identities = map[string]identity{
	"root":                         {Capabilities: fileCapabilities},
	"root without capabilities":    {},
	"user":                         {UserID: testUserID},
	"group member":                 {UserID: testUserID, GroupIDs: []int{testGroupID}},
	"CAP_CHOWN and CAP_MKNOD":      {UserID: testUserID, Capabilities: 1<<unix.CAP_CHOWN | 1<<unix.CAP_MKNOD},
	"CAP_DAC_OVERRIDE":             {UserID: testUserID, Capabilities: 1 << unix.CAP_DAC_OVERRIDE},
	"CAP_DAC_READ_SEARCH":          {UserID: testUserID, Capabilities: 1 << unix.CAP_DAC_READ_SEARCH},
	"CAP_FOWNER":                   {UserID: testUserID, Capabilities: 1 << unix.CAP_FOWNER},
	"CAP_FSETID and CAP_SYS_ADMIN": {UserID: testUserID, Capabilities: 1<<unix.CAP_FSETID | 1<<unix.CAP_SYS_ADMIN},
	"namespace of one user":        {Capabilities: fileCapabilities, MappedIDCount: 1},
	"namespace of three users":     {Capabilities: fileCapabilities, MappedIDCount: 3},
}

// assume gives the identity to the calling thread, which ends with its goroutine.
func (i identity) assume(t *testing.T) {
	runtime.LockOSThread()
	require.NoError(t, unix.Prctl(unix.PR_SET_KEEPCAPS, 1, 0, 0, 0))
	require.NoError(t, unix.Setgroups(i.GroupIDs))
	for _, number := range []uintptr{unix.SYS_SETRESGID, unix.SYS_SETRESUID} {
		_, _, errno := unix.RawSyscall(number, uintptr(i.UserID), uintptr(i.UserID), uintptr(i.UserID))
		require.Zero(t, errno)
	}
	sets := [2]unix.CapUserData{{Effective: i.Capabilities, Permitted: i.Capabilities}}
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]))
}

type fixtureEntry struct {
	name            string
	mode            uint32
	userID, groupID int
}

func listFixtureEntries() (entries []fixtureEntry) {
	for _, mode := range []uint32{
		unix.S_IFREG | 0o400, unix.S_IFREG | 0o660, unix.S_IFREG | 0o606, unix.S_IFREG | 0o6777,
		unix.S_IFDIR | 0o500, unix.S_IFDIR | 0o2770, unix.S_IFDIR | 0o705, unix.S_IFDIR | 0o3777,
		unix.S_IFIFO | 0o660, unix.S_IFIFO | 0o666, unix.S_IFSOCK | 0o660, unix.S_IFLNK,
	} {
		for _, owner := range [][2]int{{0, 0}, {testUserID, testUserID}, {otherUserID, testGroupID}} {
			entries = append(entries, fixtureEntry{fmt.Sprintf("%06o-%d", mode, owner[0]), mode, owner[0], owner[1]})
		}
	}
	return entries
}

func createFixture(t *testing.T, directory string) {
	require.NoError(t, os.Mkdir(directory, 0))
	require.NoError(t, unix.Chmod(directory, 0o1777))
	writeFile(t, directory+"/target", nil)
	for _, entry := range listFixtureEntries() {
		path := directory + "/" + entry.name
		switch entry.mode & unix.S_IFMT {
		case unix.S_IFDIR:
			require.NoError(t, os.MkdirAll(path+"/child", 0o777))
		case unix.S_IFLNK:
			require.NoError(t, os.Symlink("target", path))
		default:
			require.NoError(t, unix.Mknod(path, entry.mode, 0))
		}
		require.NoError(t, os.Lchown(path, entry.userID, entry.groupID))
		if entry.mode != unix.S_IFLNK {
			require.NoError(t, unix.Chmod(path, entry.mode))
		}
	}
}

// openAndCall returns a call that opens a path with flags, and passes the descriptor to use, which may be nil.
func openAndCall(flags int, use func(descriptor int) error) func(path string) error {
	return func(path string) error {
		descriptor, err := unix.Open(path, flags|unix.O_NONBLOCK|unix.O_CLOEXEC, 0o2775)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		if use == nil {
			return nil
		}
		return use(descriptor)
	}
}

func getError[T any](_ T, err error) error { return err }

// getInotifyDescriptor returns one descriptor, because closing one takes milliseconds.
var getInotifyDescriptor = sync.OnceValues(unix.InotifyInit)

var permissionCalls = []struct {
	name string
	run  func(path string) error
}{
	{"stat dot", func(path string) error { return unix.Stat(path+"/.", new(unix.Stat_t)) }},
	{"stat child", func(path string) error { return unix.Stat(path+"/child", new(unix.Stat_t)) }},
	{"access", func(path string) error { return unix.Access(path, unix.R_OK|unix.X_OK) }},
	{"read", openAndCall(unix.O_RDONLY, nil)},
	{"O_NOATIME", openAndCall(unix.O_RDONLY|unix.O_NOATIME, nil)},
	{"O_CREAT", openAndCall(unix.O_RDWR|unix.O_CREAT, nil)},
	{"reopen", openAndCall(unix.O_PATH, func(descriptor int) error {
		return openAndCall(unix.O_RDWR, nil)(fmt.Sprintf("/proc/thread-self/fd/%d", descriptor))
	})},
	{"watch", func(path string) error {
		descriptor, _ := getInotifyDescriptor()
		return getError(unix.InotifyAddWatch(descriptor, path, unix.IN_CREATE))
	}},
	{"connect", func(path string) error {
		descriptor, _ := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM, 0)
		defer unix.Close(descriptor)
		return unix.Connect(descriptor, &unix.SockaddrUnix{Name: path})
	}},
	{"create child", func(path string) error { return openAndCall(unix.O_WRONLY|unix.O_CREAT, nil)(path + "/new") }},
	{"create device", func(path string) error { return unix.Mknod(path+"/device", unix.S_IFCHR|0o600, int(unix.Mkdev(1, 3))) }},
	{"remove child", func(path string) error { return unix.Rmdir(path + "/child") }},
	{"link", func(path string) error { return unix.Link(path, path+".link") }},
	{"set trusted attribute", func(path string) error { return unix.Lsetxattr(path, "trusted.name", []byte("value"), 0) }},
	{"touch", func(path string) error { return unix.UtimesNano(path, nil) }},
	{"set times", func(path string) error { return unix.UtimesNano(path, make([]unix.Timespec, 2)) }},
	{"chown to nothing", func(path string) error {
		// The kernel checks nothing for this call, so neither its EPERM nor the capabilities
		// of a caller outside the PID namespace are reproduced. See docs/semantics.md.
		if unix.Geteuid() != 0 && !fusedev.HasCapability(unix.CAP_FOWNER) {
			_ = unix.Lchown(path, -1, -1)
		}
		return nil
	}},
	{"write", openAndCall(unix.O_WRONLY, func(descriptor int) error { return getError(unix.Write(descriptor, []byte("data"))) })},
	{"chmod", func(path string) error { return unix.Chmod(path, 0o6775) }},
	{"truncate", func(path string) error { return unix.Truncate(path, 1) }},
	{"rename", func(path string) error {
		if err := unix.Rename(path, path+".moved"); err != nil {
			return err
		}
		return unix.Rename(path+".moved", path)
	}},
	{"chgrp", func(path string) error { return unix.Lchown(path, -1, testGroupID) }},
	{"chown", func(path string) error { return unix.Lchown(path, 0, 0) }},
}

// printCallResults runs in the subprocess of collectCallResults.
func printCallResults(t *testing.T, encodedIdentity string) {
	var user identity
	require.NoError(t, json.Unmarshal([]byte(encodedIdentity), &user))
	require.NoError(t, unix.Fchdir(unix.Stdin))
	user.assume(t)
	for _, entry := range listFixtureEntries() {
		for _, call := range permissionCalls {
			err := call.run(entry.name)
			var status unix.Stat_t
			require.NoError(t, unix.Lstat(entry.name, &status))
			fmt.Printf("%s %s: %v, then mode %o of %d:%d\n", call.name, entry.name, err, status.Mode, status.Uid, status.Gid)
		}
		var status unix.Stat_t
		err := unix.Lstat(entry.name+"/new", &status)
		fmt.Printf("child of %s: %v, mode %o of %d:%d\n", entry.name, err, status.Mode, status.Uid, status.Gid)
	}
}

// newTestCommand returns a command that runs the current test with an environment variable.
func newTestCommand(t *testing.T, variable, value string) *exec.Cmd {
	command := exec.Command("/proc/self/exe", "-test.run=^"+t.Name()+"$")
	command.Env, command.Stderr = append(os.Environ(), variable+"="+value), t.Output()
	return command
}

// collectCallResults creates a fixture in directory, and returns one line for each call of user on it.
func collectCallResults(t *testing.T, user identity, directory string) []string {
	createFixture(t, directory)
	encodedIdentity, err := json.Marshal(user)
	require.NoError(t, err)
	opened, err := os.Open(directory)
	require.NoError(t, err)
	defer opened.Close()
	command := newTestCommand(t, identityVariable, string(encodedIdentity))
	command.Stdin = opened
	if user.MappedIDCount > 0 {
		mappings := []syscall.SysProcIDMap{{HostID: testUserID, Size: user.MappedIDCount}}
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: unix.CLONE_NEWUSER, UidMappings: mappings, GidMappings: mappings, GidMappingsEnableSetgroups: true, Credential: &syscall.Credential{},
		}
	}
	output, err := command.Output()
	require.NoError(t, err, "%s", output)
	return strings.Split(string(output), "\n")[:len(listFixtureEntries())*(len(permissionCalls)+1)]
}

func comparePermissionsWithLocalDirectory(t *testing.T, mountPoint string) {
	localDirectory, names := t.TempDir(), slices.Collect(maps.Keys(identities))
	runConcurrently(len(names), func(index int) {
		name := names[index]
		expected := collectCallResults(t, identities[name], filepath.Join(localDirectory, name))
		for lineIndex, actual := range collectCallResults(t, identities[name], filepath.Join(mountPoint, name)) {
			if actual != expected[lineIndex] {
				t.Errorf("%s: got %q, expected %q", name, actual, expected[lineIndex])
			}
		}
	})
}

func TestPermissionsMatchLocalFilesystem(t *testing.T) {
	if encodedIdentity := os.Getenv(identityVariable); encodedIdentity != "" {
		printCallResults(t, encodedIdentity)
		return
	}
	runOnMounts(t, func(mounts mountPair) { comparePermissionsWithLocalDirectory(t, mounts[0]) })
}

func TestPermissionsMatchOutsidePIDNamespaceOfMount(t *testing.T) {
	if encodedIdentity := os.Getenv(identityVariable); encodedIdentity != "" {
		printCallResults(t, encodedIdentity)
		return
	}
	runOutsidePIDNamespace(t, func(mountPoint string) { comparePermissionsWithLocalDirectory(t, mountPoint) })
}

// runOutsidePIDNamespace runs body on a mount whose process is in a new PID namespace.
func runOutsidePIDNamespace(t *testing.T, body func(mountPoint string)) {
	runOutsidePIDNamespaceWith(t, mount.NewAdaptedStart(func(_ *kernelprobe.Behavior, config *mount.Config) { config.AllowSplitCalls = true }, nil), body)
}

func runOutsidePIDNamespaceWith(t *testing.T, start startFunction, body func(mountPoint string)) {
	if mountPoint := os.Getenv(servedPathVariable); mountPoint != "" {
		require.NoError(t, unix.Mount("proc", "/proc", "proc", 0, ""))
		startMountWith(t, start, openFileSystem(t, testcluster.Start(t, testcluster.Config{NodeCount: 3})), mountPoint)
		fmt.Println("mounted")
		_, _ = io.ReadAll(os.Stdin)
		return
	}
	// It does not run in parallel, because the new mount namespace would hold copies of other tests' mounts.
	requireFUSE(t)
	mountPoint := t.TempDir()
	server := newTestCommand(t, servedPathVariable, mountPoint)
	server.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID, Unshareflags: unix.CLONE_NEWNS}
	input, err := server.StdinPipe()
	require.NoError(t, err)
	output, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	defer func() { assert.NoError(t, errors.Join(input.Close(), server.Wait())) }()
	line, _ := bufio.NewReader(output).ReadString('\n')
	require.Equal(t, "mounted\n", line)
	body(fmt.Sprintf("/proc/%d/root%s", server.Process.Pid, mountPoint))
}
