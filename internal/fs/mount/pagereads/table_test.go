package pagereads_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

var pageLength = pagereads.PageLength

func TestDropSkipsReadsAndMakesThemStartAgain(t *testing.T) {
	for _, mode := range []pagereads.SkipMode{pagereads.SkipAll, pagereads.SkipSuspended} {
		var table pagereads.Table
		tasks, _ := concurrent.NewGroup()
		_, suspended := table.BeginRead(t.Context(), pageLength, 1)
		_, running := table.BeginRead(t.Context(), 3*pageLength, 1)
		suspended.Suspend()
		var pageIndexes []int64
		table.DropPages(pagereads.Interval{EndOffset: 5 * pageLength}, mode, tasks, func(offset, length int64) {
			for index := offset / pageLength; index < (offset+length)/pageLength; index++ {
				pageIndexes = append(pageIndexes, index)
			}
		})
		require.ElementsMatch(t, map[pagereads.SkipMode][]int64{pagereads.SkipAll: {0, 2, 4}, pagereads.SkipSuspended: {0, 2, 3, 4}}[mode], pageIndexes)
		require.Equal(t, mode == pagereads.SkipSuspended, running.AcceptAttempt())
		require.False(t, suspended.AcceptAttempt())
		suspended.BeginAttempt()
		require.True(t, suspended.AcceptAttempt())
	}
}

// The kernel has locked the page before the invalidation, and its request arrives afterwards.
func TestDropAbandonsInvalidationThatWaitsForLateRead(t *testing.T) {
	var table pagereads.Table
	var read *pagereads.Read
	var mutex sync.Mutex
	tasks, _ := concurrent.NewGroup()
	replied := make(chan struct{})
	defer close(replied)
	table.DropPages(pagereads.NewSuffix(0), pagereads.SkipAll, tasks, func(offset, _ int64) {
		if offset == 0 {
			mutex.Lock()
			_, read = table.BeginRead(t.Context(), 0, 1)
			mutex.Unlock()
			<-replied
		}
	})
	mutex.Lock()
	defer mutex.Unlock()
	require.False(t, read.AcceptAttempt())
}
