package dentry

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/nereidfs/nereid/internal/fs"
)

var (
	firstName  = nodeName{fuse.FUSE_ROOT_ID, "first"}
	secondName = nodeName{fuse.FUSE_ROOT_ID, "second"}
)

func newTestTable() *Table { return NewTable(fs.RootInode, func(*Node) any { return nil }, nil) }

func TestForgottenDirectoriesKeepTheirIDsOnlyWhileTheyLeadToANode(t *testing.T) {
	table := newTestTable()
	walkPath := func() (outer, inner, file *Node) {
		outer = table.lookUpCurrent(firstName, 10, false, 0)
		inner = table.lookUpCurrent(nodeName{outer.ID, "inner"}, 11, false, 0)
		file = table.lookUpCurrent(nodeName{inner.ID, "file"}, 12, true, 0)
		table.Forget(outer.ID, 1)
		table.Forget(inner.ID, 1)
		return outer, inner, file
	}
	_, _, watched := walkPath()
	_, _, found := walkPath()
	require.Same(t, watched, found)
	table.Forget(watched.ID, 2)
	require.Zero(t, table.CountEntries())

	outer, inner, watched := walkPath()
	table.unbind(inner.name)
	require.Nil(t, table.FindNode(outer.ID))
	table.Forget(watched.ID, 1)
	require.Zero(t, table.CountEntries())
	require.Empty(t, table.childCounts)
}

func TestNodeTableAssignsOneIDPerName(t *testing.T) {
	table := newTestTable()
	first := table.lookUpCurrent(firstName, 10, true, 0)
	require.Same(t, first, table.lookUpCurrent(firstName, 10, true, 0))
	require.NotSame(t, first, table.lookUpCurrent(secondName, 10, true, 0), "same inode under another name")
	require.NotSame(t, first, table.lookUpCurrent(firstName, 11, true, 0), "another inode under the same name")
	require.Same(t, first, table.FindNode(first.ID), "the kernel still references the replaced node")
}

func TestNodeTableFollowsLocalRename(t *testing.T) {
	table := newTestTable()
	first, second := table.lookUpCurrent(firstName, 10, true, 0), table.lookUpCurrent(secondName, 11, true, 0)
	table.rename(firstName, secondName, true)
	require.Same(t, second, table.lookUpCurrent(firstName, 11, true, 0))
	require.Same(t, first, table.lookUpCurrent(secondName, 10, true, 0))

	table.rename(firstName, secondName, false)
	table.Forget(first.ID, 2)
	require.Same(t, second, table.lookUpCurrent(secondName, 11, true, 0))
	require.NotContains(t, table.bindings, firstName)
}

func TestNodeTableSeparatesAppenders(t *testing.T) {
	table := newTestTable()
	shared := table.lookUpCurrent(firstName, 10, true, 0)
	require.Same(t, shared, table.lookUpCurrent(firstName, 10, true, 100), "a single appender keeps the node")
	require.Same(t, shared, table.lookUpCurrent(firstName, 10, true, 100))
	second := table.lookUpCurrent(firstName, 10, true, 101)
	require.NotSame(t, shared, second, "the first appender is still opening")
	table.AddAppender(second)
	require.Same(t, shared, table.lookUpCurrent(firstName, 10, true, 0), "the mappings of the name share one node")
	require.NotSame(t, second, table.lookUpCurrent(firstName, 10, true, 101))
	table.AddAppender(shared)
	require.NotSame(t, shared, table.lookUpCurrent(firstName, 10, true, 100), "the first appender is open")
}

func TestNodeTableIsEmptyAfterForget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := newTestTable()
		lookupCounts := map[uint64]uint64{}
		names := rapid.SampledFrom([]nodeName{firstName, secondName, {7, "first"}})
		t.Repeat(map[string]func(*rapid.T){
			"lookUp": func(t *rapid.T) {
				inode, threadID := rapid.Uint64Range(10, 12).Draw(t, "inode"), rapid.Uint32Max(2).Draw(t, "threadID")
				found := table.lookUpCurrent(names.Draw(t, "name"), inode, true, threadID)
				require.Equal(t, inode, found.Inode)
				lookupCounts[found.ID]++
			},
			"createUnnamed": func(*rapid.T) {
				lookupCounts[table.CreateNode(Location{}, &fs.Attributes{Inode: 13, Mode: unix.S_IFREG}).ID]++
			},
			"unbind": func(t *rapid.T) { table.unbind(names.Draw(t, "name")) },
			"rename": func(t *rapid.T) {
				table.rename(names.Draw(t, "oldName"), names.Draw(t, "newName"), rapid.Bool().Draw(t, "isExchange"))
			},
		})
		for id, lookupCount := range lookupCounts {
			table.Forget(id, lookupCount-1)
			require.NotNil(t, table.FindNode(id))
			table.Forget(id, 1)
		}
		require.Len(t, table.nodes, 1)
		require.Empty(t, table.bindings)
	})
}

// lookUpCurrent is lookUp for a lookup that has overlapped no change of name.
func (t *Table) lookUpCurrent(name nodeName, inode uint64, isRegular bool, appenderThreadID uint32) *Node {
	return t.lookUp(name, getBindingVersion(t.findBinding(name)), inode, isRegular, appenderThreadID)
}

func TestOutdatedLookupKeepsTheNodeOfItsName(t *testing.T) {
	table := newTestTable()
	previous := table.lookUpCurrent(firstName, 10, true, 0)
	current := table.lookUpCurrent(secondName, 11, true, 0)
	table.rename(secondName, firstName, false)
	require.Nil(t, table.lookUp(firstName, getBindingVersion(previous), 10, true, 0))
	require.Same(t, current, table.lookUpCurrent(firstName, 11, true, 0))

	endMove := current.beginMove(0, Location{table.FindNode(firstName.parentID), firstName.name}, true)
	require.Nil(t, table.lookUpCurrent(firstName, 12, true, 0), "an exchange has committed, and has yet to bind its names")
	endMove(0)
	require.Equal(t, uint64(12), table.lookUpCurrent(firstName, 12, true, 0).Inode)
}

// T524
func TestLookupThatOverlapsExchangesChangesNoBinding(t *testing.T) {
	table, thirdName := newTestTable(), nodeName{fuse.FUSE_ROOT_ID, "third"}
	root := table.FindNode(fuse.FUSE_ROOT_ID)
	first, second := table.lookUpCurrent(firstName, 10, false, 0), table.lookUpCurrent(secondName, 11, false, 0)
	previous := getBindingVersion(first)
	for range 2 {
		endFirstMove := first.beginMove(0, Location{root, first.name.name}, true)
		endSecondMove := second.beginMove(0, Location{root, second.name.name}, true)
		_, err := table.rebindAfterLookup(first, thirdName, bindingVersion{}, func(nodeName) {})
		require.ErrorIs(t, err, errRebound, "the exchange is about to bind the node")
		table.rename(firstName, secondName, true)
		endFirstMove(first.Inode)
		endSecondMove(second.Inode)

		_, err = table.rebindAfterLookup(table.findBinding(secondName), firstName, previous, func(nodeName) {})
		require.ErrorIs(t, err, errRebound)
		require.Nil(t, table.lookUp(firstName, previous, 12, false, 0))
	}
	hasName, err := table.rebindAfterLookup(second, firstName, getBindingVersion(first), func(nodeName) {})
	require.NoError(t, err)
	require.True(t, hasName)
}
