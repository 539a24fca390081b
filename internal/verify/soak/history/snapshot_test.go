package history

import (
	"syscall"
	"testing"
)

func TestCheckSequenceSnapshot(t *testing.T) {
	calls := []Call{newCall(0, 1, nil), newCall(3, 4, nil), newCall(5, 6, nil), newCall(8, 9, syscall.EIO)}
	for inclusions, expectedMessage := range map[string]string{
		"1000": "", "1100": "", "1110": "", "0000": "lacks the earlier write 0", "1010": "lacks its predecessor", "1111": "has the later write 3",
	} {
		var writes []SequenceWrite
		for index, call := range calls {
			writes = append(writes, SequenceWrite{Call: call, IsInSnapshot: inclusions[index] == '1'})
		}
		assertVerdict(t, expectedMessage, CheckSequenceSnapshot(writes, newCall(2, 7, nil)))
	}
}

func TestSnapshotIsOneReadOfWholeTree(t *testing.T) {
	input, result := Object{ID: 9}, Object{ID: 10}
	buildTree := func(input, result Object) Tree { return Tree{{GetDirectory(1), input}, {result}} }
	during, after := newCall(0, 10, nil), newCall(8, 10, nil)
	for name, test := range map[string]struct {
		creation        Call
		tree            Tree
		expectedMessage string
	}{
		"before both":            {during, buildTree(input, Object{}), ""},
		"between":                {during, buildTree(input, result), ""},
		"after both":             {after, buildTree(Object{}, result), ""},
		"removal without result": {during, buildTree(Object{}, Object{}), notLinearizable},
		"outdated":               {after, buildTree(input, result), notLinearizable},
	} {
		t.Run(name, func(t *testing.T) {
			assertVerdict(t, test.expectedMessage, CheckTree(buildTree(input, Object{}), []TreeOperation{
				{Call: newCall(2, 3, nil), Kind: Create, Entry: Entry{1, 0}, Object: result},
				{Call: newCall(4, 5, nil), Kind: Unlink, Entry: Entry{0, 1}},
				{Call: test.creation, Kind: Snapshot, Tree: test.tree},
			}))
		})
	}
}
