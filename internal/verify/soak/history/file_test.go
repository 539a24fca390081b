package history

import (
	"syscall"
	"testing"
)

const notLinearizable = "not linearizable"

func TestCheckFile(t *testing.T) {
	write := func(call Call, writeID uint32) FileOperation {
		return FileOperation{Call: call, Edits: []Edit{{Kind: Write, End: 2, WriteID: writeID}}}
	}
	edit := func(call Call, edits ...Edit) FileOperation { return FileOperation{Call: call, Edits: edits} }
	read := func(call Call, writeIDs ...uint32) FileOperation {
		return FileOperation{Call: call, EndBlock: BlockCount, WriteIDs: writeIDs}
	}
	readPrefix := func(call Call, writeIDs ...uint32) FileOperation {
		return FileOperation{Call: call, EndBlock: BlockCount, WriteIDs: writeIDs, IsPrefix: true}
	}
	stat := func(call Call, size int) FileOperation { return FileOperation{Call: call, IsStat: true, Size: size} }
	long, failed := newCall(2, 20, nil), newCall(2, 3, syscall.EIO)
	first, second := newCall(4, 5, nil), newCall(6, 7, nil)
	sameClient := Call{Client: failed.Client, Start: 4, End: 5}
	transaction := edit(long, Edit{Kind: Truncate}, Edit{Kind: Write, First: 1, End: 3, WriteID: 2})

	// Each history follows write 1.
	for name, test := range map[string]struct {
		operations      []FileOperation
		expectedMessage string
	}{
		"concurrent write":              {[]FileOperation{write(long, 2), read(first, 1, 1), read(second, 2, 2)}, ""},
		"reverted write":                {[]FileOperation{write(long, 2), read(first, 2, 2), read(second, 1, 1)}, notLinearizable},
		"torn write":                    {[]FileOperation{write(long, 2), read(first, 2, 1)}, notLinearizable},
		"stale read":                    {[]FileOperation{write(first, 2), read(second, 1, 1)}, notLinearizable},
		"lost block":                    {[]FileOperation{read(first, 1, 0)}, notLinearizable},
		"short read":                    {[]FileOperation{read(first, 1)}, notLinearizable},
		"interrupted read":              {[]FileOperation{readPrefix(first, 1)}, ""},
		"stale interrupted read":        {[]FileOperation{write(first, 2), readPrefix(second, 1)}, notLinearizable},
		"stale size":                    {[]FileOperation{edit(first, Edit{Kind: Truncate, End: 1}), stat(second, 2)}, notLinearizable},
		"size ahead of data":            {[]FileOperation{edit(long, Edit{Kind: Write, First: 2, End: 3, WriteID: 2}), stat(first, 3), read(second, 1, 1, 0)}, notLinearizable},
		"truncated data returns":        {[]FileOperation{edit(first, Edit{Kind: Truncate, End: 1}, Edit{Kind: Truncate, End: 2}), read(second, 1, 1)}, notLinearizable},
		"hole":                          {[]FileOperation{edit(first, Edit{Kind: Punch, First: 1, End: 4}), read(second, 1, 0)}, ""},
		"transaction":                   {[]FileOperation{transaction, read(first, 0, 2, 2)}, ""},
		"partial transaction":           {[]FileOperation{transaction, stat(first, 0)}, notLinearizable},
		"failed write without effect":   {[]FileOperation{write(failed, 2), read(first, 1, 1)}, ""},
		"failed write lands late":       {[]FileOperation{write(failed, 2), write(first, 3), read(second, 2, 2)}, ""},
		"failed write lands partly":     {[]FileOperation{write(failed, 2), read(first, 1, 2)}, notLinearizable},
		"failed write is reverted":      {[]FileOperation{write(failed, 2), read(first, 2, 2), read(second, 1, 1)}, notLinearizable},
		"failed write lands twice":      {[]FileOperation{write(failed, 2), read(newCall(3, 3, nil), 2, 2), write(first, 3), read(second, 2, 2)}, notLinearizable},
		"failed write after next write": {[]FileOperation{write(failed, 2), write(sameClient, 3), read(second, 2, 2)}, notLinearizable},
		"settled write without effect":  {[]FileOperation{write(failed, 2), edit(sameClient, Edit{Kind: Truncate, End: 2}), read(second, 1, 1)}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			assertVerdict(t, test.expectedMessage, CheckFile(append(test.operations, write(newCall(0, 1, nil), 1))))
		})
	}
}
