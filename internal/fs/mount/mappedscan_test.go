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
	mapper := startMapperProcess(t)
	mapping := mapper.mapFile(t, mapper.openFile(t, file.path, unix.O_RDONLY), fileSize-100, unix.PROT_READ)
	file.repeatUntilNoLapse(t, file.mount.GetFileSystem(), func() func() {
		expected := generateBytes(mapping.length)
		file.write(t, expected, 0)
		initialCount := file.mount.CountMappedPageReads()
		mapping.requireBytes(t, expected)
		requestCount := file.mount.CountMappedPageReads() - initialCount
		return func() { assert.LessOrEqual(t, requestCount, uint64(maxRequestCount)) }
	})
}
