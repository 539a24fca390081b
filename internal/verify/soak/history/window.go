package history

import (
	"fmt"
	"slices"
)

// CheckWindow checks a listing of a directory that begins with the numbers
// [0, length), and in which rename number n replaces n with n+length. A snapshot
// is therefore a window of consecutive numbers. acknowledgedCount renames had
// returned before the listing began, and startedCount had begun before it ended.
func CheckWindow(numbers []int, length, acknowledgedCount, startedCount int) error {
	if len(numbers) != length {
		return fmt.Errorf("the listing has %d names, expected %d", len(numbers), length)
	}
	numbers = slices.Sorted(slices.Values(numbers))
	for index, number := range numbers {
		if number != numbers[0]+index {
			return fmt.Errorf("the listing is not a snapshot: %d follows %d", number, numbers[index-1])
		}
	}
	if numbers[0] < acknowledgedCount || numbers[0] > startedCount {
		return fmt.Errorf("the listing shows %d renames, expected %d to %d", numbers[0], acknowledgedCount, startedCount)
	}
	return nil
}
