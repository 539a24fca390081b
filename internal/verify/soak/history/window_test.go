package history

import "testing"

func TestCheckWindow(t *testing.T) {
	for name, test := range map[string]struct {
		numbers         []int
		expectedMessage string
	}{
		"oldest snapshot": {[]int{3, 1, 2}, ""},
		"newest snapshot": {[]int{4, 2, 3}, ""},
		"stale":           {[]int{0, 1, 2}, "shows 0 renames"},
		"from the future": {[]int{3, 4, 5}, "shows 3 renames"},
		"hidden name":     {[]int{2, 3}, "has 2 names"},
		"repeated file":   {[]int{1, 2, 3, 4}, "has 4 names"},
		"mixed snapshots": {[]int{1, 3, 5}, "not a snapshot"},
	} {
		t.Run(name, func(t *testing.T) { assertVerdict(t, test.expectedMessage, CheckWindow(test.numbers, 3, 1, 2)) })
	}
}
