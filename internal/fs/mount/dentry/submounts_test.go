package dentry

import (
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

func TestFirstLookupOfADirectoryWaitsForNoScan(t *testing.T) {
	r := NewResolver(Config{Nodes: newTestTable()})
	defer r.Close()
	r.submounts.mutex.Lock() // A scan holds it.
	result := make(chan error, 1)
	go func() {
		attributes := &fs.Attributes{Inode: fs.RootInode + 1, Mode: unix.S_IFDIR}
		_, err := r.submounts.keepSubmounts(t.Context(), 0, r.Nodes.FindNode(fuse.FUSE_ROOT_ID), firstName, bindingVersion{}, attributes)
		result <- err
	}()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(time.Minute):
		t.Fatal("keepSubmounts waits for submountKeeper.mutex")
	}
}

// A lookup that the end of another move has overtaken asks for such a move. Its failure would disable all later ones.
func TestMoveOfFileToItsCurrentNameIsNotAttempted(t *testing.T) {
	r := NewResolver(Config{Nodes: newTestTable(), RunOwnCall: func(func() error) error {
		t.Error("the move has started")
		return nil
	}})
	file := r.Nodes.lookUpCurrent(firstName, 10, true, 0)
	r.submounts.startFileMove(file, firstName)
	r.Close()
	_, isMoving := r.submounts.movingNodes.Load(file)
	require.False(t, isMoving)
	require.False(t, file.hasFailedMove.Load())
}
