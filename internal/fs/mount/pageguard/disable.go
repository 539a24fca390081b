package pageguard

import (
	"os"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

const (
	// maxFinalThreadCount bounds the invalidations of single pages at the end of a mount, where none waits for long.
	maxFinalThreadCount = 64
	// disabledSize exceeds the size of every file, is a multiple of the page length, and leaves room for the length of a call.
	disabledSize = 1<<62 + 1<<20
)

// DisableCaches makes each later use of the inodes in files, the result of Table.GetFiles, depend on a request.
// Every request on devices must fail meanwhile, and afterwards.
func DisableCaches(devices []fusedev.Device, files []*os.File) {
	records, drops := readRecords(files[0]), newDropper(devices, nil, maxFinalThreadCount)
	for _, dropped := range records {
		drops.startDrop(dropped)
	}
	drops.running.Wait()
	// An earlier raise would expose the zeros behind the end of the file in its last page.
	for _, raised := range records {
		if raised.role != MappingInode {
			devices[raised.role.getDeviceIndex()].RaiseSize(raised.nodeID, disabledSize)
		}
	}
}
