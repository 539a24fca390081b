package caller

import (
	"slices"

	"github.com/prometheus/procfs"
)

// HasWritableSharedMapping reports whether threadID has mapped the file with st_dev device and st_ino inode with MAP_SHARED and PROT_WRITE.
func HasWritableSharedMapping(threadID uint32, device, inode uint64) (bool, error) {
	mappings, err := listMappings(threadID)
	return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return mapping.Dev == device && mapping.Inode == inode && mapping.Perms.Shared && mapping.Perms.Write
	}), err
}

// hasRing reports false if the process of threadID has mapped no io_uring.
func hasRing(threadID uint32) bool {
	mappings, err := listMappings(threadID)
	return err != nil || slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.Pathname == ringPathname })
}

func listMappings(threadID uint32) ([]*procfs.ProcMap, error) {
	process, err := procfs.NewProc(int(threadID))
	if err != nil {
		return nil, err
	}
	return process.ProcMaps()
}
