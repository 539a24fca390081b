package soak

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

// maxSnapshotTreeCallCount is for each client. It keeps the IDs of the objects within their permission bits.
const maxSnapshotTreeCallCount = 100

// executeTreeSnapshot is executeTree with a snapshot among its calls, which continue until the snapshot has been created.
func executeTreeSnapshot(r *round) outcome {
	snapshot := &roundSnapshot{round: r}
	tree := runTree(r, func(clients []*treeClient) {
		runConcurrently(len(clients)+1, func(index int) {
			if index == len(clients) {
				snapshot.create()
				return
			}
			for range maxSnapshotTreeCallCount {
				if isLast := snapshot.hasReturned.Load(); !clients[index].runRandomCall(treePause/8) || isLast {
					return
				}
			}
		})
	})
	if tree == nil {
		return outcome{}
	}
	return snapshot.getOutcome(func(c *client) bool {
		if snapshot.creation.Err == nil {
			read := history.TreeOperation{Call: snapshot.creation, Kind: history.Snapshot}
			if !c.readTree(&read.Tree, 0, snapshot.getName("")) {
				return false
			}
			snapshot.recordObservation(read.Tree)
			tree.add(read)
		}
		return tree.verify(c)
	})
}

// readTree fills tree from directoryIndex downward, which is at path. It returns false if a fault prevented the read.
func (c *client) readTree(tree *history.Tree, directoryIndex int, path string) bool {
	descriptor, isOpen := c.open(path, unix.O_RDONLY|unix.O_DIRECTORY)
	if !isOpen {
		return false
	}
	defer c.close(descriptor)
	types, isListed := c.list(descriptor)
	for nameIndex, name := range entryNames {
		var stat unix.Stat_t
		lookup := c.record("lookup", func() error { return unix.Fstatat(descriptor, name, &stat, 0) })
		if !isListed || !errors.Is(lookup.Err, unix.ENOENT) && !c.expectSuccess("lookup", lookup) {
			return false
		}
		if _, hasEntry := types[name]; hasEntry != (lookup.Err == nil) {
			c.round.addViolation(fmt.Errorf("the listing %v of %s disagrees with the lookup of %q %v", types, path, name, lookup))
		}
		child := identifyObject(stat)
		tree[directoryIndex][nameIndex] = child
		if child.IsDirectory && child.ID < history.DirectoryCount && !c.readTree(tree, int(child.ID), path+name+"/") {
			return false
		}
	}
	return true
}
