package caller

import (
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// HasWritableSharedMapping reports whether threadID has mapped the file with st_dev device and st_ino inode with MAP_SHARED and PROT_WRITE.
func HasWritableSharedMapping(threadID uint32, device, inode uint64) (bool, error) {
	mappings, err := listMappings(threadID)
	return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return mapping.Dev == device && mapping.Inode == inode && mapping.Perms.Shared && mapping.Perms.Write
	}), err
}

// MayUseAsynchronousIO reports false if the process of threadID has mapped no AIO context and no io_uring.
func MayUseAsynchronousIO(threadID uint32) bool {
	mappings, err := listMappings(threadID)
	return err != nil || slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return strings.HasPrefix(mapping.Pathname, "/[aio]") || mapping.Pathname == ringPathname
	})
}

func listMappings(threadID uint32) ([]*procfs.ProcMap, error) {
	process, err := procfs.NewProc(int(threadID))
	if err != nil {
		return nil, err
	}
	defer beginAccess()()
	return inspectUnlessExecuting(threadID, process.ProcMaps)
}
