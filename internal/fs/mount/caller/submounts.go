package caller

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// ListSubmountPaths returns the paths, from the root of the filesystem of device, that have a mount in the namespace of an inspectable process.
func ListSubmountPaths(device uint64) []string {
	return listSubmountPaths(device, listNumericNames("/proc"))
}

// HasOwnSubmount reports whether the filesystem of device has a mount on it in the namespace of this process.
func HasOwnSubmount(device uint64) bool { return len(listSubmountPaths(device, nil)) > 0 }

func listSubmountPaths(device uint64, otherProcessIDs []uint32) (paths []string) {
	isVisited := map[string]bool{}
	for _, processID := range append([]uint32{uint32(os.Getpid())}, otherProcessIDs...) {
		namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", processID))
		if err != nil || isVisited[namespace] {
			continue
		}
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", processID))
		isVisited[namespace] = err == nil
		// An unreadable table lets the kernel detach its mounts.
		mounts, _ := mountinfo.GetMountsFromReader(bytes.NewReader(content), nil)
		parents := map[int]*mountinfo.Info{}
		for _, mount := range mounts {
			if unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == device {
				parents[mount.ID] = mount
			}
		}
		for _, mount := range mounts {
			if parent := parents[mount.Parent]; parent != nil {
				paths = append(paths, path.Join(parent.Root, strings.TrimPrefix(mount.Mountpoint, parent.Mountpoint)))
			}
		}
	}
	return paths
}
