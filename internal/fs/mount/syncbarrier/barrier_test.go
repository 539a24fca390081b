package syncbarrier

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// T412: a new mount waits for the lock of the superblock, which a syncfs holds until its writeback has been answered.
func TestWritebackDoesNotWaitForActivation(t *testing.T) {
	if err := fusedev.CheckPrivileges(); err != nil {
		t.Skip(err)
	}
	mounting, answered := make(chan struct{}), make(chan struct{})
	barrier, err := New(Config{Connection: &fusedev.Connection{}, Logger: slog.New(slog.DiscardHandler), WrapOwnCall: func(func() error) func() error {
		return func() error {
			close(mounting)
			select {
			case <-answered:
			case <-time.After(time.Minute):
				t.Error("the writeback waits for the activation")
			}
			return unix.ENOTCONN
		}
	}})
	require.NoError(t, err)
	close(barrier.started)
	var activation sync.WaitGroup
	activation.Go(barrier.Activate)
	<-mounting
	barrier.syncStores()
	close(answered)
	activation.Wait()
	barrier.Wait()
}
