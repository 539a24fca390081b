package history

import (
	"syscall"
	"testing"
)

func TestCheckLog(t *testing.T) {
	// Record 2 fails, and its client then appends record 4. Record 3 overlaps 1 and 2.
	appends := []Append{
		{Call{Client: 1, Start: 2, End: 3}, 1},
		{Call{Client: 2, Start: 4, End: 5, Err: syscall.EIO}, 2},
		{Call{Client: 3, Start: 2, End: 9}, 3},
		{Call{Client: 2, Start: 10, End: 11}, 4},
	}
	readFinal := func(writeIDs ...uint32) LogRead { return LogRead{newCall(20, 21, nil), writeIDs} }
	for name, test := range map[string]struct {
		reads           []LogRead
		expectedMessage string
	}{
		"all records":             {[]LogRead{{newCall(6, 7, nil), []uint32{3, 1}}, readFinal(3, 1, 2, 4)}, ""},
		"failed record is absent": {[]LogRead{readFinal(1, 3, 4)}, ""},
		"lost record":             {[]LogRead{readFinal(1, 4)}, "lacks record 3"},
		"duplicate record":        {[]LogRead{readFinal(1, 3, 3, 4)}, "occurs twice"},
		"unknown record":          {[]LogRead{readFinal(1, 3, 4, 5)}, "never appended"},
		"reordered records":       {[]LogRead{readFinal(1, 4, 3)}, "follows record 4"},
		"failed record is late":   {[]LogRead{readFinal(1, 3, 4, 2)}, "follows record 4"},
		"stale read":              {[]LogRead{{newCall(4, 5, nil), nil}, readFinal(1, 3, 4)}, "lacks record 1"},
		"divergent read":          {[]LogRead{{newCall(6, 7, nil), []uint32{3, 1}}, readFinal(1, 3, 4)}, "not a prefix"},
		"read from the future":    {[]LogRead{{newCall(0, 1, nil), []uint32{1}}, readFinal(1, 3, 4)}, "before its append"},
		"log shrinks":             {[]LogRead{{newCall(4, 5, nil), []uint32{1, 3}}, {newCall(6, 7, nil), []uint32{1}}}, "after read"},
	} {
		t.Run(name, func(t *testing.T) { assertVerdict(t, test.expectedMessage, CheckLog(appends, test.reads)) })
	}
}
