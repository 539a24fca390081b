package mount_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/acl"
)

func chooseElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func generateACL(random *rand.Rand) []byte {
	var entries []acl.Entry
	addEntry := func(tag acl.Tag, id uint32, isIncluded bool) {
		if isIncluded {
			entries = append(entries, acl.Entry{Tag: tag, ID: id, Permissions: random.Uint32N(8) | random.Uint32N(8)})
		}
	}
	hasMask := random.IntN(4) > 0
	addEntry(acl.TagOwner, 0, true)
	addEntry(acl.TagUser, testUserID, hasMask && random.IntN(2) == 0)
	addEntry(acl.TagUser, otherUserID, hasMask && random.IntN(2) == 0)
	addEntry(acl.TagOwningGroup, 0, true)
	addEntry(acl.TagGroup, testGroupID, hasMask && random.IntN(2) == 0)
	addEntry(acl.TagGroup, otherUserID, hasMask && random.IntN(2) == 0)
	addEntry(acl.TagMask, 0, hasMask)
	addEntry(acl.TagOther, 0, true)
	return []byte(acl.Encode(entries...))
}

func generateACLCall(random *rand.Rand) (description string, _ func(path string) error) {
	mode, value := random.Uint32N(0o10000)|random.Uint32N(0o1000), generateACL(random)
	name := chooseElement(random, acl.AccessName, acl.DefaultName)
	calls := []func(path string) error{
		func(path string) error { return unix.Setxattr(path, acl.AccessName, value, 0) },
		func(path string) error { return unix.Setxattr(path, acl.DefaultName, value, 0) },
		func(path string) error { return unix.Removexattr(path, name) },
		func(path string) error { return unix.Setxattr(path, "user.name", value, 0) },
		func(path string) error { return unix.Chmod(path, mode) },
		func(path string) error { return unix.Chown(path, testUserID, testGroupID) },
		func(path string) error { return unix.Mkdir(path, mode) },
		func(path string) error { return unix.Mknod(path, unix.S_IFIFO|mode, 0) },
		func(path string) error { return unix.Access(path, mode&7) },
		func(path string) error { return unix.Truncate(path, 0) },
		func(path string) error { return errors.Unwrap(os.Remove(path)) },
		openAndCall(unix.O_CREAT|unix.O_RDWR, nil),
		openAndCall(unix.O_RDONLY, nil),
		func(path string) error {
			return openAndCall(unix.O_TMPFILE|unix.O_WRONLY, func(descriptor int) error {
				return unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/thread-self/fd/", descriptor), unix.AT_FDCWD, path+"/a", unix.AT_SYMLINK_FOLLOW)
			})(path)
		},
	}
	index := random.IntN(len(calls))
	return fmt.Sprintf("call %d with mode %#o", index, mode), calls[index]
}

func describePermissions(path string) string {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	description, buffer := fmt.Sprintf("%v: mode %#o of %d:%d", err, status.Mode, status.Uid, status.Gid), make([]byte, 256)
	for _, name := range []string{acl.AccessName, acl.DefaultName} {
		length, err := unix.Getxattr(path, name, buffer)
		description += fmt.Sprintf(", %x %v", buffer[:max(length, 0)], err)
	}
	length, err := unix.Listxattr(path, buffer)
	return fmt.Sprint(description, slices.Sorted(strings.SplitSeq(string(buffer[:max(length, 0)]), "\x00")), err)
}

func TestRandomACLCallsMatchExt4(t *testing.T) {
	requireKernelStacks(t)
	localPath := createMountPoint(t)
	var local unix.Statfs_t
	if require.NoError(t, unix.Statfs(localPath, &local)); local.Type != unix.EXT4_SUPER_MAGIC {
		t.Skip("needs ext4 in the temporary directory; tmpfs also clears set-group-ID when it removes an ACL")
	}
	runOnMountsWith(t, startWithACLs, func(mounts mountPair) {
		for seed := range uint64(5) {
			random, directory := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("/", seed)
			for _, root := range []string{localPath, mounts[0]} {
				require.NoError(t, errors.Join(unix.Chmod(root, 0o755), unix.Mkdir(root+directory, 0), unix.Chmod(root+directory, 0o777)))
			}
			for stepIndex := range 120 {
				path := directory + chooseElement(random, "/.", "/a", "/a", "/b", "/b", "/a/a", "/b/a")
				userID, groupIDs := chooseElement(random, 0, testUserID, otherUserID), chooseElement(random, nil, []int{testGroupID})
				umask := chooseElement(random, 0, 0o022, 0o077)
				description, call := generateACLCall(random)
				description = fmt.Sprintf("step %d: %s on %s by user %d in %v", stepIndex, description, path, userID, groupIDs)
				var expectedError, actualError error
				runConcurrently(1, func(int) {
					identity{UserID: userID, GroupIDs: groupIDs, Capabilities: map[int]uint32{0: fileCapabilities}[userID]}.assume(t)
					require.NoError(t, unix.Unshare(unix.CLONE_FS))
					unix.Umask(umask)
					expectedError, actualError = call(localPath+path), call(chooseElement(random, mounts[:]...)+path)
				})
				require.Equal(t, expectedError, actualError, description)
				require.Equal(t, describePermissions(localPath+path), describePermissions(chooseElement(random, mounts[:]...)+path), description)
			}
		}
	})
}
