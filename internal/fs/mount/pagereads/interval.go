package pagereads

import (
	"math"
	"os"
)

// NoLimit is above every size and offset.
const NoLimit = math.MaxInt64

// PageLength is the number of bytes in a page.
var PageLength = int64(os.Getpagesize())

// Interval is the bytes [Offset, EndOffset) of a file.
type Interval struct{ Offset, EndOffset int64 }

// NewSuffix returns the interval from the page of offset on.
func NewSuffix(offset int64) Interval { return Interval{RoundDown(offset), NoLimit} }

// Overlaps reports whether both intervals have a common byte.
func (i Interval) Overlaps(other Interval) bool {
	return max(i.Offset, other.Offset) < min(i.EndOffset, other.EndOffset)
}

// RoundDown returns the start of the page of offset.
func RoundDown(offset int64) int64 { return offset - offset%PageLength }

// RoundUp returns the first page boundary at or after offset.
func RoundUp(offset int64) int64 { return RoundDown(offset + PageLength - 1) }
