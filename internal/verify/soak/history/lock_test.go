package history

import (
	"syscall"
	"testing"
)

func TestCheckCounter(t *testing.T) {
	first := Increment{Lock: newCall(0, 1, nil), Write: newCall(2, 3, nil)}
	second := Increment{Lock: newCall(0, 4, nil), Write: newCall(5, 6, nil), Value: 1}
	for name, test := range map[string]struct {
		increments      []Increment
		finalValue      uint64
		expectedMessage string
	}{
		"sequential":               {[]Increment{second, first}, 2, ""},
		"lost write":               {[]Increment{first, second}, 1, "the counter is 1"},
		"write from nowhere":       {[]Increment{first, second}, 3, "the counter is 3"},
		"stale read under a lock":  {[]Increment{first, {Lock: second.Lock, Write: second.Write}}, 1, "the counter is 0"},
		"failed write with effect": {[]Increment{{Lock: first.Lock, Write: newCall(2, 3, syscall.EIO)}, second}, 2, ""},
		"fenced holder":            {[]Increment{{Lock: first.Lock, Write: newCall(8, 9, syscall.EIO)}, {Lock: second.Lock, Write: second.Write}}, 1, ""},
		"holder is not fenced":     {[]Increment{{Lock: first.Lock, Write: newCall(8, 9, nil)}, second}, 2, "was granted between"},
	} {
		t.Run(name, func(t *testing.T) {
			assertVerdict(t, test.expectedMessage, CheckCounter(test.increments, test.finalValue))
		})
	}
}
