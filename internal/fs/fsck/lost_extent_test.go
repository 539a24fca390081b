package fsck_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestBytesOfALostExtentAreUnreadable(t *testing.T) {
	var readErr error
	runWithFixture(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		require.NotEmpty(t, f.repairDamage(kvclient.Delete(f.large, f.findExtentKey(f.large))).Problems)
		store := content.New(content.Config{KV: f.cluster.NewClient()})
		defer store.Close()
		var view *content.View
		if view, readErr = store.NewReader(f.large).OpenView(t.Context(), 0, largeFileSize); readErr == nil {
			defer view.Close()
			_, readErr = view.ReadAt(t.Context(), make([]byte, largeFileSize), 0)
		}
	})
	knownbug.ExpectFailure(t, "T41", func() error {
		if readErr == nil {
			return errors.New("the bytes of a lost extent read as zeros")
		}
		return nil
	})
}
