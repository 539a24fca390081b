package mount_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// expectIntermittentFailureOnMounts runs check in the subprocess, in a subtest because that must pass.
func expectIntermittentFailureOnMounts(t *testing.T, bugID string, check func(t *testing.T, mounts mountPair) error) {
	requireWritableMappings(t)
	runOnMounts(t, func(mounts mountPair) {
		t.Run(bugID, func(t *testing.T) {
			knownbug.ExpectIntermittentFailure(t, bugID, func() error { return check(t, mounts) })
		})
	})
}

// A splice takes the last page, and reads the cached size only afterwards.
func TestSpliceOfGrowingFileNeverEndsInZeros(t *testing.T) {
	expectIntermittentFailureOnMounts(t, "K14", func(t *testing.T, mounts mountPair) error {
		readerPath, appenderPath := mounts.getPaths("file")
		appender := openFile(t, appenderPath, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
		reader, destination := openFile(t, readerPath, unix.O_RDONLY), openFile(t, t.TempDir()+"/copy", unix.O_RDWR|unix.O_CREAT)
		defer repeatInBackground(t, func() { writeAt(t, appender, []byte("x"), 0) })()
		for length := 0; length < 100 && !t.Failed(); {
			require.NoError(t, getError(unix.Seek(destination, 0, unix.SEEK_SET)))
			var err error
			length, err = unix.Sendfile(destination, reader, new(int64), os.Getpagesize())
			require.NoError(t, err)
			if bytes.Contains(readAt(t, destination, length, 0), []byte{0}) {
				return fmt.Errorf("a copy of %d bytes has zeros", length)
			}
		}
		return nil
	})
}
