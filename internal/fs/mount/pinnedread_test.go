package mount_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// readAcrossExpiry returns the first byte of a file into whose mapping read has put "!", while the pinned page was dropped.
func readAcrossExpiry(t *testing.T, read func(*testing.T, asyncRequest) int) string {
	file := startGrowingFile(t)
	writeFile(t, file.path+".input", []byte("!"))
	input := openFile(t, file.path+".input", unix.O_RDONLY|unix.O_DIRECT)
	request, release := blockNextCall(t, &file.beforeRead)
	file.calls.Go(func() { assert.Equal(t, 1, read(t, asyncRequest{descriptor: input, data: file.mapping[:1]})) })
	request.wait(t, "asynchronous read")
	file.expireCaches()
	release()
	file.calls.Wait()
	require.NoError(t, unix.Msync(file.mapping, unix.MS_SYNC))
	return string(readAt(t, file.descriptor, 1, 0))
}

// N16
func TestAIOReadIntoMappingSurvivesAnExpiry(t *testing.T) {
	require.Equal(t, "!", readAcrossExpiry(t, runAIO))
}

func TestRingReadIntoMappingSurvivesAnExpiry(t *testing.T) {
	stored := readAcrossExpiry(t, runIOURing)
	knownbug.ExpectFailure(t, "N16", func() error {
		if stored != "!" {
			return fmt.Errorf("the file has %q after the read and msync", stored)
		}
		return nil
	})
}

// The entry of a completed read matches a request whose own entry has been reused (T405).
func TestCompletedRingEntryGetsNoStore(t *testing.T) {
	file := startGrowingFile(t)
	writeFile(t, file.path+".input", []byte("!"))
	input, idle, active := openFile(t, file.path+".input", unix.O_RDONLY|unix.O_DIRECT), openRing(t), openRing(t)
	defer idle.close()
	defer active.close()
	require.Equal(t, 1, idle.runRequest(t, asyncRequest{descriptor: input, data: file.mapping[:1]}))
	copyInKernel(t, file.mapping, []byte("S"))
	request, release := blockNextCall(t, &file.beforeRead)
	file.calls.Go(func() { active.runRequest(t, asyncRequest{descriptor: input, data: make([]byte, 1)}) })
	request.wait(t, "asynchronous read")
	clear(active.entries)
	file.expireCaches()
	release()
	file.calls.Wait()
	require.Equal(t, "S", string(readAt(t, file.descriptor, 1, 0)))
}
