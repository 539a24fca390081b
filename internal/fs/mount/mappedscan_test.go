package mount_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

func TestScanOfAMappingNeedsFewRequests(t *testing.T) {
	if requireWritableMappings(t); unix.Access("/sys/class/bdi", unix.W_OK) != nil {
		t.Skip("sysfs is read-only")
	}
	// The kernel's default readahead would make 32 requests.
	const fileSize, maxRequestCount = 4 * mebibyte, 16
	file := startRemoteFile(t)
	mapping := mapFile(t, openFile(t, file.path, unix.O_RDONLY), fileSize-100, unix.PROT_READ, unix.MAP_SHARED)
	file.repeatUntilNoLapse(t, file.mount.GetFileSystem(), func() func() {
		expected := generateBytes(len(mapping))
		file.write(t, expected, 0)
		initialCount := file.mount.CountMappedPageReads()
		requireMapped(t, expected, mapping)
		requestCount := file.mount.CountMappedPageReads() - initialCount
		return func() { assert.LessOrEqual(t, requestCount, uint64(maxRequestCount)) }
	})
}
